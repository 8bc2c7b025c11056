"""A node of 256 MiB allows about 15,000 clients. Each of 8,000 sends one pipeline of 100 GETs, and then idles. Another
client's GET must take about as long as it did beside 800. In the control each sends one GET.

If idle connections keep their buffers, the clients stay over their budget, and every turn sorts all connections."""

import time

from growing import allow_files, median_ms
from rig import CONTROL, Cluster, judge, require

READS = [("GET", f"item:{n}") for n in range(1 if CONTROL else 100)]


def check():
    allow_files(8100)
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:
        bystander, pool, times = cluster.client(), [], []
        for size in 800, 8000:
            while len(pool) < size:
                pool.append(cluster.client())
                pool[-1].pipeline(READS)
            time.sleep(5)
            times.append(median_ms(bystander, "GET", "wallet", tries=200))
        few, many = times
        require(many < 5 * few + 0.3, f"a GET took {few:.2f} ms beside 800 idle connections, and {many:.2f} ms beside 8,000")


judge(check)
