# A brief wait makes a slow node throttle a key

This bug is open: on a node that is called slow, four writes that wait for a lock get further writes of that key refused for a few seconds. One waiter used to be enough.

**Who found it.** The simulator, in seed 810083567 of `fd0a86f8`.

**How it showed.** A node was called slow because its process had been paused. A write through it waited 6 ms for a loose key, and committed. The next write of that key, 0.1 seconds later, got `OVERLOADED` from an idle shard. The refusal was true, and other nodes served the key.

**The cause.** A slow node [throttles](../../../core/coordinator/src/admission.rs) a key after a report of contention. The key's window shrinks to a 64th, so each permit is kept for 63 times its write's latency, and a throttled queue refuses whoever has waited for `overload_timeout`.
The throttling [ends 3 seconds after the last contention](throttled-key.md).

**What was fixed.** A report counts only if four requests wait.

**Why the rest is open.** A slow node cannot tell from its own writes that contention is over, since it is the others who wait while it holds the key. To end the throttling at the first write that meets no queue was argued and not built. It needs a measurement of hot keys beside a slow node.

**The tests** are `a_slow_node_serves_a_key_for_which_one_write_has_waited`, and the expected failure `a_slow_node_serves_a_key_as_soon_as_its_contention_is_over`.
