# A backup never got a page over a slow link

A backup failed every time if a page could not cross a link between nodes within a deadline, so it now asks for pieces once its requests fail.

**How it showed.** In `tools/defects/backup_slow_link.py` peer links carry 1.6 Mbit/s, and the backup can reach only one node. After a minute it had copied nothing of a shard that holds 1 MB.

**The cause.** A page of a snapshot has up to 1 MiB, and a page of changes may be one whole transaction. Every try asked for all of it, and ended before that had come.

**The fix.** When a request fails and no other has had a page meanwhile, the command [limits what each may bring](../../../shell/cli/src/backup/pace.rs), to between 128 and 4 KiB. The limit doubles with each prompt answer, grows a little with each late one, and is lifted at 32 MiB.
The command [joins the pieces](../../../core/model/src/backup/fetch.rs) itself, so no node keeps any, and each may go through another node. A shard reads the whole page for each piece, and names its contents by a digest.
Only pieces with one digest are joined. The timestamp, the bookmark and the seal are those of the last answer, so the result is just what that request would have brought whole. A pin is released only with the last piece of its last page.

**The tests** are that script, `a_page_that_takes_longer_than_a_deadline_to_cross_its_link_is_copied`, `a_page_in_pieces_is_all_of_one_snapshot_although_its_leader_changes` and `a_piece_of_a_backups_changes_cannot_take_a_clock_forward`. The mutant is `backup_piece_digest`.
The first of those was the expected failure. It now asks as the command does, over the same link, and also compares the result with the whole page.

**The cost.** The format between nodes is now 16. That of backups has not changed. Each piece costs its leader a whole page's load. An outage looks like a slow link, and costs a few such loads afterwards, or some hundreds if every answer takes over a quarter of a second.
