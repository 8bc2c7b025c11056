# A promotion gave up on a follower that was changing users

`promote` watched only the shards for progress, and it now watches the users too.

**Who found it.** An independent model's test of the fixes to imports and standbys.

**How it showed.** In `tools/defects/promote_abandons_user_edits.py`, 500 edits took the follower over 3 seconds, and a planned switch lost an acknowledged trade.

**The cause.** A follower gives a checkpoint's users before its data, and that changes nothing in the shards.

**The fix.** Before it gives up, `promote` looks whether the users have changed, and if so waits again.

**The test.** The script.

**Wrong guesses.** The count of cycles cannot serve as a heartbeat, since a promotion takes it for proof that nothing is left.

**The cost.** If the follower dies among its edits, `promote` waits twice as long. It still sees no progress while the follower reads files.
