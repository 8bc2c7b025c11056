# The seeds that failed in a campaign on the finished code

None of these seeds lost data or gave a wrong answer. The product was not changed for them, so they still fail, and none has a scripted test. Neither of the first two holds a replica for a rebuild.

| seed | what broke | the cause |
|---|---|---|
| 11002625 | The cluster did not recover. | The shard map's group was replacing a voter when another lost its disk, and a power cut followed. The demoted voter had the best log, and knew that it was a learner. The other two still needed its vote, which their logs could not get. So `trust-disk` found no trusted majority, and named `recover`, which the simulator's operator does not run. |
| disaster 11002979 | `recover` was refused. | Two of five nodes were lost while a third one's replicas did not yet vote. `recover` read them then, and planned to rebuild four shards, which elected leaders within 0.4 seconds. It noticed only at its last poll, 28 seconds later, changed nothing, and asked to be run again. |
| 11003216, 12005219 | A batch got `UNKNOWN` with no fault. | Each was sent under 0.1 seconds before a cut, and was answered after two. That is the pattern of [an open bug](../transactions/applied-by-unknown-child.md). Their messages were not traced. |
