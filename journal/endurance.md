# Half an hour, a lost node, and twice the threads

All on one virtual machine whose disk and other cores were busy with unrelated work (load 40 to 170).
Even at half its capacity the cluster's read p99 there was 5 to 12 ms, so no rate was reliably within
budget. "70% of the best" is therefore taken as 70% of the 2,250 a core that was aimed at; about 3,500 a core can be sustained.

## Half an hour

    SERVER_CPUS=0-5 CLIENT_CPUS=6 THREADS=2 WATCH=60 NODE_FLAGS="--memory 1GiB" \
      scripts/bench peak --rate 9500 --duration 1800 --warmup 10

@@END@@

## Losing a node

    SERVER_CPUS=0-8 THREADS=3 OUTAGE="5 12" scripts/bench peak --rate 14000 --duration 32

The loss was never the trouble. In every run commits resumed after 0.7 to 0.8 s, no request failed, and within
3 s the p99s were back where they had been. A new leader's cold cache did not show. **The return was the trouble.**

| worst second's p99, ms (transactions / reads) | as it catches up | as it takes its leads back |
|---|---|---|
| at first: 9 cores, 12,000/s | 172 / 160 | 34 / 45 |
| leads return in turn, over 4 s: 11,000/s | 78 / 73 | 65 / 72 |
| and old caches are freed off the worker: 14,000/s | 204 / 193 | 51 / 57 |
| the same on 4 cores and tmpfs, 7,000/s, three runs | 80 / 98, 144 / 180, 207 / 212 | 40 / 40, 59 / 60, 27 / 29 |
| **and catching up is paced,** three runs | 23 / 11, 31 / 18, 46 / 36 | 31 / 33, 28 / 30, 27 / 28 |
@@OUT@@
A fourth paced run was spoilt by a compiler on its cores, and reached 1.5 s.

- **Pacing is what helped.** Eighteen leaders each sent twelve seconds' entries at once, ahead of requests on the same links.
  Now a follower gets three times what its group commits, and all that it can take if the group is waiting for it.
  The price is that a node which was away for ten seconds needs up to five to be a full replica again.
- **Returning leads in turn showed no gain** that stands out from the noise, and nor did freeing caches elsewhere. Both stay on
  argument: six cold caches should not start together, and a worker should not stop to free hundreds of thousands of fields.
- **The return still breaks the read budget** for about ten seconds, at 10 to 30 ms, much as the first seconds of any run do.
  The returned node has nothing cached at all. Warming a cache before the hand-over is the next thing to try.

## Twice the threads

@@SCALE@@

A first try offered 40,000 `peak` transactions a second to both, and got 11,600 and 21,100. That ratio of 1.8 is not
to be trusted: overloaded nodes served 14 and 8 reads a commit, not 5.
