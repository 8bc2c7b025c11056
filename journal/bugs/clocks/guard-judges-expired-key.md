# A guard was judged by a value whose time had passed

While an intent held up a key's expiry, a guard on that key could abort a transaction for good, and the transaction is now refused or waits instead.

**Who found it.** An independent model's test of locks.

**How it showed.** In `tools/defects/guard_judges_expired_key.py`, a coordinator dies with a guard on a lease just before the lease expires. A third of a second after that time, `IF lease ABSENT` was aborted.

**The cause.** Three shortcuts fail a guard without taking its lock: the trial of settled keys, escrow, and the coordinator's check of a waiting transaction. Each asked only whether an intent writes the key. The test for an overdue key came later, once the job had its locks.

**The fix.** A [job](../../../core/shard/src/txn/job/advance.rs) makes that test before any verdict, and a [guard check](../../../core/shard/src/txn/readers.rs) reports nothing of an overdue key.

**The tests** are the script and `no_guard_fails_on_a_value_whose_expiry_waits_for_an_intent`, which tries all three shortcuts.

**Wrong guesses.** None.

**The cost.** A transaction that names an overdue key is not told early that a guard on another of that shard's keys is false.
