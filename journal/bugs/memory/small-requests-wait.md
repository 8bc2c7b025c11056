# Small requests that waited for lost shards took a node beyond its memory

Each worker could keep 16,384 small requests waiting however little memory it had, and that number now follows its memory.

**How it showed.** In `tools/defects/small_requests_wait.py`, a node with two workers has lost its peers, and is sent 160,000 writes of just under 4 KiB. It reached 275 MiB with `--memory 256MiB`. Each worker took about 130 MiB.

**The cause.** A request of under 4 KiB is bounded only by the number of its like. With its call, it takes up to twice that.

**The fix.** A worker may have one request waiting for each 8 KiB of its share of the caches, which give way to them, and at least 2,048. The widest window for one shard shrinks in proportion.

**The test.** `a_worker_with_little_memory_keeps_fewer_requests`.

**Wrong guesses.** Counting small requests by their bytes would not be enough, since the smallest take over 3 KiB each.

**The cost.** None with up to six workers for each 2 GiB. With less, a burst gets `OVERLOADED` sooner: at 2 GiB and 16 workers, each has 6,144 requests and a window of at most 1,536. The effect on speed has not been measured.
