# Brindlewick's peak, and 1,000 nodes, on separate machines

## The questions

These were written before any machine was borrowed. One machine of 32 cores commits about 110,000 trades a second, has no real network between its nodes and cannot hold 600 GB, so it can answer none of them.

1. Do 600,000 trades and 3 million reads a second last five minutes, through a loss of power, a slow machine and a numbered drop? How many servers of eight cores does that take, and what is the highest rate within budget?
2. Can 1,000 nodes on 40 machines load 200 GB with default options, and hold 5,000 trades a second through the loss of a machine? What is their limit, and what sets it?
3. How long do `status`, the console, the feed and a backup take at that size?

Nine servers rehearse both plans first, at the same load for each machine. They show how many servers and generators the first question needs, and which limits do not need 40 machines to appear.

The first rehearsal left one question that could not wait for the final build, because its answer might change the server. Does a mesh of 1,000 nodes survive its bulk load and the operator's tools, when 225 nodes already called themselves slow?
That depends on the tunnels between 40 machines and on 600 GB of writes, so 40 machines are borrowed briefly for it.

## A rehearsal on nine servers

This used a build from before the [congestion window](congestion-window.md). **Its files were lost, and these notes are all that remains,** so none of its figures can be checked again.

- Every check was clean, over 29 million IDs.
- 5,000 trades a second on each server were within budget, and 10,000 gave a p99 of 94 ms. 15,000 were the edge: one run of 200 s stuck at 73% of that.
- Nodes shed load when they were 40 to 70% busy, while their hosts were stealing CPU.
- Slow loads jumped with the default 2 GiB of memory.
- At 600,000 a second, the hot keys of `peak` itself would need 50 to 150 holders at once.
- 225 small nodes held 4,500 trades a second, but the bulk load made them call themselves slow.

## A first try of 1,000 nodes

The cluster fell within ten seconds of its bulk load, in a storm of pings and dials. The next question is whether patience with late peers ends that. The storm needs 25 nodes behind one overloaded tunnel and 975 that go on sending to them, so it is asked of 40 machines again.

With patience the cluster loaded and served, but past its limit four machines fell and stayed down. Do rarer pings let such machines get up again? Forty machines answer that in a few minutes, with little data.
