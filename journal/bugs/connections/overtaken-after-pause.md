# A pause, or a late redirect, let a write overtake a redirected read

The two seconds for which a redirected connection stays open could pass before its client had seen the `MOVED`, so the write behind it was left unanswered, and was sent again first.

**How it showed.** In `tools/defects/overtaken_after_pause.py`, a node is paused just after it has said `MOVED`. The `SET` behind the redirected `GET` arrives in time, but gets no reply, and the `GET` returns what it wrote.

**The cause.** [That time](overtaken-redirect.md) ran by the clock, from when the node chose to redirect. It went on running while the node stood still, and while the `MOVED` waited for an earlier reply or for the socket.

**The fix.** It now runs only [once the `MOVED` has been sent](redirected-for-good.md), and no more than a quarter of a second counts between two looks at it. No replies are withheld from such a connection for a backlog.

**The tests** are `a_redirected_connection_stays_open_for_as_long_after_a_pause`, `so_does_one_whose_moved_was_late` and `nothing_is_withheld_from_a_client_that_has_been_redirected`.

**Wrong guesses.** Reading once more before closing is not enough, since a client that has yet to see the `MOVED` may go on sending.

**The cost.** Such a connection is refused for that much longer, and for as long as its client reads nothing from a full socket. No format changed. [A delay that the node cannot see](overtaken-on-the-wire.md) is still open.
