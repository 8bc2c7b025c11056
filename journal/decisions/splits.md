# Shards split by a copy through the new shard's log

**Conclusion.** The new shard (the child) is an ordinary, empty Raft group on its parent's nodes. The parent's leader streams rows and changes into the child's log while it serves. One entry of the parent's log, the cut, then gives the slots away and holds all that the child still lacks.
The parent [keeps those rows frozen](frozen-rows.md) until the child serves. The child builds its leader from its rows, as after an election. Replication, the engine's format and the rules for old disks are unchanged.

**The problem.** The number of shards was fixed at `init`, so a cluster could not grow past it or divide a busy range.

| option | why not |
|---|---|
| A trigger in the parent's log that makes each replica found the child from shared rows, as in CockroachDB | The engine's keys begin with the group, and receipts and expiries are ordered by time, so rows cannot be shared. A group that is born with data would also reopen every rule for old disks. |
| A long-lived view of the engine, and a buffer of the changes since | The buffer grows for the whole copy. Live pages among the changes need none. |
| Drain every intent before the cut | One slow anchor would pause the whole shard. Only intents on both halves hold up a cut, and the rest are carried. |
| Restart the parent's leader at the cut | It would lose its cache and its pins. |
| Copy history to the child | A page of history mixes all slots. A key's history follows the shard's ancestors instead. |
| Let the shard map grant the new routes | The pause would include a commit of the map, and would last while the map had no leader. |

These options were argued, and only the chosen one was built and measured.

## How it works

1. The planner adds the child's group and a pending split to the map. No split is withdrawn, and they end in order. So the number of shards names one division of the slots, and every envelope carries its sender's number.
2. The parent counts the keys that will go, and sends numbered chunks in a session that is named by its term. A new leader begins a new session, and the child then drops its copy.
3. The cut holds the unacknowledged chunks and the child's ledger: its marks, the settings of history, backups' leases, and the carried intents. The parent sends that until the child says that it serves.
4. The parent keeps its first slot, so it stays the anchor of its transactions. It also keeps its history and its pins. It refuses what was addressed by the older division, and the refusal's envelope tells the sender of the newer.

A parent that `recover` has rebuilt may have lost its cut, so it serves nobody until it has heard from its child. A rebuilt child that lacks what the handover builds on keeps its last whole copy.

## How it is tested

`core/shard/tests/split_model.rs` searches every order of events in a model of the copy and the handover, and finds each of seven rules when it is taken out. It was written after the code and not before, and it leaves out intents and routing.
The simulator splits shards during storms and disasters in about half of its seeds, and aims faults at chunks and handovers. `scripts/mutants.d/splits.toml` has the planted bugs.

They were run from one build, with a switch for each. Of 40 seeds, 3 found a lost intent, 1 an old write, 2 a lost tail, 1 an old copy, 8 a wrong count and 12 missing history. Scenarios find the rest.
At first nothing found an old read, or a reservation that outlived the cut. A coordinator that hears of a cut divides its request anew and ignores the parent's answer, so those scenarios now keep the map from it. The same blind spot hid [a lost write](../bugs/transactions/parent-speaks-for-child.md), which 1 of 200 seeds now finds.

## A cut before every replica has the copy

Disasters 8000050, 8200468 and 8203109 lost keys that every replica of the parent had held for seconds. In each, a node is cut off 20 to 240 ms before a cut, with a part of the copy. The child still reports that all of its replicas are up to date, because `caught_up` is judged once a heartbeat, against the commit of the heartbeat before.
The parent deletes its rows, and the child's other two nodes are then lost. The survivor drops its unfinished copy and serves empty. The listing does say "may lose: everything", but the checker is right to accept no such loss.

The fix is for the child's leader to note the index at which its copy became whole, and to report its replicas as up to date only once every voter has acknowledged that index. The three seeds then pass, as does `a_sole_survivor_that_was_cut_off_during_a_split_keeps_what_it_had_before`.
A sound cut can then wait for the next chunk, up to 100 ms, while the parent goes on serving. That changed the runs of 11 of the first 40 seeds.

## What is left

- A survivor whose log ended inside a batch of several chunks [still dropped its copy](../bugs/recovery/child-drops-its-copy.md) after a lost majority.
- [Many splits at once](growth-runs.md) delay requests, for a reason that is not known. The cost of the cut's range deletes, of which there can be several hundred, has not been measured.
- A split cannot be cancelled, and one that cannot end holds up all later ones.

## What went wrong

- A parent ran scripts on keys that it had given away, because a script names its keys as it runs. About one seed in thirty found that.
- Admission supposed that every shard's limiter was made before any key's.
- A parent in doubt answers no ping, so its child could not find it. The child answers the parent's question directly.
- `status` left out the groups of pending splits, so an operator could take a second node from one that had not been repaired. Such a group counts as moving.
- A backup that began again met the pin of its first try, which was older than its new lease.
- The audit of a recovery called transactions half applied when a child's survivor lacked the handover, and called writes not applied that a child had. Both are listed as in doubt.
- A read that waited in a key's queue of reservations outlived the cut, and the parent then found its keys missing. Reading the leader's fields one by one found that, and no seed did: such a read is always followed by a write that checks it.
- `backup --follow` refused to resume once a shard had split, because it took a manifest with more seals than copied shards for an old format. The simulator has its own driver for backups, and the process test never stopped its backup.
- The console named a hot key's shard by the even division.
- Two scenarios of the automatic rules failed for want of things in the simulator, which had two spare machines and reported no sizes. The rules were right.
- The checker's first excuses counted every split of a key, even one that was only planned or that came after the answer.
- Disaster 7000470 demanded that the feed stop after a recovery which had rebuilt only groups that were still being filled. Those had no history to lose, so the check now demands that the feed go on.
- A child that was rebuilt while it was being filled interrupted the feed only if it became a shard before the planner withdrew the rebuild. Disaster seeds found it both ways. The rebuild now stands until the split has ended.
- After `trust-disk` had rebuilt the group of a pending split with two voters, `status` counted it as whole, so the operator let another disk go (seed 1259). It counts as moving until it has all of its replicas.
