# A script drew members that its block had popped

A leader's trial of `SPOP` could take other members than its run, and a script then drew from the wrong set.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** After 10 MB of deletions and an `SPOP`, a script's `SRANDMEMBER` returned about ten popped members.

**The cause.** A request that deletes in bulk draws in another way, which the trial cannot know. A draw is the one reply that is not checked afterwards.

**The fix.** A script that draws from a key after a pop of it runs in its session, which chooses the popped members first.

**The test.** `tools/defects/script_draws_popped_member.py`.

**Wrong guesses.** None.

**The cost.** Such a block takes more round trips.
