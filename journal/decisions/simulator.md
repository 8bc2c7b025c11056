# The simulator

**Conclusion.** The simulator runs whole clusters of the real workers from one seed, and judges every answer by replaying the commits on a sequential model.
It has missed some bugs that outside checks found, and each such gap has widened it.
It now also covers [large values and restores](larger-workloads.md), [overload](simulated-work.md), [copied disks](old-disks.md) and [pipelined Redis commands](pipelines.md).
The seeds that are named below replay only on the commits of their day.

    cargo run --profile simulation -p tallyport-simulator -- run --seeds 10000
    cargo run --profile simulation -p tallyport-simulator -- replay 1692 | grep ==

## The problem

The bugs that lose a sword need three or four things to go wrong in one order, and a test on real processes can neither reach
that order often nor repeat it. So `tools/simulator` runs whole clusters of the real `Worker`s on one thread, from one seed,
and makes up only the network, the disks and the clocks.

A run forms a cluster with `init`, goes through one or two **storms**, each followed by a **calm** in which it must become
healthy, then one **drill**, a race between slow logs, an audit of every key and ID, and a check that nothing is left over.

- A storm draws its own mix of crashes, pauses, partitions, late and repeated messages, slow and full disks, joins and
  decommissions, and at most one empty, old or damaged disk. A fault hits anyone, a leader, or whoever next handles a chosen kind of
  message. Only safety and the 3-second answer are required here.
- A drill, which the code calls a single-fault scenario, is one fault while nothing else fails, where time can be held to the letter: a dead coordinator (5 seconds), a lost majority, or a
  rollback that leaves no sign on the disk.

## How answers are judged

| option | what became of it |
|---|---|
| Invariants of the workload, such as a constant coin total | Argued, not built. A stale read or a false "sold out" conserves coins. |
| Search for a serial order from the clients' view alone | Argued, not built. Shared adds and guards make the search exponential. |
| Take commit timestamps from replies on the wire | Argued, not built. A commit whose leader and coordinator both die is never on the wire. |
| Take them from transaction records in checkpoints, and replay | **Chosen.** The order is only a witness: if it is wrong, the replay fails. |

Commits are replayed in timestamp order on a sequential model that shares no code with the shards. Every output and snapshot must
match exactly. A reason for aborting must hold on some value that the request could have met between being sent and being answered.

One reason is allowed to be untrue. `WATCH` on a *missing* key may fail although only some other key changed, because a
shard keeps no tombstones. The first version of the check forbade that and failed 12 of the first 200 seeds. The excuse holds only if
the key's own shard has since deleted something, or has committed something and then changed leaders. A watch still may
never miss a change, nor fail falsely on a key that exists.

### Strict order

Recency is checked on a request's own keys, and so 100,000 seeds passed with [a shortcut](fast-reads.md) that broke strict serializability.
`StrictOrder` looks for a cycle among the conflicts of all commits and snapshots, and the order of real time. It is promised only while clocks agree.

| how to know that they do | what became of it |
|---|---|
| Demand that timestamps follow real time | Argued, not built. It would forbid a right system to read at an earlier timestamp when nothing has changed since. |
| Check only the seeds with no skew and no drift | Tried: 7,500 seeds passed. But that is one seed in twelve, and even there a new leader's clock leaps to the ceiling. |
| Watch the clocks: B follows A if, when B is sent, every running worker's clock has reached the most that any showed when A was answered | **Chosen.** It applies to every seed, whenever the nodes happen to be in step. |

Every seed also has a short race of 150 requests on eight keys, in which some logs are slow and some appends late. With the shortcut put back, for
reads of one key only (`scripts/mutants read_below_unlogged`), 41 of 500 seeds fail, all as `StrictOrder`. Aborts and pinned reads are not in the graph.

The leap of a new leader's clock could in principle break the order though all wall clocks are right. It was looked for, with no skew, a node drained during
the race, and no allowance for the leap: 1,500 seeds, and 800 with 8,000 requests in the race, showed no cycle. Real nodes did show one, and [a new leader now waits](../bugs/clocks/effect-before-cause.md).

## Can the checks fail?

[invariants.md](invariants.md) has the current table. At first each rule was taken out in turn by hand. The figure is how many of 1,000 seeds then failed.

| rule taken out | seeds | mostly as |
|---|---|---|
| a Prepare after its Resolve is ignored | 77 | `WholeReads` |
| attempts below the floor are refused | 243 | `OneOutcome` |
| a record stays until all have resolved | 194 | `WholeReads` |
| a coordinator concludes nothing from "too old" | 83 | `OneOutcome` |
| a refused Decide leaves a record | 144 | `OneOutcome` |
| Resolve waits for the Decide to commit | 130 | `WholeReads` |
| Resolved waits for the participant's log | 57 | `WholeReads` |
| "undecided" serves only earlier readers | 106 | `WholeReads` |
| "undecided" answers only its own lookup | 2 | `WholeReads` |
| reads conflict with writes | 432 | `Serializable` |
| a successor starts above the ceiling | 5 | `WholeReads` |
| a successor starts above the highest commit | 3 | `Serializable` |
| a read waits for what it saw to commit | 13 | `WholeReads` |
| the second round of a read | 27 | `FreshReads` |
| an add keeps pending guards true | 11 | `Serializable` |
| "sold out" holds over the whole range | 180 | `TrueReasons` |
| evicting a deleted key remembers when | 15 | `Serializable` |
| a key stays cached until it is stored | 214 | `OneOutcome` |
| overdue intents are pushed | 143 | `SettledInTime` |
| a write waits to hear from its shards | 15 | `MinorityRefuses` |
| a replica syncs before it accepts or votes | 147 | `Durable` |
| a leader serves only once its term is stored | 184 | `NoPanic` |
| only flushed entries are trimmed | 55 | `Recovers` |
| a restarted replica is vetted | 8 | `Recovers` |

Eight more were caught by no seed at first, **a read from an unconfirmed leader** among them. Two things were hiding them.

- The ceiling acts as an accidental lease: a deposed leader cannot log a new one, and an election takes longer than it lasts. So
  seeds now stretch the ceiling, and a *zombie* fault suspends a node with its clock and wakes it still cut off, with clients.
  Unconfirmed reads then failed 41 of 2,000 seeds, and unconfirmed failed guards 5.
- Every envelope carries a clock, which keeps nodes in step. Half the storms now erase it. A lookup that leaves the anchor's clock
  alone then failed 5 of 3,000 seeds, and the missing ceiling 34.

Five were still not caught in 1,000 to 3,000 seeds: the ceiling over a lookup, the confirmation of a lookup, the logging of "too
old" (which the confirmation of every read may make redundant), and the fixes for the inherited floor and the early vouching in
[bugs.md](../bugs/simulator/first-seeds.md). The simulator did find those last two, each in about one seed of 3,000.

## What it cost, and found

100,000 seeds took 76 minutes of CPU, 45 ms each, for 550 simulated hours and 69 million requests. Eight failed, all by not
recovering: six from two bugs in [bugs.md](../bugs/simulator/first-seeds.md), and two from the simulated operator.

Wrong guesses in the simulator itself, each of which failed a right system:

- It destroyed disks in clusters founded on one or two nodes, which have fewer than three replicas.
- It began a drill when `status` said healthy, a moment before an old disk was found out, and so made two failures of one.
- It could stop before the last commit had reached a checkpoint, and called that commit lost.
- It gave joining nodes only addresses that were being decommissioned, and stopped asking for a decommission before hearing "done".
- It took a shard's receipts to fit on one page of a backup, until seed 1170909 had more than 1,024. Each is now looked for on the page whose bookmarks
  enclose it. With pages of 8, all of 600 seeds pass, and 88 fail if pages after the first lose an entry.
- It resent a write every 250 ms for ever. With `floor_lag` shrunk to 10 ms, each try waited for the last one's intent and so grew
  too old. Backing off hid that, and stretched the limit on recovery, so it was taken out again: see [invariants.md](invariants.md).

Any change to the core moves every run, so a seed that stops failing proves nothing. Check a fix on the commit that failed, and
give the bug a test of its own.

## Later campaigns

Each was run on the code of its moment, so its seeds no longer replay. The bugs are in [bugs.md](../bugs/simulator/first-seeds.md), and each has a story of its own that
`scripts/mutants` has shown to fail without the fix.

| seeds | failed | why |
|---|--:|---|
| 0 to 3,000 | 1 | seed 2588 condemned a good disk. A restored one had not waited for a voter that joined after the copy, so two logs had diverged. |
| 0 to 40,000 | 3 | a disk restored to when its node was alone; a new leader below its own floor; a false `WATCH` after an election |
| from 100,000, stopped after about 20,000 | 2 | a group grown from two to three that could not lose its leader |
| from 200,000, stopped after about 21,000 | 10 | nine leaders that found no transferee; one drill that began on a stale `status`, which was the simulator's fault |
| **300,000 to 400,000** | **0** | 90 minutes of CPU, for 547 simulated hours and 20 million commits |
| from 400,000, once lookups had leader acks; stopped early | 1 | a retention that could not be changed |
| 410,000 to 510,000 | 1 | seed 494742, below |
| **600,000 to 700,000** (1f46d29) | **0** | |
| **700,000 to 800,000** (457dbc7) | **0** | |
| 1,000,000 to 1,315,000, on seven commits in turn | 2 | an expired ID whose outcome a deposed leader told; a backup's second page of receipts, which was the checker's fault |

In seed 494742 a restored disk caught up as an ordinary follower, but its node had an old map and took over five seconds to reach the planner. `status`
said that a failure would be tolerated, the drill killed a node, and in the same moment the planner recognised the old disk and had it wiped. The
shards stopped for want of a majority. `status` no longer counts a node that the planner has yet to accept.

The three ways to lose a commit through a witness that is replaying its log were found by reading, and by no seed. Neither did a seed show that
reading just below an unlogged commit breaks strict serializability: [now one does](#strict-order).

No seed could show that a deposed leader answered `PEEK` with nil, since no simulated client peeked. Now they do, and with that bug put back 32 of 2,000 seeds fail.

Six marked paths were reached by none of the 100,000 that all passed, and two more by only 4 and 5 (`snapshot of the origin`, `snapshot outdated`).

| path | why not | what is meant to cover it |
|---|---|---|
| a read-modify-write starts again; merged reads are retried singly | in sessions, which the simulator did not then run | `read_modify_writes.txt` and `pipelines.txt` among the transcripts |
| a claim is denied | needs two `init`s that both get as far as claiming | placement's `racing_inits_crashes_and_lost_messages_never_make_two_clusters` |
| a founder has forgotten its claim | no disk is copied before `init` | `a_disk_from_before_init_does_not_found_its_groups_again` |
| a node is too far behind for deltas | needs 128 changes of the map during one absence | `a_node_that_has_missed_more_changes_than_are_kept_is_sent_the_whole_map` |
| the map's group shrinks | needs a group of five to lose a node with no spare | `the_maps_group_has_five_replicas_only_while_there_are_nodes_for_them` |

## Larger clusters

Once, 400 seeds were run with `setup.rs` changed to draw 10 to 100 nodes and 8 to 200 shards. No answer was wrong. Six failed on limits that were made for
eight shards. In five the drill of a lost majority, which asks about every dead shard at once, heard `OVERLOADED` from a coordinator whose queues had been
shrunk to 32 or 2. In one, repairs were going steadily, one at a time for each node, and had 12 replicas left after the 60 seconds.

## What it does not cover

The shell's threads, sockets and real disks; most of RESP; `SPOP`; hashes of more than [1,500 fields](larger-workloads.md); as a rule, more than
nine machines; and faults during `init` other than bad weather and a rival, which placement's own scenarios have.
