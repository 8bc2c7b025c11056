# Refusing the losers of a race

**Conclusion.** While a transaction waits, its coordinator tries its guards with a read, and refuses it as soon as one is false. The budget for checks that is described below has been replaced.
A transaction that queues for admission is now checked only after another guard on the same key has been found false.

**The problem.** When 200 clients raced for one key and only one could pass its guard, the last refusal took 20 ms. If they also wrote two other shared keys, it took 158 ms, and up to 1,130.
Each loser queued for the shared keys, took them for two rounds of consensus, and only then learned that its guard had been false all along.

Two changes keep a doomed transaction from waiting.

- **A shard fails a request at once if a guard is false whatever the present holders do.** It does not wait for the request's other keys.
- **While a transaction waits anywhere, its coordinator tries its guards with a read** ([`guard_check.rs`](../../core/coordinator/src/guard_check.rs)). If one is false, the transaction is refused, and is ordered at the moment of that read.

Trying the guards before every transaction was argued and not built, because it would add a round trip to the main job in order to help a rare case.

**A wrong guess.** The first checks were ordinary reads, which wait for intents and look up their transaction records. On a hot counter, that made thousands of lookups a second and took goodput from the transactions that could commit.
A check now gives up when it meets an intent, and each coordinator has a budget for checks that prove nothing.

On three cores of a busy machine, in single runs, the last refusal in the race with two shared keys came after 36 ms, against 420 before. This command shows it as the maximum latency:

    scripts/bench mix --hot-share 100 --race-share 100 --racers 200 --burst 200 --rate 400 --reads 0 --threads 1 \
        --width 1 --hot-keys 2 --hot-fields 0 --touches 2 --steps set --duration 10
