# A batch's third round had no time, and left its writes in doubt

On slow disks, a batch of pipelined writes could commit and still be answered `UNKNOWN`, because its deadline allowed for one round after its Prepares and it needed two.

**How it showed.** With every sync 300 ms slower on three nodes, up to 8 pipelined `SET`s got `UNKNOWN` in 10 seconds. None had before [batches took a third round](long-hostage.md).

**The cause.** A Decide may leave until 600 ms before the answer is due. The anchor's commit and then the participants' had to fit in that.

**The fix.** A batch that waits for its participants is decided only if two and a half times as long as its Prepares took is left. Otherwise it is abandoned, and its commands are tried in smaller batches.

**The test.** `a_batch_that_has_no_time_for_its_third_round_is_refused_and_not_left_in_doubt`.

**Wrong guesses.** Ending every batch's waits 600 ms sooner would refuse batches on quick disks that have only waited for an election.

**The cost.** Some of those writes get `OVERLOADED`. A batch whose rounds suddenly grow longer, or whose participant loses its leader late in its time, can still get `UNKNOWN`. No format changed.
