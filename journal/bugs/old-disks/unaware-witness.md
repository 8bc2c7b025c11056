# A superseded disk vouched for another before it had heard of its successor

A rebooted disk from an earlier incarnation was believed until it had asked its own questions, so a second old disk could take part on its word, and a request now tells the witness its latest incarnation.

**How it showed.** C reboots or moves, and later B and C commit while A is down. C comes back on a disk from before that incarnation, and B on a snapshot from after it, both on rebooted machines.
B and A both know that C's disk has been superseded. But if B asked C before C next asked them, which it does every 50 ms, B took part, and a leader was elected without the commits.

**The cause.** An asker [disbelieved a superseded witness](old-machines-in-turn.md) only if that called itself current. One that had rebooted calls itself unverified. So does a sound replica whose claim has just been granted, and which still speaks under its earlier number. Only the witness can tell the two apart, by its record.

**The fix.** A `RecoveryRequest` carries the highest incarnation that the asker knows of its receiver, which takes it in before it answers. An asker that has forgotten the number learns it in its first round, and tells it with its claim.
That covers a witness that calls itself current too, so the asker's own check is gone.

**The test.** `nor_does_one_that_has_rebooted_and_is_asked_before_it_asks` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `unaware_original`.

**The wrong guess.** The first test passed, because its replicas had logs to replay, and the superseded one had asked by the time that they were ready.

**The cost.** A few bytes in each request. No format has changed.
