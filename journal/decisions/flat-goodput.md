# Flat goodput: why forty machines failed while the median one was idle

**Conclusion.** Three loops turned a shortfall on a few machines into a loss for all. Full nodes were called slow and emptied, which filled the next. A swamped worker reported little pressure, so requests for it took every coordinator's permits. And a node that was refusing read each socket only once in a turn, so it served commands that had grown stale.
All three are broken. In a simulated threefold surge, goodput now stays near the capacity, where it had fallen to half. On forty real machines, what then failed came from [one machine whose host starved its network](#a-machine-whose-network-starves). **The rule for that had run on no real fleet when this was written.** [Load control](../../docs/internals/load-control.md) describes the result.

## What the forty machines showed

These are from the samples and logs of [the last run on forty](where-the-time-goes.md#forty-machines-again).

| question | answer |
|---|---|
| Who refused? | At 400,000 a second, four nodes made three fifths of the refusals. Each had under one idle core, and kept from 8 to 17 leaders. |
| Why was the median machine idle? | Six to eight nodes led nothing, for stolen cores or busy disks. Their leaders can go only to the followers of the same shards, so some nodes led 21 to 24 while others led 13. |
| Why did 600,000 collapse? | It began at 570,000, which was about all that the nodes with leaders could do. From the eighth second, nine more nodes were called slow for their pauses within 17 s. Six of them had lost under half a core. A dozen then led nothing, and the rate was 360,000. |
| Why did leaders change 1,400 times? | There were 49 verdicts of slowness, of which 27 were for pauses and 20 for disks. They made 560 handovers, and 520 moves for balance undid them. Relief made 189. |
| Why did a read take a second on nodes that led nothing? | Routed clients did not choose those nodes. A request that has met a second of silence is sent again to any node, so they saw only copies of requests that were already stuck. |
| What did the servers waste? | At 600,000 they committed 437,000 a second, of which clients heard 366,000. They refused 8.5 million a second. |

On 135 machines in an eightfold surge, each node refused 250,000 commands a second, which took most of its workers' time. A client that resends after a second of silence, and leaves after four, sends at least four copies however it is refused.

## The changes

The simulated fleet had 15 nodes of one worker and 180 shards, on cores twelve times slower than real ones, of which hosts took 20 to 50%. Players went to the leader of a random shard. Each figure is one run, of the second of two seeds.

| change | goodput in the last 6 s of a threefold surge | failed in that run | failed when a zone is lost and the rest are nearly full | nodes emptied |
|---|--:|--:|--:|--:|
| before | 7,400 to 9,000 | 65% | 22% | 2 and 1 |
| No verdicts among full nodes, a wait of 40 ms counts in full, and the bound allows for 70% of the usual rate. | 12,100 to 15,400 | 49% | 7.0% | none |
| A window also drops at once to what is in use. | 11,900 to 14,300 | 45% | 5.6% | none |
| the same with 28 ms, which was not kept | 13,200 to 17,100 | 37% | 7.8% | none |

Those runs also halved the lease of the worker's permit, which was not kept. With 28 ms, a routed fleet that had failed nothing failed 0.9%.

- **The wait did most of it.** In a milder surge of the first seed, 46% failed before, and 48, 45 and 31% with bounds of 100, 60 and 40 ms. Pressure had been multiplied by the square of the share of a core, and divided by two or three in a flood. A node with half a core thus reported a twelfth of its wait. In [the test](../../tools/simulator/src/overload/stolen_cores.rs) on eight nodes, this rule alone takes the goodput from 20,300 to 28,600.
- **Holding back the verdicts gained no goodput by itself.** It took the elections of that surge from 45 to 22, and leaves the fleet whole afterwards. A node is also starved only if half of its workers are, which no simulated run measured.
- **The floor under the bound** took the loss of a zone from 43% failed to 38%, and changed nothing in a surge. Without it a worker fell to 64 requests in flight, and 50 served a second.
- **Dropping every window at once** slowed three small clusters' recovery of hot keys, in seeds 8100023, 8100037 and 8100083. So only a window that is sixteen times its use drops. The table has the earlier rule.
- **Reading again** was measured with eight real nodes on two cores, at 8,000 trades a second and 30,000 for ten seconds. Before, refusals took 2.8 s, and seven seconds after the surge clients heard of 1,500 commits a second while the nodes made 7,000 or more. Now refusals take 1.3 s, and the median is back to 0.4 s by then. That is one run of each.

## A machine whose network starves

With those changes, 1.8% of 400,000 trades a second failed for 85 s, all for one machine whose host took 4.8 of its 8 cores. Its round trips took from 0.2 to 3 s, so the planner's transfers never finished. In the load before, another such machine kept 14 leaders for 40 s and committed nothing, and half of the loaders gave up.
Their workers had little to do, so they were not starved. They paused for 200 to 400 ms, but neighbours seldom suspected them. The likely reason is that late links raise the grace, and that spells of heavy writing are remembered.

A node now calls itself slow if it pauses three times as long as its median neighbour and 60 ms more, while even its quickest round trip to that neighbour takes 90 ms. Neither is enough alone. No simulated link stalls with its machine, so only the detector's own scenario tests this.
Admission did not starve the loaders, since nothing at all was served there. But a request of low priority that is refused has no better chance when it returns.

## The required figures

| figure | result | what stands in the way |
|---|---|---|
| 86 of 100 fresh overload seeds | **81 pass,** from 8,100,000 to 8,100,099. That build dropped every window at once, and two of its failures pass without that. | Thirteen failures have mixed transactions or bundles, and ten of those are not prompt even before any trouble. Their time goes on turns of hot locks, which admission cannot shorten. The others are three drops, a race, two numbered counters and one cold surge at 76%. |
| a low job beside trades at 60%, within twice the calm p99 | **Missed by a little.** On three nodes of two cores, the p99 went from 7.2 to 11.0, from 3.8 to 8.7 and from 4.3 to 21 ms. The job made 116,000 to 194,000 writes a second, and 208,000 at ordinary priority. | The job gives way to the *mean* of other requests' times, at 1.7 times the calm one. That rose by only a third, so the job was hardly held back. |
| `scripts/surges fleet` | It holds with 200 nodes on eight cores, and recovers in 2 s. | The generator called the run void, and the surge was served in full, so this is a weak test. |
| `scripts/surges machines` | **It fails with 200 nodes on eight cores.** The worst second of the surge had 1% of the load, and 8% before these changes, where half is required. Recovery, reboots and the check pass. | At that size three of five hosts are choked, and not three of 25, so nearly every trade needs one. Other work disturbed the newer run's cores, so the two cannot be compared. The full size needs 32 idle cores. |

## What failed

- **Relieving a swamped worker at once, however many others have been.** On 135 machines, the only failures of a steady run came from one node that kept five leaders for seven seconds with 2.7 cores stolen. The planner's patience among many relieved nodes is the likely reason. Lifting it for waits of 50 ms moved 121 leaders among nodes that are weak in turn, where 72 are allowed, and helped no simulated fleet.
- **Many real nodes on one core.** With 18 on each, a reply takes 100 ms whatever is in flight, so that told nothing about admission.
- **The guess that a refusal is dear in itself.** One that is made unheard takes 0.8 µs, which is a thirtieth of a request.

## What stands in the way

- **A refusal after a wait costs several times that,** since the command has been compiled, queued and put in the slow log. Outside a surge all refusals are such. Refusing those unheard needs their replies to be held, or they would come back twenty times.
- **A node that suddenly loses 70% of its cores** keeps its leaders for about four seconds, which cost the simulated fleet 1 to 2% of ten seconds' requests.
- **An emptied node's load stays among its neighbours.** Only copying replicas could spread it further, and nothing does so for an even load.
- A node whose disk finished about one sync in two seconds twice called itself recovered. That was not traced.
