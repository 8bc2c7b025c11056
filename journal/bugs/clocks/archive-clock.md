# One order took every clock past what can be decoded

An order may now name only a timestamp that some shard has reached, and a node drops any message whose timestamps are absurd.

**How it showed.** `tools/defects/archive_clock.py` sends one `ARCHIVE` order of 31 bytes, which asks for the changes up to the last timestamp that decodes. The cluster stopped, and could not read its own rows after a restart.

**The cause.** A shard raises its clock to the end of a backup's scan, and to a pin's timestamp. Both could come straight from a client. The only check was in the decoder, which refuses 2^63 and more.
A clock that was raised to just below that went on counting, and all that it then sent or logged was refused.

**The fix.** Nothing from outside takes a clock near that bound.

| source | rule |
|---|---|
| an order | The coordinator relays it only if its own clock has reached the timestamp. If it has not, it first asks the shards for theirs. If none has, the answer is `Lost`. |
| a cursor, a lease or a watch | Its timestamp is only compared, as before. |
| a backup | A restore gives its rows new timestamps, as before. |
| the wall clock at start-up | It counts as no later than the year 2116, as before. |
| a message | It is dropped if its clock, or any timestamp in it that a clock would follow, is beyond `Clock::accepts`. That limit is at least 36 years above the latest start, and at least 36 years below the decoder's bound. |

**The tests.** `an_order_cannot_raise_a_clock_to_a_timestamp_that_no_shard_has_reached` and `a_message_with_an_absurd_timestamp_is_dropped_and_raises_no_clock`.

**Wrong guesses.** A lower bound in the decoder only moves the cliff, and so does any fixed limit on messages: clocks that are raised to just below it refuse each other a moment later. So the limit rises at twice the speed of the wall clock.
Having the shard cut a scan short at its own clock is safe, but a backup could then spin for as long as that shard had not heard from the fastest one.

**The cost.** A backup's scan takes one more round when its coordinator's clock is behind the checkpoint, which is rare. Each message costs a comparison. A peer that lies can still log any rows that it likes, as [the guarantees](../../../docs/guarantees.md#assumed) assume that none does.
