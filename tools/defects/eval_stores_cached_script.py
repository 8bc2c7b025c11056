"""A user who may only read is the first to send a script, so its node keeps it in memory alone. An admin then sends the same
EVAL through that node. Every node must now run it by its SHA (docs/reference/scripts.md). A node that takes any script in its
memory for a stored one never stores it, and the same follows an EVAL during an outage. In the control the reader sends nothing."""

import hashlib

from rig import CONTROL, judge, require
from secure import SecureCluster

PRICE = "return redis.call('EXISTS', KEYS[1])"


def check() -> None:
    with SecureCluster(memory_mib=512) as cluster:
        admin = cluster.client()
        admin.insist("ACL", "SETUSER", "guest", "on", ">s3cret", "%R~price:*", "+@read")
        if not CONTROL:
            cluster.client(login=("guest", "s3cret")).insist("EVAL_RO", PRICE, 1, "price:ore")
        admin.insist("EVAL", PRICE, 1, "price:ore")
        sha = hashlib.sha1(PRICE.encode()).hexdigest()
        require(cluster.client(1).insist("EVALSHA", sha, 1, "price:ore") == 0, "the script gave another reply")


judge(check)
