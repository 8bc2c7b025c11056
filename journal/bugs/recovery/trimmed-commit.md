# A recovery loses part of a commit whose record has been trimmed

This bug is open: a survivor's intent is completed only while some log or coordinator still has its commit.

**Who found it.** An independent model's review of the code and of this journal. A [disaster seed](recover-abandoned-listing.md) had shown it.

**How it shows.** A participant loses its majority, and its survivor has an intent without the resolution. With the anchor's whole log, the audit finds the commit. Once that log is trimmed it finds none, so the intent is aborted although the anchor's part stays.
The expected failure is `an_intent_is_completed_although_a_healthy_anchor_has_trimmed_its_commit`.

**The cause.** An anchor drops its record once a majority of each participant has logged the resolution. Only its log then has the commit, and nothing holds a log for a recovery.

**Why it is open.** After the trim, an anchor whose keys have been written again is in the same state whether the attempt committed or was aborted, so `recover` cannot tell.
Holding logs from the first listing on would narrow the gap, but a log can as well be trimmed before anybody asks. Keeping each record until every replica of each participant has the resolution would close it, but one dead follower would then make records pile up. Neither was tried.
