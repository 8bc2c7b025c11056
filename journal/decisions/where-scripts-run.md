# Where scripts run

**Conclusion.** A script is replaced by the plain steps that it made before anything is logged. On one shard its leader does that, and so does the anchor of one that can [borrow its other keys](lent-keys.md). Otherwise its session does, and the commit checks each value that the script looked at.
[The internals](../../docs/internals/scripts.md) say how. The other options were argued, not built.
Its fair queue is [under wound-wait's order](reservations-in-wound-wait.md), and a long script [reads ahead](reading-ahead-in-scripts.md).

| option | why not |
|---|---|
| Log the script, and run it on each replica | An intent would mean whatever a later interpreter made of it. |
| Always run it in the session | Every buyer on a hot market reads the same cheapest lot, so only one could win in each round trip. |
| Lock all declared keys, and then run it | Adds a phase to the commit protocol, and does nothing for undeclared keys. |
| Check the versions of keys, as `RENAME` does | Scripts on different members of one collection would conflict. |

## The fair queue

Timed reservations let `RENAME` through on a hot key only 110 to 210 times a second, and some callers never.
Now a command or script that has lost a race takes a place in a queue at the key's leader, in the order of first tries, which is the same on every shard.
A place is a short lease and no lock. The commit's check stays, so no answer depends on the queue.

With 32 callers of `SMOVE` on one set, on two busy cores, the rate went from 215 to 401 a second to 433 to 543, in three alternating runs. The luckiest caller had got through 2.4 to 4.3 times as often as the unluckiest, and now 1.04 times.
The longest wait fell from 1.5 s to 0.4 s. Each turn still takes a read and a commit, which bounds the rate.

## What went wrong

The simulator found both of these.

- In a `TXN`, a guard after a script failed on another shard before the script had run. The script would have written that key without declaring it. A failure after a script that a leader is to run now sends the whole block to its session.
- A retry's places counted towards the limit on a write's keys, so a block that fitted at first was refused as too large.

`tools/defects/endless_scripts.py` showed two more, with three nodes on two cores. Runs of 7 ms in every 15 put the p99 of reads at 15 to 18 ms, and a worker's sessions took every long run from its shards.
The longest runs now take 5 ms in 60, and the two sides alternate. The p99 is 6.7 to 7.5 ms. The slowest read took 23 to 39 ms, on a machine where it took 14 to 21 with no scripts.
