"""Eve claims a reward 600 times, and the operator gives those lines to undo.py. It reads about 2 x 600 x 600 lines of history,
and four times as many for twice the claims. The script compares its CPU time with that for 600 claims by different players, on keys
of their own. The control has different players both times.

What must hold (docs/learn/history.md, "Undoing an exploit"): the script is usable on an exploit that one player has repeated.

Cause: `check_present` in clients/python/examples/undo.py pages through the histories from their newest lines for every original,
past all the later claims and all the reversals so far. It asks PEEK, which would answer at once, only afterwards."""

import os

from recipes import enable_history, undo_from
from rig import BINARY, CONTROL, Cluster, judge, require

CLAIMS = 600


def time_to_undo(cluster, name, keys):
    cluster.client().pipeline([("TXN", f"{name}-{it}", "ADD", keys(it)[0], -1, "ADD", keys(it)[1], 1) for it in range(CLAIMS)])
    began = os.times().children_user
    said = undo_from(cluster, f"{BINARY} changes --host {cluster.address(0)} | grep {name}-")
    require(said.endswith(": reversed"), said)
    return os.times().children_user - began


def check():
    with Cluster(1, 2, 512) as cluster:
        enable_history(cluster)
        many = time_to_undo(cluster, "many", lambda it: (f"wallet:a{it}", f"wallet:b{it}"))
        one = time_to_undo(cluster, "one", lambda it: (f"wallet:c{it}", f"wallet:d{it}") if CONTROL else ("mint", "wallet:{eve}"))
        require(one < 5 * many, f"{CLAIMS} claims by one player took {one:.1f} s of CPU to undo, and those of as many players {many:.1f} s")


judge(check)
