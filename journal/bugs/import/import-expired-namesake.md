# An import deleted keys whose namesakes had long expired in Redis

The import's own reads made Redis reclaim and announce old keys, and the import then deleted live keys of those names.

**Who found it.** An independent model's test of moving in from Redis.

**How it showed.** In `tools/defects/import_expired_namesake.py`, a plain import said that it kept 200 keys, deleted over 190 of them, and exited with 0.

**The cause.** Redis announces an expired key when it reclaims it, which `EXISTS` makes it do. The rest is as in [the bug about another database](import-other-database.md).

**The fix.** The same as for that bug. A key that Redis was never seen to have is not deleted.

**The test.** The script.

**Wrong guesses.** None.

**The cost.** Nothing more.
