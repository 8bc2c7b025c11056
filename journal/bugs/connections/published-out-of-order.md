# Pipelined transactions published out of order

The messages of one connection's scripts came in the order in which their shards answered.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/published_out_of_order.py`, 50 pipelined `TXN`s publish the numbers 0 to 49, and the subscriber gets them shuffled.

**The cause.** A script is found to publish only once it has run, and by then it overlaps with the commands around it.

**The fix.** A command that is about to commit with messages [waits](../../../core/redis/src/session/pipeline/message_order.rs) until every earlier command with scripts has been answered.

**The test.** The script, and `core/redis/tests/message_order.rs`.

**Wrong guesses.** Holding only the messages back would keep the overlap, but a command could then commit and run out of time before it had published.

**The cost.** A connection's scripts that publish commit one at a time, as its blocks that publish do. `CLIENT UNORDERED ON` lets them overlap. No format changed.
