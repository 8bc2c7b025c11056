# Half of a block ran after a redirect

A redirected connection was closed in the middle of a `MULTI` block, and the half that its client sent again ran by itself.

**How it showed.** In `tools/defects/block_behind_moved.py`, a block that moves a sword begins just behind a `MOVED`, and ends over 2 seconds later. Its client resends what got no reply, and both players then have the sword.

**The cause.** Since [what follows a redirect is answered](overtaken-redirect.md), a block can begin there. The connection ended by the clock alone.

**The fix.** It ends only when no block is open. The block is refused whole, at its `EXEC`. Changes to the users and an operator's commands, which still ran behind a `MOVED`, are now refused too.

**The tests** are `a_redirected_connection_does_not_end_in_the_middle_of_a_block` and `no_change_to_the_users_follows_a_moved`.

**Wrong guesses.** Waiting for the `EXEC` after a `WATCH` too would refuse for good a client that repeats its failed `WATCH`. That client has had an error, while the first half of a block has had none.

**The cost.** Such a connection lasts until its block ends. No format changed.
