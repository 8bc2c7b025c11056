"""The documents name only what exists."""

import re
import subprocess
from pathlib import Path

import pytest

from rig import BINARY

REPO = Path(__file__).resolve().parents[2]
GUIDES = sorted([*REPO.glob("*.md"), *REPO.glob("docs/**/*.md")])


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", GUIDES + sorted(REPO.glob("journal/**/*.md")), ids=lambda page: page.name)
def test_every_link_leads_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!http)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists() and (not anchor or anchor in anchors(target)), f"{path}#{anchor}"


def test_every_test_that_the_guarantees_cite_exists():
    code = "".join(file.read_text() for layer in ("core", "shell", "tools") for file in (REPO / layer).rglob("*.rs"))
    cited = re.findall(r"`([a-z]+(?:_[a-z0-9]+){3,})`", (REPO / "tools/PROMISES.md").read_text().partition("## Which test covers each guarantee")[2])
    assert cited and not [name for name in cited if f"fn {name}(" not in code]


def test_every_promise_has_a_check_or_names_tests_that_exist():
    rows = re.findall(r"^\| (P\d+) \| .* \| [^|]* \| ([^|]*) \|([^|]*)\|$", (REPO / "tools/PROMISES.md").read_text().partition("## The brief")[2], re.MULTILINE)
    assert sorted(int(number[1:]) for number, _, _ in rows) == list(range(1, max(len(rows), 104) + 1))
    rust = "".join(file.read_text() for layer in ("core", "shell", "tools") for file in (REPO / layer).rglob("*.rs"))
    python = "".join(file.read_text() for file in REPO.glob("clients/tests/test_*.py"))
    tests = {*re.findall(r"#\[test\]\s+(?:#\[.*\]\s+)*fn (\w+)", rust), *re.findall(r"^def (test_\w+)", python, re.MULTILINE)}
    scenarios = set(re.findall(r'\("([a-z-]+)", ', (REPO / "tools/faults/src/scenarios.rs").read_text()))
    for number, check, cited in rows:
        names, played = re.findall(r"`([^`]+)`", cited), set(re.findall(r"\*([a-z-]+)\*", cited))
        # The auditor's own tests see that its checks exist.
        assert check.startswith("`") or tests.intersection(names), number
        assert played <= scenarios, number
        assert not [name for name in names if name not in tests and not (REPO / name).is_file()], number


def test_every_setting_is_in_the_table_and_nothing_else_is():
    usage = subprocess.check_output([BINARY, "node", "--help"], text=True)
    flags = set(re.findall(r"^ +--([a-z-]+)", usage, re.MULTILINE)) - {"config"}
    rows = re.findall(r"^\| `([a-z][a-z-]*)` \|", (REPO / "docs/reference/configuration.md").read_text(), re.MULTILINE)
    assert set(rows) == flags


def test_the_runbook_does_not_mix_a_backup_with_newer_shards():
    (advice,) = re.findall(r"^\| `NO REPLICA SURVIVES` .*", (REPO / "docs/runbook/lost-nodes.md").read_text(), re.MULTILINE)
    assert "as a whole" in advice and "copy" not in advice


def test_the_known_bugs_name_every_script_that_is_expected_to_fail_and_no_other():
    issues = (REPO / "docs/known-bugs.md").read_text()
    scripts = {script.stem for script in REPO.glob("tools/defects/*.py")}
    assert set(re.findall(r"`(\w+)`", issues)) & scripts - {"recover"} == {
        name for subject in REPO.glob("tools/defects/subjects/*.txt") for name in re.findall(r"^(\w+) +open\b", subject.read_text(), re.MULTILINE)
    }
