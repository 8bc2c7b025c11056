"""A user who may only read prices sends one block of 2,700 EVALSHA_RO. Each adds an argument of 1,000 digits to itself
7,200 times, which takes a few milliseconds and is served when it is sent alone. The block may be served or refused, but no
node may end or freeze: "A request that crashes a node, stops a shard" is a vulnerability (SECURITY.md), and all the scripts
of one request take "2 to 5 ms" (docs/reference/scripts.md). That runs at the leader. Then 9,999 shorter ones with
no key, which run in the session, must not hold their node for 3 s. The control's argument has one digit.

Cause: a request's scripts share their work, but not their CPU time. `meter::start` (core/lua/src/meter.rs) gives each run a new
`began` and `time_allowed`, and `Stepper::start` a new exposure. Operators cost no work, so thousands of runs fit in one turn."""

import time

from rig import CONTROL, SetUpFailed, brief, failed, judge, require
from secure import SecureCluster

SCRIPT = "local s, x = ARGV[1] for i=1,8 do " + ("x=s" + "+s" * 99 + " ") * 9 + "end"
DIGITS = "1" * (1 if CONTROL else 1000)
# For the session, which takes more calls: shorter runs, with the digits in the source.
SHORTER = f"local s, x = '{DIGITS}' for i=1,6 do " + ("x=s" + "+s" * 99 + " ") * 4 + "end"


def attempt(keys):
    with SecureCluster() as cluster:
        admin = cluster.client()
        admin.insist("ACL", "SETUSER", "guest", "on", ">s3cret", "%R~price:*", "+@read")
        call = ("EVALSHA_RO", admin.insist("SCRIPT", "LOAD", SCRIPT), len(keys), *keys, DIGITS)
        if not keys:
            call = ("EVALSHA_RO", admin.insist("SCRIPT", "LOAD", SHORTER), 0)
        cluster.settle()
        guest = cluster.client((cluster.locate("price:ore")[1] + 1) % cluster.size, timeout=40, login=("guest", "s3cret"))
        if all(failed(alone := guest(*call)) for _ in range(5)):
            raise SetUpFailed(f"one script got {alone}")
        began = time.monotonic()
        reply = guest.block([call] * (2700 if keys else 9999))
        for _ in range(2):
            for node in range(cluster.size):
                cluster.client(node, timeout=60)("PING")
        took = time.monotonic() - began
        time.sleep(2)
        ended = [node for node, process in cluster.processes.items() if process.poll() is not None]
        why = [line[-90:] for node in ended for line in cluster.log(node).splitlines() if "ERROR" in line][:1]
        return (ended or took > 3) and f"with {len(keys)} key it got {brief(reply)}, took {took:.0f} s and ended {len(ended)} of 3 nodes {why}"


def check():
    seen = [complaint for keys in (["price:ore"], []) if (complaint := attempt(keys))]
    require(not seen, "one read-only block: " + "; ".join(seen))


judge(check)
