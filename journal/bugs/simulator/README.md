# Bugs in the simulator and its checks

| bug | |
|---|---|
| [checks-that-weakened](checks-that-weakened.md) | Several checks asked less than at `fd0a86f8`, although no line of some of them had changed. |
| [clone-takes-a-message](clone-takes-a-message.md) | A running clone could take a published message from its original's subscribers, which are now closed. |
| [first-seeds](first-seeds.md) | This is the list of bugs that have been fixed, oldest first. Each has its symptom, its cause, its fix and the test that guards against it. Known bugs lists those that are open. |
| [frozen-test-too-early](frozen-test-too-early.md) | The test of the packages beside a frozen node could count trades from before the freeze, and so expect the callers to have left before they had any reason to. |
| [moves-wait-for-pins](moves-wait-for-pins.md) | A healthy cluster failed the check on recovery, because a move for balance was waiting for snapshots that simulated clients had left open. |
| [open-seeds](open-seeds.md) | Five seeds of the simulator failed at `eac4f81`, two through bugs of the system and three through faults of the simulator, and all five have been traced. |
| [operator-asks-newcomers](operator-asks-newcomers.md) | This fault of the simulator is fixed: in seeds 810040452 and 810092748 its operator never ran `trust-disk`, because it asked for `status` only on nodes that had yet to learn that they had joined. |
| [parallel-commits](parallel-commits.md) | A transaction that committed in one round could keep a healthy shard's keys blocked for a whole outage of another shard, so the protocol was removed. |
| [seeds-that-meet-open-bugs](seeds-that-meet-open-bugs.md) | Two seeds were expected to fail for a time, and both of their bugs have been fixed. |
| [simulator-checks](simulator-checks.md) | Seventeen seeds failed through faults of the simulator and not of the system, and two of its checks asked less than is promised. |
| [operator-forgets-its-word](operator-forgets-its-word.md) | The simulated operator would not trust a moved disk again after its first trust had fenced a node. |
| [operator-leaves-one-address-to-two](operator-leaves-one-address-to-two.md) | The simulated operator ran `trust-disk` before ending a conflict of addresses, so it could not reach the shard map. |
| [operator-shuns-a-new-disk](operator-shuns-a-new-disk.md) | The simulated operator would not trust a new node on a machine that had once had an old disk. |
| [operator-loses-a-second-disk](operator-loses-a-second-disk.md) | The simulated operator wiped a trusted disk before the node that it had fenced was replaced. |
| [bound-on-time-falls](bound-on-time-falls.md) | The check of a restarted script's lifetimes missed that a node's bound on the time can fall. |
| [number-in-another-key](number-in-another-key.md) | The check of the filtered feed took a number in another key for a message, and so saw a repeat. |
| [reserved-keys-count](reserved-keys-count.md) | The check forbade a later expiry in a read of one key, although that read reserved others too. |
| [last-campaign](last-campaign.md) | Commit `3175a147` ran 23,250 ordinary seeds (11000000 to 11011499, and 12000000 to 12011749), of which four failed, and the same disasters, of which one failed. |
| [rows-of-removed-replica](rows-of-removed-replica.md) | **Who found it.** Disaster 91000098, in a campaign on frozen rows. It fails in the same way with that gate shut. |
| [moves-wait-for-pins-in-turn](moves-wait-for-pins-in-turn.md) | The check of recovery did not allow for two moves that each wait 30 seconds for a snapshot. |
| [campaign-on-dea6a004](campaign-on-dea6a004.md) | Of three seeds, one was a fault of the checker, one was a new bug of `recover`, and one met a known late refusal. |
| [check-after-the-fixes](check-after-the-fixes.md) | The seeds, disasters, records and audit that followed the fixes since 0.2.0, with each failure. |
| [seeds-before-0-3-0](seeds-before-0-3-0.md) | The fresh seeds that failed just before 0.3.0, each with its cause. |
| [unobserved-relayed-decide](unobserved-relayed-decide.md) | The history did not learn of a Decide whose sender lacked the address, and so a check failed on a true commit. |
