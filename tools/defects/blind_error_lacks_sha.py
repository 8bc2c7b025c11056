"""A script across shards adds to a counter and ignores the reply, while a writer keeps turning that counter into a word and
back. Each error must name the script and the line, as in Redis. Many did not. In the control the key stays a word.

Cause: after a failed commit the script ran again to find the call at fault, but only once. If the key was a number by then,
and a word again at the second commit, the client got that commit's bare error."""

import threading

from rig import CONTROL, Cluster, failed, judge, require, transient

SCRIPT = "redis.call('INCR', KEYS[1]) redis.call('INCR', KEYS[2])"


def check() -> None:
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        counter, other = (f"{tag}count" for tag in cluster.tags[:2])
        caller, writer, ended = cluster.client(), cluster.client(1), threading.Event()
        writer.insist("SET", counter, "word")

        def flip() -> None:
            while not CONTROL and not ended.is_set():
                writer("SET", counter, 0)
                writer("SET", counter, "word")

        flipping = threading.Thread(target=flip, daemon=True)
        replies = [caller("EVAL", SCRIPT, 2, counter, other)]
        flipping.start()
        replies += [caller("EVAL", SCRIPT, 2, counter, other) for _ in range(300)]
        ended.set()
        flipping.join()
        errors = [it for it in replies if failed(it) and not transient(it)]
        bare = [it for it in errors if "on @user_script:1." not in it]
        require(errors and not bare, f"{len(bare)} of {len(errors)} errors were like {bare[:1]}")


judge(check)
