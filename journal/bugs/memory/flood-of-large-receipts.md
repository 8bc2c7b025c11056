# A flood of large receipts passes the bound

This bug is open: a flood of transactions with large replies can take a small node past `--memory` while its caches are full.

**Who found it.** A test of the fix for [copies beside full caches](copies-beside-full-caches.md).

**How it showed.** In `tools/defects/flood_of_large_receipts.py`, four connections each send 16,000 `TXN`s with different IDs, each of which reads 60 KB. A node of 256 MiB reached 270 to 279 MiB, and `f4bd482c` reached 279.

**The cause** is known only in part. In a smaller trial the node grew by 100 MiB whether the clients paused before reading or not. Without the pause it held under 2 MiB of replies at its peak, so the clients' buffers are not the cause.
It had 13,000 requests in flight, and the caches' allowance was at its least. With a value of one byte it grew by 45 MiB. A coordinator weighs each as a small request, though each that runs copies 60 KB into a receipt, a log entry and an answer.

**No fix has been tried.** The room for small requests counts on the caches to give way, and they have less to give than that room.

**The test** is the script, which is expected to fail.
