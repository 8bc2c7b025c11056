"""Six nodes run as containers with addresses of their own, three on each of two machines. One machine has a planned reboot, and
comes back with a clock that is a day fast. Its containers start some seconds apart. No key with an hour to live may go.

N8, docs/internals/time.md: "Only two machines run, and their clocks differ. Neither is believed."

Cause: after a reboot, a node's view is held back for half a second if any member is silent (`held_view` in
core/node/src/supervisor.rs). It answers for the time meanwhile, but with a plain `Tell`, since only `WallClocks::set_view` sets
`names_kernel`. Its neighbour on the machine had not heard its kernel in this run, so `Machines::share_clock` took it for another
machine, and the fast clock had two votes of three. The control restarts the containers in the same way without a reboot."""

import signal
import time

from rebooted_host_outvotes import DAY, HOUR, Containers
from rig import CONTROL, judge, require, unshare


def check():
    unshare("--mount", "mount")
    with Containers(size=6, shards=9, memory_mib=256) as cluster:
        right, keys = cluster.client(4), [f"{tag}session{n}" for tag in cluster.tags for n in range(10)]
        for key in keys:
            right.insist("SET", key, 1, "EX", HOUR)
        time.sleep(2)
        if CONTROL:
            cluster.stop(0, 1, 2, how=signal.SIGTERM)
        else:
            cluster.switch_off(0, 1, 2, how=signal.SIGUSR1)
            (cluster.root / "boot0").unlink()
        cluster.set_clock(DAY)
        for node in range(3):
            cluster.start(node)
            time.sleep(8)
        cluster.set_clock(0)
        time.sleep(2)
        gone = len(keys) - right.insist("EXISTS", *keys)
        require(not gone, f"one fast clock has deleted {gone} of {len(keys)} keys that had an hour to live")


if __name__ == "__main__":
    judge(check)
