# CLIENT KILL spared a pipeline that ended in a blocking pop

A killed connection ran all the rest of its pipeline if a blocking pop had been compiled behind it.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/killed_client_goes_on.py`, 695 transactions began and committed after `CLIENT KILL` had answered 1.

**The cause.** A connection is spared until a pop under way is answered, so that its element is not lost. A pop that had only been compiled counted as under way. `CLIENT UNBLOCK` made the same mistake.

**The fix.** Both count a pop only once all the commands before it have been answered.

**The test.** `a_pop_that_has_not_begun_does_not_spare_a_killed_pipeline`.

**Wrong guesses.** There were none.

**The cost.** There is none.
