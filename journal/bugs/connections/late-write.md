# A paused node ran a write that had long been abandoned

A node that was resumed after a pause ran the writes that had waited for it, over newer values that had been acknowledged meanwhile.

**How it showed.** A client sent `SET` to a paused node, gave up, and wrote another value through another node. Half a minute later the first value replaced it. `tools/defects/late_write.py` shows it.

**The cause.** A command's deadline ran from when the node read it, and a message's from when its shard received it. Nothing counted the time in a socket, a listen queue or a mailbox.
A shard's GC threshold did refuse most late Decides, but only once a later write had been there for 3 seconds.

**The fix** has a part for each side of the coordinator.

- A worker that has not run for 2 seconds takes all that its clients have sent for *stale*, until it finds each socket empty. So it does for a connection that may have waited as long to be accepted.
  A session refuses the stale commands that would change anything, with `OVERLOADED`. Reads are served, and [so are writes with IDs](late-huge-backlog.md) by now.
- An anchor refuses a Decide whose attempt is 4 seconds old by its own hybrid clock. That covers every place where the message can wait: the sender's unfinished turn, a link, a mailbox, or the sockets of a paused leader.
  The refusal is logged like any other, so a coordinator that is still waiting simply tries again. A worker that finds in mid-turn that it has stood still moves its time on, so that no overdue request starts a young attempt.

**The tests.** `input_that_waited_while_the_node_stood_still_changes_nothing`, `writes_that_waited_in_a_socket_or_a_listen_queue_during_a_standstill_are_refused` and `a_decide_that_has_waited_long_does_not_replace_a_later_write`.

**Wrong guesses.** Dropping what the links hold after a standstill is not enough, since a sender can be paused between its last check and its write. Only the receiver's check comes late enough.
Refusing the input of clients that have hung up is wrong too, since a client may close only its sending side, or give up without closing.

**The cost.** After a standstill, writes whose clients are still waiting are refused too. A leap of a leader's clock by 4 seconds costs the attempts in flight a retry. A worker reads the clock once more for each message from a peer. No format changed.

**A shorter pause.** A Decide that was on its way out when its node was paused still commits if the node resumes within those 4 seconds. That is the "few seconds" of [the guarantees](../../../docs/guarantees.md#not-promised).
With 24 clients that gave up after half a second, a write landed on resumption in 6 of 47 pauses of 3.6 s, and in none of 48 pauses of 4.3 s.

**What no node can see.** A write that the network holds back, or that waits for a machine whose monotonic clock stops with it, looks like one that has just been sent. Only an ID protects against that.
