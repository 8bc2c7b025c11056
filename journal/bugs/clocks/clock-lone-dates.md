# Dates from one clock misled a feed that started at a time

`--since` believed the dates of commits that only one clock vouched for, so it could leave some out or take in old ones, and it now goes by the moment at which clocks agreed again.

**How it showed.** It was found by reading the code. A shard's only voter that starts with a slow clock and reads no other dated its commits too early, and `--since` passed over them with no error.
Commits that were dated by the faster of two clocks made every later `--since` start among them, until that date had come.

**The cause.** Such a commit is marked as in doubt, and `restore --until` [heeds the mark](clock-restore-until.md). The feed did not.

**The fix.** A commit that may be dated too early moves the earliest start by time to the year 9999, from where it is [brought back](clock-dispute-since.md) when clocks agree. So a start that could miss it gets `TOOOLD`.
After commits that may be dated too late, the leader logs the position at which clocks agreed, and the time. A search for a later time begins after that position. Each shard remembers the last 64 of these.

**The tests.** `a_start_by_time_is_not_answered_without_a_commit_that_one_slow_clock_has_dated` and `a_feed_that_starts_after_a_dispute_takes_in_nothing_that_a_fast_clock_dated`.

**Wrong guesses.** Making the only voter wait for a second clock would stop a shard that has its majority. Leaving out just the commits in doubt would put a gap in the feed.

**The cost.** If a shard's only voter starts in a cluster that has other members, and commits before it has read any other clock, `--since` cannot start before that. Cursors and the oldest start still work. The format on disk has changed.
