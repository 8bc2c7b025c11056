# A refused snapshot passed for a prompt page

The quick refusals of a snapshot that waited for a lost shard passed for prompt pages, so another backup's late pages did not go one at a time.

**How it showed.** It was found by reading, and then shown in a story, but not on real processes. A partial backup's pages are late, and a full one through the same node waits for a lost shard. The next three pages were fetched at once.

**The cause.** After a late page, a node [fetches pages one at a time](backup-many-jobs.md) until one is prompt, since each could otherwise time out behind those before it.
Any answer counted as a page. A job that waits for a stalled intent is now [answered `Full`](backup-beside-stuck-one.md) ten times a second, and each such answer ended that protection.

**The fix.** A [coordinator](../../../core/coordinator/src/tasks/broadcast.rs) learns nothing about the speed of pages from that answer.

**The test** is `a_snapshot_that_is_turned_away_does_not_pass_for_a_prompt_page`.

**Wrong guesses.** None.

**The cost.** After a late page, the jobs that wait ask one at a time too, until a page is prompt. No format changed.
