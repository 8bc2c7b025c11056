"""The recipes of docs/learn/market.md."""

from terminal import DOCS, Terminal

GUIDE = (DOCS / "learn/market.md").read_text()


def test_the_guide_shows_what_happens(own_cluster, tmp_path):
    with Terminal(tmp_path) as terminal:
        terminal.follow(GUIDE.replace("6379", str(own_cluster.ports[0])))


def test_the_guide_has_the_scripts_that_the_workload_races():
    scripts = list((DOCS.parent / "tools/workload/src/economy/market").glob("*.lua"))
    assert len(scripts) == 4
    for script in scripts:
        assert script.read_text() in GUIDE.replace("\n> ", "\n"), script.name
