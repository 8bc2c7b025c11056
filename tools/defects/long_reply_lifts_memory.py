"""One script reads a list of 50,000 items, and then passes one string of 1 MB to RPUSH 250 times. A second returns it
250 times. The node of 256 MiB must refuse them within --memory (P41). Instead it grows to 1 GB. The control's list has
500 items.

Cause: the limit on work was also the only bound on buffers outside the interpreter (a call's arguments, the reply, the
output of cjson and cmsgpack), at 16 bytes a unit in core/lua/src/meter.rs. Extra work for a long reply made that 330 MB."""

from rig import CONTROL, Cluster, judge, require

BEGIN = """local items, text, copies = redis.call('LRANGE', KEYS[1], 0, -1), string.rep('x', 1e6), {}
for i = 1, 250 do copies[i] = text end """
ENDS = ["return redis.call('RPUSH', KEYS[2], unpack(copies))", "return copies"]


def check():
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:
        client = cluster.client(timeout=30)
        for _ in range(10):
            client.insist("RPUSH", "{a}list", *range(50 if CONTROL else 5000))
        for end in ENDS:
            reply = client("EVAL", BEGIN + end, 2, "{a}list", "{a}out")
            with open(f"/proc/{cluster.processes[0].pid}/status") as status:
                peak = next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))
            require(peak <= 256, f"one EVAL took a node of 256 MiB to {peak} MiB, and got {reply!s:.40}")


judge(check)
