"""Metrics as Prometheus's own parser reads them, probes, and logs."""

import json
import os
import re
import subprocess
import urllib.request
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from prometheus_client import parser as older_parser
from prometheus_client.openmetrics.parser import text_string_to_metric_families

from rig import BINARY, claim_ports, eventually, is_open


def scrape(cluster):
    families = list(text_string_to_metric_families(cluster.get("metrics")[1]))
    assert all(family.type != "unknown" and family.documentation for family in families)
    return [sample for family in families for sample in family.samples]


def test_metrics_count_exactly_what_happened(own_cluster):
    for number in range(30):
        own_cluster.redis.execute_command("TXN", number, "IF", "n", "LT", 20, "ADD", "n", 1)
    for _ in range(5):
        own_cluster.redis.mget("n", "m")

    def counts():
        found = {sample.name.removeprefix("tallyport_"): sample.value for sample in scrape(own_cluster)}
        return found["reads_total"] >= 5 and found

    found = eventually(counts)
    assert (found["committed_total"], found["aborted_total"], found["reads_total"]) == (20, 10, 5)
    assert (found["write_duration_seconds_count"], found["read_duration_seconds_count"]) == (30, 5)
    assert found["values_read_total"] == 10
    assert found["write_duration_seconds_sum"] > 0 and found["syncs_total"] > 0
    buckets = [it for it in scrape(own_cluster) if it.name == "tallyport_write_duration_seconds_bucket"]
    for series in ([it.value for it in buckets], [float(it.labels["le"]) for it in buckets]):
        assert series == sorted(series)
    assert buckets[-1].value == 30


def test_metrics_give_the_release_and_the_latency_of_syncs_even_to_a_parser_of_the_older_format(cluster):
    cluster.redis.set("synced", 1)
    found = {sample.name: sample for sample in scrape(cluster)}
    labels = found["tallyport_build_info"].labels
    assert subprocess.check_output([BINARY, "--version"], text=True) == f"tallyport {labels['version']}\n"
    assert re.fullmatch("[0-9a-f]{16}", labels["cluster_id"])
    assert found["tallyport_sync_duration_seconds_count"].value > 0
    assert found["tallyport_sync_duration_seconds_sum"].value > 0
    older = older_parser.text_string_to_metric_families(cluster.get("metrics")[1])
    assert {sample.name for family in older for sample in family.samples} >= set(found)


def test_a_scraper_that_accepts_only_the_older_format_finds_a_type_for_every_metric(cluster):
    request = urllib.request.Request(cluster.consoles[0] + "metrics", headers={"Accept": "text/plain;version=0.0.4"})
    with urllib.request.urlopen(request) as response:
        assert response.headers["Content-Type"].startswith("text/plain; version=0.0.4")
        families = list(older_parser.text_string_to_metric_families(response.read().decode()))
    assert {family.type for family in families} == {"counter", "gauge", "histogram"}
    assert {sample.name for family in families for sample in family.samples} == {it.name for it in scrape(cluster)}


def test_the_guide_names_every_metric(cluster):
    guide = (Path(__file__).parents[2] / "docs/operate/monitoring.md").read_text()
    names = {re.sub("^tallyport_|_(bucket|sum|count)$", "", sample.name) for sample in scrape(cluster)}
    assert {name for name in names if f"`{name}`" not in guide} == set()


def test_a_node_left_alone_is_healthy_but_not_ready(own_cluster):
    eventually(lambda: own_cluster.get("ready") == (200, "ok\n"))
    own_cluster.kill(1)
    own_cluster.kill(2)
    eventually(lambda: own_cluster.get("ready") == (503, "in touch with no leader\n"))
    assert own_cluster.get("health") == (200, "ok\n")
    assert own_cluster.get("api/transaction?id=any")[0] == 503

    node = own_cluster.start([*own_cluster.commands[1], "--log-format", "json"], stderr=subprocess.PIPE)
    started = next(line for line in map(json.loads, node.stderr) if line["message"] == "started")
    assert (started["level"], started["clients"]) == ("INFO", own_cluster.hosts[1])
    eventually(lambda: own_cluster.get("ready")[0] == 200)


def test_bad_questions_are_refused(cluster):
    paths = ["api/transaction", "api/transaction?id=", f"api/transaction?id={'x' * 129}", "../etc/passwd"]
    assert [cluster.get(path)[0] for path in paths] == [400, 400, 400, 404]


def test_a_node_that_is_in_no_cluster_is_healthy_but_not_ready(own_cluster):
    own_cluster.kill(1)
    own_cluster.kill(2)
    own_cluster.kill(0)
    command = own_cluster.commands[0]
    command[command.index("--dir") + 1] += "-empty"
    own_cluster.restart(0)
    eventually(lambda: is_open(own_cluster.ports[0] + 5))
    eventually(lambda: own_cluster.get("ready") == (503, "not in a cluster yet\n"))
    assert own_cluster.get("health") == (200, "ok\n")


def test_status_says_when_a_filling_disk_will_be_full(tmp_path):
    size, rate = 8000 << 20, 5 << 20
    mount = ["unshare", "--mount", "--map-root-user", "sh", "-ec", f'mount -t tmpfs -o size={size} tmpfs {tmp_path}; exec "$@"', "sh"]
    if subprocess.run([*mount, "true"]).returncode:
        pytest.skip("NOT RUN: it needs a volume of its own")
    with ExitStack() as stack:
        port = claim_ports(stack)
        command = f"dev --nodes 1 --dir {tmp_path}/dev --port {port} --threads 1 --memory 256MiB".split()
        dev = stack.enter_context(subprocess.Popen([*mount, BINARY, *command], stdout=subprocess.PIPE))
        stack.callback(dev.terminate)
        assert any(line.startswith(b"ready") for line in dev.stdout)
        filler, began = stack.enter_context(open(f"/proc/{dev.pid}/root{tmp_path}/filler", "wb")), time.monotonic()

        def is_forecast_near():
            os.posix_fallocate(filler.fileno(), 0, 1 + int((time.monotonic() - began) * rate))
            volume = os.fstatvfs(filler.fileno())
            minutes_left = (volume.f_bavail * volume.f_frsize - size / 10) / rate / 60
            status = subprocess.run([BINARY, "status", "--host", f"127.0.0.1:{port}"], capture_output=True, text=True).stdout
            forecast = re.search(rf"127.0.0.1:{port} fills first, in about (\d+) minutes", status)
            return forecast and 0.7 < int(forecast[1]) / minutes_left < 1.1

        eventually(is_forecast_near)
