# A write overtook the redirected read before it

A write that was on its way behind a redirected read got no reply, so its client sent it again, and it could land before the read did.

**How it showed.** In `tools/defects/overtaken_redirect.py`, a pipeline of `GET` and `SET` reaches a cut-off node in two segments. The client follows the `MOVED` and resends what was lost, and the `GET` returned what the `SET` wrote.

**The cause.** [`MOVED` was a connection's last reply](write-after-moved.md). That kept the node from running the write, but stock clients resend a command whose connection was lost, and do so apart from one that was redirected.

**The fix.** The connection stays open for 2 seconds after its `MOVED`, and every request on it is answered `UNAVAILABLE`. Clients hand that error to the caller, so the write has simply failed, as most do on a node that is cut off. A block is refused whole, at its `EXEC`.

**The test** is `no_write_follows_a_moved_that_would_repeat_or_reorder_it`.

**Wrong guesses.**

- Refusing one write and then closing loses the second.
- Never closing leaves a connection that cannot write when the node is back.
- Redirecting only transactions is no cure, since a write to one of their keys may follow them too.

**The cost.** For those 2 seconds the connection's requests are refused, even for a shard that the node can still reach, where a client used to send them again by itself. No format changed.
[A pause no longer uses up that time](overtaken-after-pause.md), but [a command that the network holds back for longer](overtaken-on-the-wire.md) finds the connection closed.
