# Brindlewick's peak, and 1,000 nodes, on separate machines

## The questions

These were written before any machine was borrowed. One machine of 32 cores commits about 110,000 trades a second, has no real network between its nodes and cannot hold 600 GB, so it can answer none of them.

1. Do 600,000 trades and 3 million reads a second last five minutes, through a loss of power, a slow machine and a numbered drop? How many servers of eight cores does that take, and what is the highest rate within budget?
2. Can 1,000 nodes on 40 machines load 200 GB with default options, and hold 5,000 trades a second through the loss of a machine? What is their limit, and what sets it?
3. How long do `status`, the console, the feed and a backup take at that size?

Nine servers rehearse both plans first, at the same load for each machine. They show how many servers and generators the first question needs, and which limits do not need 40 machines to appear.

Nine servers left two questions, for which 40 were then borrowed briefly, while there was still time to change the server. Does a mesh of 1,000 nodes survive its load, when that of 225 already had 480 sockets a node? And do the hot wallets of `peak`, whose traffic grows with the cluster, set the limit at 600,000?
