# The seeds that failed in a campaign on the finished code

Commit `3175a147` ran 23,250 ordinary seeds (11000000 to 11011499, and 12000000 to 12011749), of which four failed, and the same disasters, of which one failed.

None of these seeds lost data or gave a wrong answer. The product was not changed for them, so they still fail, and none has a scripted test. Neither of the first two holds a replica for a rebuild.

| seed | what broke | the cause |
|---|---|---|
| 11002625 | The cluster did not recover. | The shard map's group was replacing a voter when another lost its disk, and a power cut followed. The demoted voter had the best log, and knew that it was a learner. The other two still needed its vote, which their logs could not get. So `trust-disk` found no trusted majority, and named `recover`, which the simulator's operator does not run. |
| disaster 11002979 | `recover` was refused. | Two of five nodes were lost while a third one's replicas did not yet vote. `recover` read them then, and planned to rebuild four shards, which elected leaders within 0.4 seconds. It noticed only at its last poll, 28 seconds later, changed nothing, and asked to be run again. |
| 11003216, 12005219 | A batch got `UNKNOWN` with no fault. | Each was sent under 0.1 seconds before a cut, and was answered after two. That is the pattern of [an open bug](../transactions/applied-by-unknown-child.md). Their messages were not traced. |
| 12010126 | The check could not explain an `SMOVE` that answered 0. | The check asks too much. Both keys had been given one expiry time. The command read only its source, 18 ms after that time, and found it gone, so 0 is right whatever the destination held. `right_reply` requires all of a statement's keys to have expired together, even one that was not read. This comes from the trace and the code, and the seed has not been run with a mended check. |
