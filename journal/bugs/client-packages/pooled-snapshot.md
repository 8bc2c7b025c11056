# A snapshot stayed pinned on a pooled connection

The Python client let one thread pin a connection that another thread then read stale values from.

**How it showed.** In `tools/defects/pooled_snapshot.py` one thread sends `SNAPSHOT BEGIN`, a payment is acknowledged, and another thread reads the wallet as it was before.

**The cause.** `insist` and `redis` borrow a connection from a pool for one command. A command that changes the connection went on affecting whoever borrowed it next.

**The fix.** The client refuses such commands, in `insist`, in `redis` and in its pipelines, which may still hold `WATCH` and `MULTI`. The Rust client's `insist` refuses them too, because it moves to another node without a word, which would have ended a snapshot in the middle of an audit.

**The test.** `test_no_thread_can_leave_a_snapshot_on_a_pooled_connection`, and `a_snapshot_is_refused_before_anything_is_sent` for Rust.

**Wrong guesses.** A check in `insist` alone, as the TypeScript client has, would leave `client.redis` able to pin the same pool.

**The cost.** An audit needs a plain Redis connection of its own. `CLIENT` commands are refused too, even the harmless ones.
