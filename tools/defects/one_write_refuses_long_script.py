"""A script does about half of the work that it may, and follows a chain of 13 keys on several shards. One other client points
the chain's head elsewhere twice a second. Nothing else runs, and nothing fails. The script must be answered, or at worst get
OVERLOADED. Instead it got "ERR script waited for too many replies ... the limit is ... 20 in a script that does much work",
every time, although it makes 13 calls. Callers take ERR for a fault of the script, and do not send it again.

What must hold: "A request within the stated limits is served" (N6), and "load alone gets only OVERLOADED" (P36).

Cause: each run of a long script adds about 60 ms to `Scripts::paced`, which only a new try clears, and `ask_for_time`
(core/redis/src/commands/scripts/in_session.rs) and `Scripts::tell` (plan/scripts.rs) turned that sum into an ERR. A read that
finds a changed value throws the script back to its first call within the same try, so the runs that contention has wasted
count as the script's own dependent commands.

In the control the other client writes another key."""

import threading

from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require

WALK = """for _ = 1, 25000 do end
local key = 'head'
for _ = 1, ARGV[1] do key = redis.call('GET', key) end
return key"""
CALLS, CHAINS, TRIES = 13, 100, 5


def check():
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        client, done = cluster.client(), threading.Event()
        for chain in range(CHAINS):
            links = [(f"{chain}:{n}", f"{chain}:{n + 1}") for n in range(CALLS)]
            client.insist("MSET", *[word for link in links for word in link])
        client.insist("SET", "head", "0:0")
        if failed(alone := client("EVAL", WALK, 0, CALLS)):
            raise SetUpFailed(f"the script is refused even alone: {alone}")

        def write():
            writer = cluster.client(1)
            for chain in range(1, CHAINS):
                writer("SET", "other" if CONTROL else "head", f"{chain}:0")
                if done.wait(0.5):
                    return

        thread = threading.Thread(target=write)
        thread.start()
        replies = [client("EVAL", WALK, 0, CALLS) for _ in range(TRIES)]
        done.set()
        thread.join()
        errors = [reply for reply in replies if failed(reply) and reply.code == "ERR"]
        require(not errors, f"{len(errors)} of {TRIES} scripts of {CALLS} calls got {errors[:1]}")


judge(check)
