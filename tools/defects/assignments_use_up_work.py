"""A script fills three fields of each of 3,000 records with one statement. The limit is "about 50,000 turns of a loop"
(docs/reference/scripts.md, N6), and the last release serves it. Now it is out of work, which under an ID is final. The
control makes the same assignments with three statements.

Cause: core/lua/src/assignments.rs sends every statement with two indexed targets through `__reversed`, even if their
names differ. With three values that makes two tables and a loop, and costs 24 times the work; a swap costs 3 times."""

from rig import CONTROL, Cluster, judge, require

FILL = "order.id = i order.price = 5 order.left = 1" if CONTROL else "order.id, order.price, order.left = i, 5, 1"
SCRIPT = f"local orders = {{}} for i = 1, 3000 do local order = {{}} {FILL} orders[i] = order end return #orders"


def check():
    with Cluster(size=1, shards=2) as cluster:
        reply = cluster.client()("EVAL", SCRIPT, 1, "orders")
        require(reply == 3000, f"3,000 turns of a loop got {reply}")


judge(check)
