# A transaction's own retries made its keys hot

This is open, and has no test. It costs rounds, and no answer is wrong.

**How it showed.** The second round of the fault scenario `dead-coordinator` failed in about half of its runs, because its readers met no intent. The first transaction of each of the victim's workers had prepared on one shard of eight.

**The cause** is inferred from those counts and the code. Balancing had moved most leaders since the first round. The warm-up payment was retried for each stale route, and four attempts in 125 ms make a key hot. Hot keys are locked in order, and the victim never heard the first reply.

**What changed.** Reading the keys before that payment freshened the routes, but the round failed again when a leader moved just as the victim was made deaf. So each round has a cluster of its own, with the same limits and no such read. Only the simulator now kills a coordinator after leaders have moved. Counting only first attempts towards a key's heat would mend the product, and has not been tried.
