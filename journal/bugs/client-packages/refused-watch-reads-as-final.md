# A block whose WATCH was refused for the moment was told of a final failure

`EXEC` answered `EXECABORT` after a `WATCH` that had only been refused as `UNAVAILABLE` or `OVERLOADED`, and now treats it as any other `WATCH` that failed.

**How it showed.** The simulator found it, in a block with an ID that followed a redirect. Its check was at first made to accept the reply, and is now as it was.

**The cause.** A session took every refusal of its own for a sign that the `WATCH` was [malformed or forbidden](refused-block-id.md). Some only say to try again later. `EXECABORT` is documented as final, yet the ID had no outcome, and a copy of the block that was sent earlier might have committed.

**The fix.** Such a refusal now only breaks the watch. `EXEC` then asks for the ID's outcome, and behind a redirect it gets `UNAVAILABLE`.

**The test.** `a_block_whose_watch_is_refused_behind_a_redirect_is_not_told_of_a_final_failure`.

**A wrong guess.** That the simulator's check was too strict.

**The cost.** None.
