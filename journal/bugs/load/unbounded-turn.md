# A flood of messages made one turn too long

A turn took every message that had arrived, so links that cleared after congestion could make a reply miss the 3 seconds.

**How it showed.** In [simulator seed 7031836](../simulator/first-seeds.md#resends-piled-up-behind-a-congested-link), 6,800 messages made one turn of 0.48 s on slow cores. On real ones that takes about 60,000, which four links can deliver in one read each. It was never seen on real nodes.

**The cause.** No reply leaves until its turn ends, and only 400 ms are left for that after a request's last deadline. Nothing bounded the messages from peers or from other workers.

**The fix.** A worker takes 4,096 messages for shards in a turn. The rest wait in order for later turns, in a backlog of at most 16 MiB, beyond which they are dropped and sent again.
The protocol already bears any delay or loss. Raft's messages, pings between nodes and the replies to a worker's own requests never wait, so a backlog causes no election. Those are bounded by what their senders have in flight.

**The test** is `a_flood_of_messages_is_spread_over_turns_and_delays_no_answer`.

**Wrong guesses.** Reading less from each link would not do, since most messages reach their worker as mail from another.

**The cost.** A worker may hold 16 MiB more while it works off a flood, and a larger flood is partly sent again. No format changed.
