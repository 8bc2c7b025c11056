# Forged orders of a restore made keys that ended a node

An admin could fill an empty cluster with a hash whose counts were false, and a shard now checks all that it was given before it serves.

**How it showed.** In `tools/defects/forged_restore.py`, three `ARCHIVE` orders store a hash that claims 2^64 - 1 fields. One `HGETALL` then ended the node. It takes an admin, and a shard that has no keys or outcomes.
`tallyport restore` works the counts out from the fields that it sends, so no backup does this, even a damaged one.

**The cause.** A shard stored entries as they came, and everything else takes its rows on trust. Besides the counts, an order could forge the number of keys, fields with no head, the leftovers of a key that was sent twice,
a key of another shard, a name or a value of any length, and an outcome whose reply divides by zero.

**The fix** has three parts.

- The coordinator refuses an entry that is beyond the limits on clients, or that belongs to another shard.
- When it is told to finish, a shard [reads its keys back](../../../core/shard/src/backup/check.rs), and compares each head with its rows, the index of expiries with the heads, and the number of keys with the order. If anything differs it answers `Invalid` and stays shut.
  The check's place is logged, so a new leader goes on from there. While it gets on, the shard answers `Checking`, and the command waits for as long as that lasts.
- An outcome's reply is made by arithmetic that cannot fail, since a shard does not understand it.

**The tests.** `a_shard_whose_entries_do_not_fit_together_stays_shut`, the four after it, and `a_restored_receipt_may_hold_any_numbers`. Every restore in the simulator passes through the check, in a storm.

**Wrong guesses.** Refusing absurd counts is not enough. A head that claims fewer fields than it has ends the node when more than that many are deleted.
Arithmetic that cannot fail would keep such a node up, but it would give wrong answers, and the counts also decide how much memory a request may load. Entries come in any order and may come twice, so they cannot be counted as they come.

**The cost.** A restore reads its keys once more, but not its outcomes. One run of three million fields into one shard took 5.8 seconds, where it had taken 4.3. A cluster that was given forged entries must be emptied, unless further entries mend them. The mark of a restore and the answers to orders have new variants.
