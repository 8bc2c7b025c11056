# The last message was not the last write

Scripts at leaders are now announced for every slot, a script that only reads is ranked, and a new subscriber gets the messages that are held.

**Who found it.** Two independent models' tests, of connections and of a record of requests.

**How it showed.** With no fault, a subscriber was left with an older price in three ways.

| script in `tools/defects` | how often | the cause |
|---|---|---|
| `undeclared_key_publishes_out_of_order` | 44 of 200 rounds | Only the slots of a request's steps were [announced](messages-out-of-commit-order.md), and a script at a leader finds other keys afterwards. |
| `reading_script_publishes_stale` | 3 of 200 | A lone script that wrote nothing dropped its steps, so its messages went as a plain `PUBLISH`. |
| `new_subscriber_hears_older_last` | 41 in 1,000 | Receivers were chosen as a message came. One who subscribed while a later commit's was held got only the earlier one's. |

**The fixes.** A request with a script for a leader, or a step on the whole keyspace, is announced as reaching anywhere, and is ordered with every transaction that publishes. A script that publishes keeps the checks of what it read, as it does in a block. Receivers are chosen only as a message is released, so a subscription is one unbroken stretch of that order. One who leaves listens until its turn.

After a gap, a held message may be older than one that was lost, so no newcomer gets it. A newcomer that has already heard a message which passed it is closed.

**The first form of the fix had four bugs,** which an independent model's test of it found. It kept the receivers that a message had counted, and added newcomers for transactions' messages only.

| script | what it showed |
|---|---|
| `newcomer_hears_stale_and_misses_next` | A newcomer got a block's held message, but not the plain `PUBLISH` behind it. |
| `leaver_hears_later_without_earlier` | A leaver got a later commit's message, which had counted it, and not an earlier one's. `46479ff47` has that too. |
| `unheard_messages_close_subscribers` | Messages that were held only for possible newcomers closed every subscriber. Their texts now have [a bound of their own](unheard-messages-close-others.md), past which only a newcomer to that channel is closed. |
| `leavers_stall_their_node` | Each leaver looked through all held messages. They are now counted by topic. |

**Options that were wrong.** Keeping the earlier commit's message from the newcomer loses it whenever the two only share a slot, and their timestamps are against real time. Giving a newcomer only the messages that have been passed is not monotone, since it can then get one and miss the next. Narrowing the promise to declared keys is no fix.

**The cost.** Neither was timed. A block with a script now waits for every transaction that publishes and was announced before its messages came, and they for it. So a failing shard delays more messages. A script that reads and publishes takes one more round and one more read, and runs again if its key has changed. A new subscriber can hear a message that was committed just before it came.

**The tests.** The scripts, `a_transaction_with_a_script_is_announced_for_every_slot`, `a_transaction_that_may_find_keys_anywhere_is_in_order_with_all_that_have_keys`, `a_lone_script_publishes_only_what_it_read_in_the_transaction_that_ranks_its_message`, `a_new_subscriber_that_hears_a_commit_hears_all_later_ones_or_is_closed`, `a_subscription_is_one_unbroken_stretch_of_the_order_in_which_messages_are_released` and `held_messages_that_nobody_hears_close_only_a_newcomer_to_their_channel`.
