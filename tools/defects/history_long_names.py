"""History is on, and the nodes have --memory 256MiB. Hashes with names of 4,000 bytes are each written
forty times, 500 fields at a time. Each line has 2 MB, which fits in a reply. The feed must get past
them, a key's history must be readable, and no node may take twice its memory (docs/learn/history.md).
Pages were bounded by the size of their records, which name a key once, while a line names it once for
each field (core/coordinator/src/tasks/history.rs). The control's names are short."""

from backups import read_feed
from rig import CONTROL, Cluster, brief, failed, judge, require

NAME, WRITES, MEMORY_MIB = "k" * (10 if CONTROL else 4000), 40, 256


def peak_mib(cluster):
    texts = [open(f"/proc/{it.pid}/status").read() for it in cluster.processes.values()]
    return max(int(text.split("VmHWM:")[1].split()[0]) >> 10 for text in texts)


def read_history(client, key):
    count, before = 0, ()
    while not failed(reply := client("HISTORY", "KEY", key, "COUNT", 200, *before)):
        count, before = count + len(reply[1]), ("BEFORE", reply[0])
        if not reply[0]:
            return count
    return reply


def check():
    with Cluster(memory_mib=MEMORY_MIB) as cluster:
        client, keys = cluster.client(timeout=20), [tag + NAME for tag in cluster.tags[:3]]
        client.insist("HISTORY", "ENABLE", 86400)
        cluster.settle()
        start = client.insist("CHANGES", "NOW")[0]
        for value in range(WRITES):
            for key in keys:
                client.insist("HSET", key, *[it for n in range(500) for it in (n, value)])
        lines, _ = read_feed(client, "AFTER", start)
        in_feed = lines if failed(lines) else len(lines)
        of_key, peak = read_history(client, keys[0]), peak_mib(cluster)
        require(
            not failed(in_feed) and in_feed >= 3 * WRITES and not failed(of_key) and of_key >= WRITES,
            f"the feed gave {brief(in_feed)}, and a key's history {brief(of_key)}",
        )
        require(peak < 2 * MEMORY_MIB, f"a node of {MEMORY_MIB} MiB took {peak} MiB")


judge(check)
