"""The recipes of docs/learn/market.md."""

import pytest

from rig import Cluster
from terminal import DOCS, Terminal

GUIDE = (DOCS / "learn/market.md").read_text()


@pytest.fixture
def market(tmp_path):
    """A cluster, and a terminal in which the whole guide has been followed, so that its recipes are defined."""
    with Cluster(nodes=1) as cluster, Terminal(tmp_path) as terminal:
        terminal.follow(GUIDE.replace("6379", str(cluster.ports[0])))
        terminal.run(f"""db() {{
            while reply=$(redis-cli -p {cluster.ports[0]} "$@")
                [[ $reply =~ ^.error..(UNAVAILABLE|OVERLOADED|UNKNOWN) ]]; do :; done
            echo "$reply"
        }}""")
        yield cluster.redis, terminal


def test_the_guide_shows_what_happens(own_cluster, tmp_path):
    with Terminal(tmp_path) as terminal:
        terminal.follow(GUIDE.replace("6379", str(own_cluster.ports[0])))


def test_the_guide_has_the_scripts_that_the_workload_races():
    scripts = list((DOCS.parent / "tools/workload/src/economy/market").glob("*.lua"))
    assert len(scripts) == 5
    for script in scripts:
        assert script.read_text() in GUIDE.replace("\n> ", "\n"), script.name


def test_no_recipe_rounds_an_amount_or_overwrites_a_lot(market):
    redis, terminal = market
    huge = 10**16 + 1
    terminal.run(f"db TXN rich HSET goods:{{m}} eve {huge + 1} HSET credit:{{m}} mal {huge} HSET lots:{{m}} ann:9 5")
    assert "aborted" in terminal.run(f"auction open-2 eve {huge} 600")
    assert "(integer) 1" in terminal.run("auction open-3 eve 1 600")
    assert "aborted" in terminal.run(f'db TXN bid-2 EVALSHA "$BID" 2 {{auction,credit}}:{{m}} 3 mal {huge} 2')
    assert str(huge) in terminal.run("collect collect-2 eve")
    assert "guard" in terminal.run("list 9 ann 1 1") and redis.hget("lots:{m}", "ann:9") == "5"
