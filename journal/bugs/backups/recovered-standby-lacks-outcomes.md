# A restore went on past entries that a recovery had taken back

A shard that lost the end of its log during a restore took the later entries and opened, and it now refuses both.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/recovered_standby_lacks_outcomes.py`, a standby was recovered from a lagging survivor while it was being filled. It was promoted without 8,192 of 120,000 outcomes, and resends paid those again.

**The cause.** `FillFrom` named only where a batch ends, and `Finish` counted keys but not outcomes. A second run also took one finished shard as proof that all were filled, and sent nothing. A plain restore shared all of that.

**The fix.** `FillAfter` names how much the shard must have already, and `FinishAfter` how much it must have in all. A shard that has less refuses, and the command stops. Each piece of a batch that is divided for a slow link names its own end. A second run goes by what each shard says that it has.

**The test.** The script, `recovered_restore_resumes.py` for a plain restore and its second run, and `a_shard_that_lacks_entries_takes_no_later_ones_and_stays_shut`.

**Wrong guesses.** Counting outcomes would not do, since a backup may give one twice. Nor would a check by the command, since a recovery can come between its question and its order.

**The cost.** There are two new messages, behind the gate `GAPLESS_FILL`, and no new stored form. A cluster whose upgrade is not finalized, or a command of the last release, still has the bug.
