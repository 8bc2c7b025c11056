"""As long_hostage.py, but every other command is an MSET of two scattered keys, so that each batch has keys that
must be written together and keys that need not. Each key of an INCR on a shard that kept its majority must be
readable a few seconds after the fault. Once the nodes are back, those keys must be as they were read, every
acknowledged write must be there, no refused one, and no MSET may be half applied. It is a race, tried three times."""

import random

from hostages import lose_pair_under
from rig import CONTROL, Cluster, at_once, failed, judge, require

PAIRS = 1 if CONTROL else 1000


def attempt():
    with Cluster(size=5, shards=10, memory_mib=512) as cluster:
        answered = []

        def key():
            return f"{random.choice(cluster.tags)}{random.getrandbits(60)}"

        def send(client):
            commands = [it for _ in range(PAIRS) for it in (("INCR", key()), ("MSET", key(), 1, key(), 1))]
            answered.extend(zip(commands, client.pipeline(commands)))

        pair, lost = lose_pair_under(cluster, send)
        keys = [it[1] for it, reply in answered if it[0] == "INCR" and failed(reply) and reply.code == "UNKNOWN"]
        keys = [key for key in keys if not key.startswith(lost)]
        sample = random.sample(keys, min(len(keys), 300))
        seen = dict(zip(sample, at_once(lambda key: cluster.client()("GET", key), sample))) if sample else {}
        held = sum(map(failed, seen.values()))
        require(not held, f"{held} keys on healthy shards cannot be read, though each was written alone")

        cluster.start(*pair)
        cluster.settle()
        client, keys, values = cluster.client(), [key for it, _ in answered for key in it[1::2]], {}
        for first in range(0, len(keys), 2000):
            values.update(zip(keys[first : first + 2000], client.insist("MGET", *keys[first : first + 2000])))
        require(all(values[key] == value for key, value in seen.items()), "a key changed after it was read")
        for command, reply in answered:
            written = {values[key] is not None for key in command[1::2]}
            allowed = [{True}] if not failed(reply) else [{True}, {False}] if reply.code == "UNKNOWN" else [{False}]
            require(written in allowed, f"{command} got {reply}, and its keys were written: {written}")


judge(lambda: [attempt() for _ in range(3)])
