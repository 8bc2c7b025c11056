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
