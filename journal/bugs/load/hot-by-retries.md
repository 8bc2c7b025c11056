# A transaction's own retries made its keys hot

After many leaders had moved, one transaction's retries made its keys count as hot, and its node then locked them one shard at a time for 3 seconds. No answer was wrong.

**How it showed.** The second round of the fault scenario `dead-coordinator` failed in about half of its runs, because its readers met no intent. The first transaction of each of the victim's workers had prepared on one shard of eight.

**The cause.** Balancing had moved most leaders since the first round. The warm-up payment was retried for each stale route, and four attempts in 125 ms make a key hot. Hot keys are locked in order, and the victim never heard the first reply.

**The fix.** A retry counts towards a key's heat only if the key is hot already. Ignoring every retry was argued and not built: a key that most transactions reach only at their second attempt would cool while it was busiest.

**The test** is `the_retries_of_one_transaction_make_none_of_its_keys_hot`, in which a busy anchor causes the retries.

**What did not help.** Reading the keys before that payment freshened the routes, but the round failed again when a leader moved just as the victim was made deaf. So each round of `dead-coordinator` was given a cluster of its own, with the same limits. Its earlier form has not been run with this fix. The simulator kills a coordinator after leaders have moved.
