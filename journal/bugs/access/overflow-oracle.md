# A user who could not read a wallet could find its balance

`TXN`'s `ADD` needed only the right to write, although whether it overflows tells what the counter holds.

**How it showed.** `tools/defects/overflow_oracle.py` finds an exact balance with 30 transactions that all abort.

**The cause.** An add that returns nothing was taken to give nothing away.

**The fix.** An add [needs both rights](../../../core/redis/src/acl.rs). So does any write whose reply says whether a field or a member was there, since `SADD` and `SREM` could test a set's members in the same way.

**The test.** `reading_and_writing_are_separate_rights`. Its cases that used `ADD` as the example of a blind write now use `SET`.

**Wrong guesses.** Hiding which clause overflowed would not do. The choice between a commit and an abort tells as much.

**The cost.** A user with only `%W~` on a key can no longer add to it, or send it `HSET`, `HSETNX`, `HDEL`, `SADD` or `SREM`, where Redis allows those commands. It can still use `HMSET`, and `TXN`'s `HSET` and `HDEL`.
