# A restart forgot the question about staggered disks

A node kept its open question only in memory, so after a restart it never learnt that late nodes were from an earlier moment.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** Nine nodes served 9,100 of 9,000 coins.

**The cause.** Replicas gain evidence while the question is open, and a start with evidence asked nothing.

**The fix.** A start without evidence stores its counts in the file `UNCHECKED` before any replica runs. Each later start asks about them, until no answer could be against the disk.

**The test.** `tools/defects/staggered_then_restarted.py` runs real processes. In Rust: `a_question_that_is_open_at_a_restart_is_asked_again` and `unchecked_counts_outlast_starts_with_evidence_until_the_check_ends`.

**Wrong guesses.** To ask at every start about the present counts would miss a peer whose count had been raised by its new run.

**The cost.** One small synced file at each start without evidence. The release before ignores the file.
