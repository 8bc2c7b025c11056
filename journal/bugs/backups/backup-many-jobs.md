# A backup with many jobs took a small node beyond its memory

Each job of a backup could fetch a whole transaction at once, so a node now counts the pages that it fetches, and a leader loads none until it can send it.

**How it showed.** In `tools/defects/backup_many_jobs.py`, a node of 256 MiB leads 64 shards that each have a transaction of 7 MiB to be copied. With `--jobs 64` it reached between 557 and 698 MiB. With the default of four it reached 191.

**The cause.** A backup's pages did not wait for a turn as a consumer's do, since one at a time they could not keep up with many shards. [The bounds on loads and links](../history/feed-leader-memory.md) did not cover a page that awaited its leader's seal, or that was on its way to a client of the same node.

**The fix** has three parts, since the node that a backup asks need not be the one that leads.

- One coordinator of a node fetches the pages of all backups, through [one more limiter](../../../core/coordinator/src/admission.rs), whose window is half of the clients' memory. An ordinary page counts as 1 MiB. One that may be huge counts as the largest log entry, and goes alone on a small node.
  [The request shows which it is](../../../core/model/src/messages/control.rs). A shard already ended a page just before a record that was too large, and sent that record only when asked from there. It now ends other pages at the end of a timestamp.
- A leader logs a page's seal first, and [loads the page only once that is committed](../../../core/shard/src/history/queries.rs). So it holds no page while its log or its followers are slow, and a request that is sent again meanwhile makes no second copy.
  If an intent that a partial backup passed over commits during the load, the page gets a new seal and waits as before.
- The pages of a snapshot now draw on [the links' budget for huge pages](../../../core/transport/src/queue.rs), and a link gives up a smaller page of history after three seconds too. Only unit tests show this part. Seven backups over slow links did not fill a leader without it.

**Getting on.** A request waits for room for at most 0.8 s, so that one which starts has time to finish. Then it is refused, and the command asks again. It does not give up over such refusals while its other jobs get answers, nor over a pin that lapses meanwhile while they get pages.
After a page that took over a second, pages go one at a time until one is prompt, so that they do not time out behind the loads of earlier ones.

With 202 such transactions on 256 shards, three backups of 255 jobs each still copied next to nothing. [The sweep of old pages](../../../core/shard/src/history/gc.rs) loaded each shard's oldest page every second, only to find that a lease still needed it, and that filled the node's one reader.
The sweep now remembers where it stopped, and loads nothing while a lease needs that page. The three then copied 3.3 GiB in 15 s. Before any of this, one backup of four jobs copied 1.1 GiB in 75 s.

**The tests.** `a_coordinator_fetches_only_as_many_pages_of_backups_as_it_has_room_for`, `a_leader_loads_no_page_of_a_backup_until_it_can_send_it` and `one_worker_fetches_all_the_pages_of_backups`. Six more in `core/shard/tests/protocol/backups.rs` and two in `send_queue.rs` guard the details above.
The script's node now peaks at about 225 MiB. With three backups of 255 jobs each, through three nodes of 256 MiB, none passed 230.
With all three through one node that leads 256 shards, it reached 238 MiB in one run, and **286 in another**, at idle priority on a machine with far more work than cores. That was probably [free memory that was given back late](../memory/free-memory-kept.md), which has since been fixed.

**Wrong guesses.** A shard could have answered that its next record is huge, as it does for a large read. But a request would then queue twice within one deadline, and one that was refused would have its record loaded and measured again.
The stall with 256 shards was first put down to pages that timed out behind each other, but sending them one at a time did not end it.

**The cost.** A node of 256 MiB fetches 16 pages at once, however many jobs ask. One of less than 1.75 GiB fetches records of over 256 KiB one at a time, and a page that waits for an intent holds such a record up for as long as 0.5 s, after which [it is turned away](backup-beside-stuck-one.md).
Slow links that hold snapshots' pages can keep huge pages from fast ones, for a few seconds at a time.
A page's load no longer overlaps its seal. The refusals of jobs that wait are counted and logged as `OVERLOADED`. No format changed.
These are single runs on a busy machine, with nodes of 256 MiB:

| | before | after |
|---|---|---|
| 62 transactions of 7 MiB, 4 jobs | 3.0 s | 3.8 s |
| 110 MiB of small transactions on 48 shards of three nodes, 16 jobs | 0.6 s | 0.6 s |
| a snapshot of 434 MiB, 4 jobs | 1.6 s | 1.2 s |
| the same with 64 jobs | 0.7 s | 1.7 s |

**What is not counted.** A leader's node has no count of its own for the pages that other nodes ask for between their load and their link, which is a turn or two of a worker. Nor is a page counted between its coordinator and its client's worker, as a consumer's is not. Pages of changes under 2 MiB on a link are bounded by their age, and not by the budget.
