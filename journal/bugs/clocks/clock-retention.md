# One fast clock retired new outcomes, and refused new IDs for a year

Every use of wall time went by one node's clock, and now goes by a majority of several nodes' clocks.

## How it showed

`tools/defects/clock_retention.py` sends `RETENTION` to a node whose clock is a year fast. The shards that it led deleted outcomes that were seconds old, and refused every new UUIDv7 until that date.
[History](clock-history-period.md), [expiry](clock-expiry.md), [restores](clock-restore-until.md) and [the feed](clock-since-gap.md) each had a bug of the same kind.

## The cause

The cutoff leapt to "the slower of two clocks", the leader's and the asked node's, which can be the same clock. Each use of wall time had a guard of its own, and each guard had a way around it.

## The fix

**Nothing is deleted, refused for good or left out on the word of one node's wall clock.** The rule is in [one place](../../../core/model/src/types/wall_time.rs), and `Clock` gives the rest of the core only its result.

- Twice a second, each node [asks two to four others](../../../core/node/src/wall_clocks.rs) for the time. The round trip bounds each reading, and the monotonic clock carries it forward.
- The agreed time is an interval, from what a majority of those clocks have reached to what a majority have not passed. Where the node's own clock fits the readings, the interval is that one point, so a healthy cluster behaves as before.
- Only [what the clocks have shown](clock-small-leap.md) says what is old. The latest end dates commits and starts lifetimes. So doubt only keeps things longer.
- Of two clocks that differ, neither is believed. At first the one that had kept time was, [which lost keys](clock-lone-memory.md).
- A node with no second clock deletes nothing and refuses commands that need the time, and its leaders wait. That lasts for a round trip after a start, or after its clock has jumped.

The limits on how fast a cutoff may move are kept. They are all that protects a cluster of one node, or one whose time server is wrong.

## What cannot be had

A lone node whose clock jumps a year while it is off sees exactly what it would see had a year passed. It must expire keys in the second case, so it does in the first. The same goes for a majority of clocks.
Two nodes that differ cannot tell which is right. The [guarantees](../../../docs/guarantees.md#assumed) say what is assumed.

## The tests

`a_fast_clock_retires_no_outcome_when_the_period_is_set`, and the tests of the rule itself beside it in the model. The simulator's storms now make one machine's clock wrong by a minute or a year, for which no check makes allowance,
and after every turn it checks that the time which a worker goes by is true.

## Wrong guesses

- **Putting the time in Raft's messages.** A node that wakes from a pause reads old messages from all its peers, and would outvote its own right clock. And the node that takes `SET EX` may hold no replica.
- **Trusting the monotonic clock between readings.** The simulator suspends machines with that clock stopped, after which old readings outvoted a right wall clock. A jump of the node's own clock now ends every reading.
- **Failing the command like any other.** In a block with an ID, the refusal became the ID's final outcome. It is now a plain `UNAVAILABLE`.

## The cost

Each node sends about eight more small messages a second, even when idle, and sorts up to five numbers in each turn. Lifetimes cannot be set or read through a node that has no second clock,
and keys do not expire on it. Where clocks differ by more than a round trip, a key may expire about a tenth of a second late. The formats between nodes and on disk have changed.
