"""A block holds one script, which reads two scores on two shards and publishes them. Other clients add to the scores.
Each block must publish one message, which is the one that its script returns. Instead many publish two: one from
a try that was thrown away, and then the true one. There is no fault. In the control nobody adds. f4bd482c passes.

P168: "A block or script publishes only after it commits; a failure or resend publishes nothing."

Cause: d5d086a1 turns the last request into a Read (CheckedRead::replace in ReadModifyWrite::conclude), and `ask` then
attaches the messages to that. The publisher sends them when the read is answered, before CheckedRead::check has found
it outdated or failed."""

import threading

from rig import CONTROL, Cluster, SetUpFailed, failed, judge, require

ANNOUNCE = """
local text = ARGV[1] .. ' ' .. redis.call('GET', KEYS[1]) .. ':' .. redis.call('GET', KEYS[2])
redis.call('PUBLISH', 'scores', text)
return text
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        keys, done = [tag + "score" for tag in cluster.tags[:2]], threading.Event()
        client, listener = cluster.client(), cluster.client(1, timeout=1)
        client.insist("MSET", keys[0], 0, keys[1], 0)
        listener("SUBSCRIBE", "scores")

        def score():
            scorer = cluster.client(2)
            while not CONTROL and not done.is_set():
                scorer("INCR", keys[0])

        threading.Thread(target=score, daemon=True).start()
        replies = [client.block([("EVAL", ANNOUNCE, 2, *keys, number)]) for number in range(200)]
        done.set()
        if any(map(failed, replies)):
            raise SetUpFailed("a block failed")
        heard = []
        while not failed(message := listener.receive()):
            heard.append(message[2])
        require(sorted(heard) == sorted(it[0] for it in replies), f"200 blocks published {len(heard)} messages")


judge(check)
