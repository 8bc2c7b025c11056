"""An auction of docs/learn/economy.md is closed too early by a bug, and undo.py reverses the close, which puts
the item and the bid back in escrow. When the time has come the game closes it again. If the recipe
answers `committed`, the winner must have the item and the seller the coins.
The recipe's ID is `{n}close-at-AMOUNT` (docs/learn/economy.md:242), which has its outcome already, so the
close is answered `committed` and does nothing, however often it is sent. docs/learn/history.md does not say
that a reversed ID stays used. A reversed `grant`, `loot` or `list` is answered in the same way."""

import json

from recipes import commit, enable_history, recipe, undo
from rig import CONTROL, Cluster, judge, require

CLOSE = "close_auction 9 eve sword-1 +3 bob 25"


def check():
    with Cluster(memory_mib=512) as cluster:
        enable_history(cluster)
        commit(cluster, "reward {bob}welcome bob 100", "loot eve sword-1 +3")
        commit(cluster, "open_auction 9 eve sword-1 +3", "bid {bob}bid-1 9 bob 25 eve 0", CLOSE)
        last = cluster.command("history", "key", "auction:{9}", "--json", "--limit", 1)
        said = CONTROL or undo(cluster, json.loads(last.stdout)["id"])
        require(CONTROL or said.endswith(": reversed"), f"undo.py said {said!r}")
        reply, client = recipe(cluster, CLOSE), cluster.client()
        require(
            client.insist("HGET", "inv:{bob}", "sword-1"),
            f"after {said!r} the close gets {reply[0]!r}, but Bob has no sword, and Eve has "
            f"{int(client.insist('GET', 'wallet:{eve}'))} of her 25 coins",
        )


judge(check)
