# `recover` missed a revived abort whose commit the anchor had trimmed

`tallyport recover` gave no sign of a half-applied transaction if a survivor had aborted its part in an uncommitted entry, and the anchor's log no longer had the commit.

**How it showed.** It was found by reading [the fix for a revived abort](recover-revived-abort.md), and shown by the same story with the anchor's log trimmed.
The survivor had a later commit of its own, so the listing did not even say that there may be more.

**The cause.** An anchor lists a survivor's intents that are older than both its records and its log. It left out the dropped ones, whose state did not name their anchor.

**The fix.** A [summary](../../../core/shard/src/loss_scan.rs) names the anchor of a dropped intent, which then lists it as it would an open one.

**The test** is `an_uncommitted_abort_is_in_doubt_if_its_anchor_has_trimmed_the_commit`.

**Wrong guesses.** None.

**The cost.** A very old intent that the survivor's last entries rightly aborted is listed as in doubt. That state of a summary is a few bytes longer, within format 14.
