# A link that lost only large packets was never relayed around

Two nodes whose link carried small packets but not large ones refused all work for each other's shards, although a third node reached both.

**How it showed.** The link between two of three nodes lost packets of more than 1,500 bytes, as it does when one switch lacks jumbo frames. After one write of 2 KB, even small requests failed for good. `tools/defects/large_packets.py` shows it.

**The cause.** Pings are small and have a connection of their own, so a pong ended every search for a relay. The connection for data was stuck behind the 2 KB. It was closed after 1.75 s, which told the link monitor nothing, and Raft sent the same entry on the next one.

**The fix.** The server tells the monitor of a connection that has had no answer for 1.25 s. If small pings are answered all the same, the monitor sends one that is padded to 9 KiB, and its pong is padded too.
From then on, only a padded pong ends the search, proves a relay or shows that the link has mended. A relay also forwards no ping over a link that it knows to be broken, so a path that includes such a link is given up.

**The tests.** `a_link_that_stalls_is_reported_before_it_is_given_up`, `a_link_that_loses_only_large_packets_is_relayed_around_until_it_mends` and `a_relay_that_loses_large_packets_is_passed_over_or_replaced`.
The simulator's network can now lose large messages. It reports the stall at once, and does not hold up the messages behind them as TCP would.

**Wrong guesses.** Padding every ping would have fed [the storm of pings](ping-storm.md). Even a report after 0.75 s did so, since TCP stalls for that long on a network that is merely full.
Returning to the direct link after a while, with no test, would have brought the outage back each time.

**The cost.** The format between nodes changed. Such a link is out of use for about two seconds before it is relayed around, and is then sent a padded ping every two seconds.

**What is left.** Padded pings are rationed, so a node that has more than about 16 such links at once, or that has just used up its ration on a congested network, needs over 5 seconds.
Among 400 link monitors, 16 such links were relayed around within 2 seconds, 20 within a minute and 24 within two. `two_dozen_links_that_lose_large_packets_are_all_relayed_around_within_five_seconds` is the expected failure.
A relay round a link that is wholly cut is chosen by small pings. If that relay loses large packets, it is replaced only once that shows, which takes another few seconds for each such relay. That has no test. The simulator reports a stall at once, and nine nodes with one good relay served within 5 seconds there.

**Since [the grid](../../decisions/grid.md)** there are no pings and no ration. A link that stalls is dead, and must carry 9 KiB before it is trusted again, which ends what was left. The test is `two_dozen_links_that_lose_large_packets_are_all_gone_round`, and the simulator's connections now stall as TCP's do.
