# `RENAME` and `COPY` starve on a key that is written all the time

This bug is open: a command that reads before it writes gets `OVERLOADED` from a healthy shard, if its source is written once in each round trip.

**How it shows.** In `tools/defects/starved_rename.py`, a few connections add to a counter while another copies it. Some copies are refused. A refusal comes within the 3 seconds and has no effect.

**The cause.** These commands [commit only if what they read is unchanged](commands-that-read-first.md), and otherwise start again. Nothing holds the writers back meanwhile.

**Why it is open.** No number of retries helps, since a source that changes between every read and its commit fails them all. The source would have to be locked from the read until the commit, which is a new phase in the commit protocol, and would let one slow client hold up a hot key's trades. That has not been tried.

**An attempt that failed.** A shard that refused a command as out of date then turned away the key's other writers as busy, for four times as long as that try had taken and at most 250 ms, or until the command passed. That is safe, since the check of the source stays. It was run on three nodes, with eight connections adding to the source for four seconds.

| source | as it is | with the pause | with a rest of three times its length after each pause |
|---|---|---|---|
| 5,000 fields, three copiers | 6 of 9 copies refused | no copy refused, but 3 adds were, and 83% fewer were served | none refused, and 33% fewer adds |
| 5 fields, one copier | 5 copies in all | 1,007 copies, and 88% fewer adds, of which one took 1.7 s | 772 copies, and 75% fewer adds |
| 40,000 fields, one copier | 2 of 3 copies refused | no copy refused, but an add was | 3 of 5 copies refused |

So it either starves the writers in place of the command, or still starves a large command while any client that copies in a loop takes most of a hot key's rate. It was not kept.

**Narrower cases.** These were argued, and not built. A small source does not help, since the read and the commit are still a round trip apart.
If both keys are on one shard, the shard could run the whole command. But every step acts on one key, so that needs a new kind of step in the evaluator, the locks, the intents and the history, and it would leave the general case as it is.

**The test.** The script is an expected failure. It depends on timing, so it may pass by chance.
