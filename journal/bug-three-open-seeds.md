# Three seeds in which a shard does not serve

In three seeds of the simulator a shard does not serve when it should; they are not fully traced, and they are open.

**How they showed.** They came from about 32,000 ordinary seeds at `a57780a`. None loses data or gives a wrong answer.

| seed | what breaks | what is known |
|---|---|---|
| 776003907 | Two intents still stand 5 seconds after a coordinator's node died. | That node also led their anchor. The anchor's only other live voter needed a snapshot, which this seed sends in chunks of 100 bytes, so the new leader could commit nothing in time. It is not known why that voter was so far behind. |
| 775001416 | No shard has a leader a minute after the faults have ended. | The power was cut while a cluster of one node was growing. At least one shard has a sole voter, which [must wait for `trust-disk`](bug-sole-voter-in-change.md), and the simulated operator never ends the wait. It is not known whether every wait there is needed. |
| 777002721 | A shard with a majority answers `OVERLOADED` while another node is down. | Its leadership had just been moved twice within a second. Nothing more is known. |

Any may be a fault of the check. No fix has been tried.

**The test** is in [`open_seeds.rs`](../tools/simulator/tests/open_seeds.rs), and is an expected failure. Trace each seed before changing the core, since a change alters its course.
