# A slow node throttled a key for good

A slow node refused most writes to a key that had once been contended, for as long as anybody wrote it.

**How it showed.** In `tools/defects/throttled_key.py`, the only writer of two keys had 682 of 792 writes refused, from 10 to 40 seconds after a crowd had gone.

**The cause.** A key's limiter remembered contention until the limiter was forgotten, and the pause after each throttled write kept it from being forgotten.

**The fix.** The [limiter](../../../core/coordinator/src/admission.rs) keeps the time of the last contention. A write that meets none, 3 seconds or more after that, ends the throttling.

**The test** is `a_slow_node_throttles_a_key_only_while_its_writes_meet_contention`.

**Wrong guesses.** There were none.

**The cost.** If a slow node's writes happen to meet no contention for 3 seconds, it sends more of them until one does.
