"""docs/operate/export.md as the guide shows it."""

from terminal import DOCS, Terminal


def test_every_command_prints_what_the_guide_shows(own_cluster, tmp_path):
    text = (DOCS / "operate/export.md").read_text().replace("6379", str(own_cluster.ports[0]))
    with Terminal(tmp_path) as terminal:
        terminal.follow(text)
