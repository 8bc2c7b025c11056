# The last message was not the last write

Scripts at leaders are now announced for every slot, a script that only reads is ranked, and a new subscriber gets the messages that are held.

**Who found it.** Two independent models' tests, of connections and of a record of requests.

**How it showed.** With no fault, a subscriber was left with an older price in three ways.

| script in `tools/defects` | how often | the cause |
|---|---|---|
| `undeclared_key_publishes_out_of_order` | 44 of 200 rounds | Only the slots of a request's steps were [announced](messages-out-of-commit-order.md), and a script at a leader finds other keys afterwards. |
| `reading_script_publishes_stale` | 3 of 200 | A lone script that wrote nothing dropped its steps, so its messages went as a plain `PUBLISH`. |
| `new_subscriber_hears_older_last` | 41 in 1,000 | Receivers were chosen as a message came. One who subscribed while a later commit's was held got only the earlier one's. |

**The fixes.** A request with a script for a leader, or a step on the whole keyspace, is announced as reaching anywhere, and is ordered with every transaction that publishes. A script that publishes keeps the checks of what it read, as it does in a block. A transaction's message is held even if nobody listens yet, and goes to whoever has subscribed by its release.

After a gap, a held message may be older than one that was lost, so no newcomer gets it. If a newer message then passes it, the subscribers are closed again.

**Options that were wrong.** Keeping the earlier commit's message from the newcomer loses it whenever the two only share a slot, and their timestamps are against real time. Giving a newcomer only the messages that have been passed is not monotone, since it can then get one and miss the next. Narrowing the promise to declared keys is no fix.

**The cost.** Neither was timed. A block with a script now waits for every transaction that publishes and was announced before its messages came, and they for it. So a failing shard delays more messages. A script that reads and publishes takes one more round and one more read, and runs again if its key has changed. A new subscriber can hear a message that was committed just before it came.

**The tests.** The scripts, `a_transaction_with_a_script_is_announced_for_every_slot`, `a_transaction_that_may_find_keys_anywhere_is_in_order_with_all_that_have_keys`, `a_lone_script_publishes_only_what_it_read_in_the_transaction_that_ranks_its_message` and `a_new_subscriber_that_hears_a_commit_hears_all_later_ones_or_is_closed`.
