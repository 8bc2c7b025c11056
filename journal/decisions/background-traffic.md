# Background traffic among 1,000 nodes

**Conclusion.** Several remedies for a silent peer sent more as the cluster got later, and one dialled every node. Above 128 nodes they are now rationed or back off. No wire format changed, and only the limit on invitations applies to smaller clusters.
**That helped, and was not enough.** On 40 machines, commits resumed 8 s after a reboot of all, where before no shard had served after 100. But after both the overload and the reboot, one or two machines stayed down, and the p99 stayed over 10 s. No data was lost.

## The problem

On [40 machines](fleet-runs.md#past-the-limit), four stayed down when the load had gone. Their samples show 60,000 packets, 1,000 to 2,000 dials and up to 40,000 retransmissions a second. An idle machine sent 3,400 packets.
Reading, and then a temporary count of every message by its kind, found these sources.

| source | why it rose when things were late | now |
|---|---|---|
| searches for relays | Each node could send 45 pings a second, and more while *its own* round trips were prompt, which says nothing of the target's network. A search for a dead neighbour dialled all 1,000 nodes as relays. | A ration, which only success enlarges. |
| the upkeep of relays | It went on every 200 ms, from every stranger. | It waits for the patience while the relay answers. |
| the test for being cut off | A node whose replicas had no leaders asked 256 shards a second, and so dialled every node. After a reboot of all, every node did. | It asks 16 shards, two a second, and then one in 7.5 s. |
| questions about the time | A node with too few witnesses asked two new strangers in each round. | It does so once in twice the patience. |
| reports | An unanswered report made the next go to five nodes, at the same pace or faster. | The next waits for the answer, for up to 1.25 s. |
| requests to record a run, and greetings | They went to all of the map's replicas, while those were trying to elect a leader. | Requests wait for a planner, and greetings are 17 s apart. |
| invitations | A late planner missed every node, and dialled each. | It invites 32 a second. |
| a restarted replica's questions | They were repeated in every tick. | The pauses grow to 0.75 s. |
| the slow-node detector | One late neighbour made it ping six times as often. | It pings at most twice as often. |
| leader pings | They went on for 10 s after the last request. | The pauses double, and many silent leaders are doubted later. |
| closed connections | The kernel goes on retransmitting for them, beside their successors. | A link that is given up is reset. |

## What was measured

In the tests of link monitors, 975 nodes that each want 25 silent ones send 19,500 pings a second without the ration, and 2,600 with it. That is the only change that was measured by itself.

Two runs of `scripts/surges` had 880 nodes on 29 cores that others were using too, with a quick build and the count. The machine allows too few threads for more. **Both were slow before their surges, with a p99 of 150 to 750 ms, and both failed.** They differ in their networks as well as their builds.

| | `machines`, with the ration and the sample | `fleet`, with fewer reports, questions and detector's pings too |
|---|---|---|
| after the surge | Commits were back after 5 s, but the p99 was 10 s for 26 s. | There was no recovery in 28 s. It was healthy about 20 s after the load ended. |
| 25 nodes rebooted | healthy after 20 s | healthy after 21 s |
| all rebooted | healthy after 38 s | The map had no leader after two minutes. |
| the check | clean | It could not run. |
| most reports a second, where 1,760 are usual | 8,600 | 3,600 |
| most pings of the detector, where 4,100 are usual | 23,000 | 7,500 |
| most Raft messages after the reboot of all | 360,000 | 29,000, with no elections |

On a full machine each node gets a thirtieth of a core, and a replica of the map needs several times that. In the second run their turns took seconds. The limits on requests to record a run, on greetings and on a node that is already cut off came from that run, as did the later doubt of leaders.

## The question for separate machines

This was written before any was borrowed. On one machine, 880 idle nodes already take most of the processors, whereas on 40 machines the tunnels ran out first. So only those can answer it.

*Do 1,000 nodes on 40 machines, with default options, now return to normal under 5,000 trades a second after an overload of 32,000, after one machine is rebooted, and after all are? Is every coin, item and ID there afterwards?*

Nine servers rehearse the steps first.

## On 40 machines

**The answer is no,** except that the data was whole. Both runs used a quick build of `1caebb65`, on machines of 8 cores that were not chosen, and took 183 core-hours together.

In the rehearsal, 225 nodes served 12,000 trades a second, over ten times their base load, so it was hardly an overload. One machine's reboot cost one second with a p99 of 464 ms. All shards served 3 s after a reboot of all, and the check was clean.

The thousand nodes held 200 GB. At `46479ff4`, `docs/scaling.md` has what clients saw, and `scripts/fleet-plans/recovery.plan` has the steps. [The grid](where-the-time-goes.md#a-thousand-nodes-on-40-machines) has since been run in the same way. A reboot there is SIGKILL and the loss of the run directory, so peers got resets and the page cache survived. The p99 was already 140 to 990 ms in the ten seconds before the overload, while the mesh was still being dialled.

| a second, from one machine | before, at `4ea37df2` | now |
|---|---|---|
| dials just after the reboot of all, at the median | 4,200, with no load | 580, under load |
| retransmissions in the half minute after it, at the median | 18,000 to 28,000 | 300 to 440 |
| packets with no load while some machines are down, at the median | 14,000 to 17,000 | 4,400 |
| dials of a machine that is down | 1,000 to 2,200 | 150 to 930 |
| its retransmissions | 20,000 to 40,000 | 7,000 to 28,000 |

- **The machines that fell had lost cores to their hosts.** The one that fell in the overload had lost three to four and a half. It was getting up two minutes later, once they had come back, as another that had lost three or four fell. The one that never rejoined had lost five since just before the reboot.
- **It is still a loop, and not only a weak machine.** With no load, that machine sent 21,600 packets a second, of which 7,300 were retransmissions. A minute later it had 6,900 handshakes from peers unfinished, and 2,700 of its own. Its nodes were stopped for 15 s and started 1.5 s apart. It then sent 6,200, with 39 retransmissions, although it still lacked 4.7 cores.
- **What its peers were dialling it for was not counted.** Shards without leaders keep being wanted, for their unresolved intents. A dial that gets no answer is made again after 7.75 s, for ever.
- **One machine that is half alive costs far more than a dead one.** After the overload `status` found only 2 shards without leaders, yet a seventh of the trades did not commit. Why is not known. The map's leader seems to have been on a machine that fell.

The next things to try are a back-off for strangers' dials that grows with the silence, and a limit that a node sets on its own handshakes while they go unanswered. The second was set aside below, perhaps wrongly.

The bulk load gave no figure. A mistake in the steps had one of the six generators load its share after the others.

## What it costs

- **A broken link between strangers waits its turn** behind the searches for other silent nodes. Those are wanted for long only while their shards have no leader. A test of that is expected to fail.
- **A lone relay takes longer to find.** Among 1,000 nodes a search tries about 25 relays in 5 s, and needs about 12 minutes for all.
- The older tests of hundreds of link monitors give their nodes no replicas, so they have no ration. They still cover the buckets beneath it, but **no longer say what a real cluster of that size does.** Those in `rationed.rs` do, apart from the patience before a search.
- **A node may close its cluster-mode port although it reaches a few shards,** if its own and its sample are all silent.

## Set aside, by argument

| option | why not |
|---|---|
| One prober in place of three | Most of the sources above belong to none of the three. It was [built later](one-prober.md), at `baecf79b`, and an idle node among 144 sent 45 packets a second with it or without. |
| A cap on a node's unanswered dials | Dead peers would fill it, and `status` must dial every node in 1.4 s. |
| A back-off for each peer, with no ration | A steady load keeps bringing new searchers, each with a first try. |
| Searching only for a leader that a follower vouches for | A node that has lost its links to a whole cell would hear no follower. |
