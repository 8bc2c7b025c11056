# A clone lost a commit that its original made while it was being shut out

An original could help to commit an entry between the two grants of its clone's claim, and neither answer named that entry if the leader then crashed, so a replica now claims twice and goes by the second answers.

**How it showed.** B is cloned while it runs. The follower C grants the clone's claim, which has yet to reach the leader A. The original and C accept an entry, and A acknowledges it although its own disk is slow. A is killed before it has written the entry, restarts, and grants the claim.
The clone had the answers of all the voters, and neither had the entry. With C cut off, it elected A, and the commit was lost. An acceptance that is still on its way from a disk that has since been rolled back could do the same.

**The cause.** The answers to a claim were taken to hold all that an earlier incarnation had helped to commit. But that incarnation is at work until the last of them, and an earlier answer cannot know what it did afterwards.

**The fix.** Once enough witnesses have granted a claim, the replica claims the next number, and only the answers to that one count. They all come after the original was shut out. A refusal shows that another copy may be at work, so both claims are then made again.

**The test.** `a_clone_loses_no_commit_that_its_original_makes_between_the_grants_of_its_claim` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `single_claim`. Two older tests follow the rounds one by one, and now follow one more.

**The wrong guesses** were argued, and not built. One claim is not enough even if a leader answers, since C may be elected after its first answer, and [its shortest report counts](../../decisions/old-disks.md#what-went-wrong). A leader that committed only what it had written itself would be safe, but every commit would wait for its disk.

**The cost.** A start without evidence takes one more round trip, and one more synced write on each replica. A move is open to [a reboot of another node](power-cut-new-address.md) for that much longer. No format has changed.
