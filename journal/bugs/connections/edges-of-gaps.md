# Gaps closed too few subscribers, and too many

Five scripts show where the rules for gaps and held messages close the wrong subscribers.

**Who found them.** An independent model's test of [the fix of backlogs](backlog-has-holes.md).

| script in `tools/defects` | how it showed | the cause |
|---|---|---|
| `newcomer_hears_stale_after_gap` | In 7 of 12 tries a newcomer heard a count such as 8, then 19, and stayed open. `46479ff47` has that too. | A transaction that was announced in time before a gap, and whose commit came after it, was neither sealed nor late. |
| `leaver_misses_everything` | A subscriber missed its only message, unsubscribed, and was never closed. `46479ff47` has that too. | A gap closed only the leavers that had heard something. |
| `short_pause_closes_after_start` | A pause of half a second closed subscribers that had missed nothing. | Every late message is distrusted for 30 seconds after a gap, and a node's first map counted as one. |
| `regular_closed_for_adding_channel` | With no fault, 17 of 399 additions of an unused channel closed the subscriber. | After a seal, any addition made the connection give up all sealed messages. |
| `unheard_blocks_close_bystander` | During a pause, about 18,000 unheard messages with names of 1 kB closed a bystander. `46479ff47` has that too. | A transaction's unheard message leaves a record, which counts toward the bound that closes every subscriber. |
