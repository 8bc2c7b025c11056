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

**The fixes.** The first four scripts pass, and no format changed.

- A gap makes every transaction that has been announced count as late. The test is `a_commit_that_was_announced_before_a_gap_closes_a_newcomer`.
- A gap closes every recent leaver that had subscribed before the missed message. The test is `a_gap_closes_a_leaver_that_has_heard_nothing_unless_it_came_afterwards`.
- A first map starts no distrust. The test is `a_first_map_makes_no_late_commit_suspect`.
- An addition gives up sealed messages only if a held one may be for what it adds. The test is `a_bystander_gets_its_held_messages_through_a_plain_flood_even_if_it_adds_a_channel`.

**The cost.** A gap closes more connections that have unsubscribed in the last 30 seconds, since a node does not know the channel of what it has missed. Each held message is counted under a digest of its channel.

## What is left

- `unheard_blocks_close_bystander` still fails.
- For 30 seconds after a real gap, a late transaction closes its receivers even if it began after that gap. The test is `a_late_commit_that_began_after_a_gap_closes_nobody`.
- After a seal, an added pattern is taken to match any held message, and so is a channel that shares its 16-bit digest with a held one. The test is `a_subscriber_that_adds_an_unused_pattern_keeps_its_sealed_messages`.
