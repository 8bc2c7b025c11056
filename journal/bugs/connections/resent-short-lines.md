# A pipeline of short commands passed for many callers

A client that wrote its pipeline in batches of under 4 KiB was hung up on after a pause, and repeated its writes.

The signs of many callers, and their tests, have since been replaced by [one rule](../../decisions/hanging-up.md).

**Who found it.** An independent model's test of the fixes to connections.

**How it showed.** In `tools/defects/resent_short_lines.py`, a client writes fifty short `INCR`s at a time and reads nothing until the end. Those from before the pause were made twice.

**The cause.** One of the [signs of many callers](backlog-outlasts-refusal.md) was the size of an arrival in bytes, which mostly says how long the keys and values are.

**The fix.** Commands are counted in place of bytes. The input must stop at the end of a command more often than once in 32 commands. And no pattern of input counts while the client has no room for its replies, which is direct evidence that it is not reading them.

**The test.** The script, and `nor_is_one_that_is_written_as_it_is_made`, which tries each of the two rules by itself.

**Wrong guesses.** Untaken replies would be a simpler rule by themselves, but a proxy or a large receive buffer takes megabytes for a client that reads nothing.

**The cost.** Callers that send [large batches without a break](stale-for-ticks.md) are refused for minutes, and a [very slow pipeline](resent-single-lines.md) is still hung up on. Only Linux tells of untaken replies. No format changed.
