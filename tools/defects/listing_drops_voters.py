"""Of nine nodes, three are decommissioned, and every shard then takes a key. Three holders of the shard map are put back
to disks from before that, and trusted. That must fence nobody, since most shards are on the nodes that are down. One of
the three dies, the other nodes return, and `recover` is run. It once imposed the older map on them, which deleted the replicas
that had moved (journal/bugs/recovery/listing-drops-voters.md). Their keys must be served after the recovery.
The control leaves out the decommissions."""

import shutil
import signal
import time

from rig import CONTROL, Cluster, at_once, brief, eventually, judge, require

SIZE = 9


def check():
    with Cluster(size=SIZE, shards=18, memory_mib=256) as cluster:
        cluster.settle()
        holders = {tag: set(cluster.locate(tag)[2]) for tag in cluster.tags}
        of_map = [int(name.split(":")[1]) - cluster.port for name in cluster.status()["map"]["replicas"]]
        others = set(range(SIZE)) - set(of_map)
        kept, dying, third, via, last = of_map
        old = (kept, dying, third)
        leavers = set() if CONTROL else next(nodes for nodes in holders.values() if nodes <= others)
        cluster.stop(*cluster.processes, how=signal.SIGTERM)
        for node in old:
            shutil.copytree(cluster.dir(node), cluster.root / f"copy{node}")
        cluster.start(*range(SIZE))
        cluster.settle()
        for node in leavers:
            done = cluster.command("decommission", cluster.address(node), via=via)
            require(done.returncode == 0, f"decommission says {done.stdout.strip()[-200:]!r}")
        # A shard that two of the old disks hold goes on from them, and may lose its key.
        tags = [tag for tag, nodes in holders.items() if len(nodes & set(old)) < 2]
        # One that has moved to those three nodes alone loses it for certain.
        tags = [tag for tag in tags if set(cluster.locate(tag, via)[2]) != set(old)]
        for tag in tags:
            cluster.client(via).insist("SET", tag + "key", 1)
        time.sleep(1)

        cluster.stop(*cluster.processes, how=signal.SIGTERM)
        for node in old:
            shutil.rmtree(cluster.dir(node))
            shutil.copytree(cluster.root / f"copy{node}", cluster.dir(node))
        cluster.start(*old)
        time.sleep(3)
        for node in old:
            said = cluster.command("trust-disk", via=node).stdout
            require("STILL WAIT" in said and "fenced" not in said, f"trust-disk says {said.strip()[:200]!r}")
        time.sleep(3)
        cluster.stop(dying)
        cluster.start(via, last, *others - leavers)
        time.sleep(5)
        done = cluster.command("recover", "--lost", cluster.address(dying), "--accept-data-loss", via=kept)
        require(done.returncode == 0, f"recover says {done.stdout.strip()[-200:]!r}")

        def complaint():
            replies = at_once(lambda tag: cluster.client(kept)("GET", tag + "key"), tags)
            require(None not in replies, f"{replies.count(None)} of {len(tags)} keys that sound disks had are gone")
            errors = [brief(reply) for reply in replies if reply != b"1"]
            return errors and f"{len(errors)} of {len(tags)} shards answer {errors[0]}"

        eventually(20, complaint, "after the recovery")


judge(check)
