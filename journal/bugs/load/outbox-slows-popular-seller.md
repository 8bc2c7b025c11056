# An outbox slowed the sales of a popular seller

Sales that raised one member of a sorted set and appended to a list on another shard sometimes ran at an eighth of their rate. It is fixed.

**Who found it.** An independent model's test of the economy guide's recipes, in `outbox_slows_popular_seller`.

**The cause.** The list counted as hot, so it became the anchor whenever its shard came later in the order of locks. The seller's member was then held for two rounds. Three things made the list hot or kept it so.

- Appends take the list whole while it is new or its tail is full, and those requests counted.
- One request for the whole list, such as a relay's trim, was reported as hot because of the appends around it.
- A coordinator kept a key hot while any writer of it waited. The sales waited for the member only because the list was hot.

**The fix.** Appends neither make their list hot nor keep it so, and their number does not make it hot for others. The last two changes were not enough for the script without the first, since a report is believed for 3 seconds.
Choosing the anchor by need was not tried, because that would be a [second order of locks](trades-both-ways-deadlock.md).

**The cost.** A transaction that needs a whole list, among many appends, is no longer anchored there unless such transactions make it hot by themselves. No format changed.

**The tests.** `a_list_is_not_hot_for_its_appends_or_for_one_who_waits_among_them` and `a_waiter_keeps_a_key_hot_unless_it_only_appends_to_it`.
