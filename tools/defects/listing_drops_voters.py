"""Of nine nodes, three are decommissioned, and every shard then takes a key. Three holders of the shard map are put back
to disks from before that, and trusted. One of them dies, and the other nodes return with a map that no planner is left
to merge. `recover` imposes the older map on them, even for a listing. That deleted the replicas which had moved, though
their shards had lost nothing (journal/bugs/recovery/listing-drops-voters.md). Their keys must be served after the recovery.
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
            cluster.command("trust-disk", via=node)
        eventually(20, lambda: not cluster.status(kept).get("map", {}).get("leader") and "no planner", "after the trust")
        time.sleep(3)
        cluster.stop(dying)
        cluster.start(via, last, *others - leavers)
        time.sleep(5)
        lost = ",".join(map(cluster.address, [dying, *leavers]))
        done = cluster.command("recover", "--lost", lost, "--accept-data-loss", via=kept)
        require(done.returncode == 0, f"recover says {done.stdout.strip()[-200:]!r}")

        def complaint():
            replies = at_once(lambda tag: cluster.client(kept)("GET", tag + "key"), tags)
            require(None not in replies, f"{replies.count(None)} of {len(tags)} keys that sound disks had are gone")
            errors = [brief(reply) for reply in replies if reply != b"1"]
            return errors and f"{len(errors)} of {len(tags)} shards answer {errors[0]}"

        eventually(20, complaint, "after the recovery")


judge(check)
