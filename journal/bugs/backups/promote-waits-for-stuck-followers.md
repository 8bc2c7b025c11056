# `promote` waits for followers that bring nothing

This bug is open: `promote` waits for ever for a supervised `restore --follow` that ends before each cycle does.

**Who found it.** An independent model's test of [the fix for rivals](promote-waits-for-rivals.md). The last release does the same.

**How it shows.** A follower fails on a damaged segment, and is restarted each second. Or three rivals take the standby from each other before any has staged 60 MB. `promote` is still waiting after 40 seconds. It goes on once the followers are stopped, and `--now` does not wait.

**The cause.** `await_follower` takes any change of a shard's state for getting on, and that includes a new epoch and a chunk that is staged again.

**Why it is open.** No fix has been tried, for lack of time. Ignoring epochs would mend only the first case.

**The tests.** `tools/defects/promote_waits_for_failing_follower.py` and `promote_waits_for_rivals_with_backlog.py` are expected to fail.
