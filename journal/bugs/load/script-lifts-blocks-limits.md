# A trial of a request's steps had no limits

The trials that find rows or run scripts went through every step of a request, however much those returned.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** `SUNION` of one set 200,000 times was refused at once, but took over 20 s if a script followed it. `HMGET` of a cold field of 1 MB, and thousands of `INCRBYFLOAT`s near 1e4900, took seconds.

**The cause.** The limit on outputs belonged to the callers that build a reply, and a trial builds none. Exact sums of long floats counted as one step each.

**The fix.** All runs of steps share [one account](../../../core/shard/src/eval/plan/spent.rs), which also limits their outputs and the digits of long sums. A leader stops trying a script's neighbours once they have cost more than the script may.

**The test.** `tools/defects/script_lifts_blocks_limits.py` and `tools/defects/every_command_is_bounded.py`, and `core/shard/tests/protocol/work.rs`.

**Wrong guesses.** That the leader should refuse as soon as the unexpanded plan is too large. A script may delete the large key first, so that would refuse some sound blocks.

**The cost.** A request may add about a hundred floats of 5,000 digits in a shard. Ordinary floats have no limit.
