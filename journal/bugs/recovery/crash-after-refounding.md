# A crash after a recovery left a refounded group without voters

One crash after `tallyport recover` could leave a group that it had founded anew with no members, so that it never had a leader again and a second recovery deleted its log.

**How it showed.** `tools/defects/crash_after_refounding.py` loses two of three machines while the third is taking snapshots, so that some shards start again empty.
Those shards acknowledge 200 writes, and the node is killed once. The shards then never served again, and another `recover` deleted all 200 keys.

**The cause.** A founder's node may have held an earlier replica of the same group. Deleting that replica's rows is durable only at the engine's next flush, so a crash brings them back.
The [restart](../../../core/replication/src/group/startup.rs) knew this, and wiped them again. But it gave a founder its initial voters only if it found no rows at all, so this one came up with no rows and no members, and saved that.

**The fix.** A founder starts from the origin with its initial voters whenever the rows on its disk are not its own. It then replays its log, which is whole.

**The tests.** `a_founder_that_finds_the_rows_of_an_earlier_replica_keeps_its_voters_and_its_log` fails without the fix.
The simulator's [disasters](../../../tools/simulator/src/disaster.rs) used to stop crashing nodes once the recovery had succeeded. They now write to every shard and crash a survivor up to three times after it,
and as often again while the new nodes join. Without the fix, 8 of the first 150 seeds fail.

**The wrong guess.** `a_founder_does_not_inherit_the_rows_of_an_earlier_replica` was taken to cover this case. It checked that the rows were wiped, and not that the group could go on afterwards.

**The cost.** None.

**The script's set-up came to fail often,** and it then said `skipped`. It needs the survivor to be in the middle of both shards' snapshots at once. But [copies of 64 MiB or more take turns](../../../docs/operate/placement.md#a-follower-that-cannot-keep-up), and a follower keeps its old rows until its turn.
A probe showed both shards offered at 76 MiB. One copy began after 250 ms, and the other was still put off when the run ended, so the recovery found that shard's old keys. The product is right to do that.
A copy of the script with one shard in place of two got through its set-up and passed three times out of three.
The script keeps both shards instead, with as many writes and as much live data. It no longer overwrites its 300 keys, whose stale versions had doubled the offers, but one further key in each shard.
Before that it skipped six times out of seven, and afterwards it passed six times out of six. With the bug `founder_voters` planted it fails five times out of nine, and the copy with one shard twice out of six. So it is still a race.
