"""Says where a fleet's time went, as Markdown tables, from the samples that scripts/fleet has gathered."""

import statistics
from collections.abc import Iterable
from itertools import pairwise
from typing import Any

Sample = dict[str, Any]
Rates = dict[str, float]

TICKS = 100
SECTORS_PER_MB = 1e6 / 512
# Each running total of a sample: its row in the table, and what its rate is divided by.
TOTALS = {
    "nodes_busy": ("cores: the nodes", TICKS),
    "busy": ("cores: everything", TICKS),
    "kernel": ("cores: of that, in the kernel", TICKS),
    "idle": ("cores: idle", TICKS),
    "idle_for_disk": ("cores: idle, waiting for the disk", TICKS),
    "stolen": ("cores: taken by the host", TICKS),
    "disk_busy": ("disk: % busy", 10),
    "sectors_read": ("disk: MB read", SECTORS_PER_MB),
    "sectors_written": ("disk: MB written", SECTORS_PER_MB),
    "bytes_sent": ("network: MB sent", 1e6),
    "packets_sent": ("network: thousands of packets sent", 1e3),
    "dials": ("network: dials", 1),
    "retransmits": ("network: retransmits", 1),
} | {
    name: (f"first node: thousands of {name.replace('_', ' ')}", 1e3)
    for name in ("envelopes_sent", "turns", "syncs", "slow_loads", "retries", "overloaded")
}
NODES, STOLEN = TOTALS["nodes_busy"][0], TOTALS["stolen"][0]
# What may explain why a machine is among the last.
CAUSES = ("speed", STOLEN, NODES, "worker: cores waited for", "disk: % busy", "leaders", TOTALS["overloaded"][0])
LAST_SHOWN = 3


def table(head: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    names = list(head)
    print(f"\n| {' | '.join(names)} |\n|---|{'--:|' * (len(names) - 1)}")
    for row in rows:
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def spread(values: Iterable[float]) -> list[float]:
    """The values that half of the machines, nine in ten and all of them are within."""
    ordered = sorted(values)
    return [float(ordered[(percent * len(ordered) - 1) // 100]) for percent in (50, 90, 100)]


def rates(samples: list[Sample]) -> Rates:
    """What one machine did each second. A total that starts again, as after a restart, counts from there."""

    def rate(totals: list[tuple[int, int]]) -> float:
        growth = sum(max(later[1] - earlier[1], 0) for earlier, later in pairwise(totals))
        return growth / max(totals[-1][0] - totals[0][0], 1)

    found: Rates = {}
    for key, (title, unit) in TOTALS.items():
        if totals := [(it["time"], it[key]) for it in samples if key in it]:
            found[title] = rate(totals) / unit
    for kind in sorted({kind for it in samples for kind in it["threads"]}):
        for nth, title in enumerate(("cores running", "cores waited for")):
            totals = [(it["time"], it["threads"][kind][nth]) for it in samples if kind in it["threads"]]
            found[f"{kind}: {title}"] = rate(totals) / 1000
    for gauge in ("speed", "leaders", "sockets"):
        found[gauge] = float(next((it[gauge] for it in reversed(samples) if gauge in it), 0))
    return found


def stages(samples: Iterable[Sample], kind: str) -> Rates:
    """The mean milliseconds that one kind of request spent in each stage."""
    seen = [it["stages"][kind] for it in samples if kind in it.get("stages", ())]
    names = dict.fromkeys(name for it in seen for name in it)
    return {name: statistics.mean(it.get(name, 0) for it in seen) / 1000 for name in names}


def between(samples: dict[str, list[Sample]], start: float, end: float) -> dict[str, list[Sample]]:
    during = {host: [it for it in everything if start <= it["time"] <= end] for host, everything in samples.items()}
    return {host: some for host, some in during.items() if len(some) > 1}


def describe_machines(during: dict[str, list[Sample]]) -> dict[str, Rates]:
    """Prints what the servers and the generators did, and returns the servers' rates."""
    machines = {host: rates(samples) for host, samples in during.items()}
    servers = {host: it for host, it in machines.items() if any(sample["nodes_busy"] for sample in during[host])}
    generators = {host: it for host, it in machines.items() if host not in servers}
    for role, hosts in (("servers", servers), ("generators", generators)):
        titles = dict.fromkeys(title for it in hosts.values() for title in it)
        spreads = {title: spread(it.get(title, 0) for it in hosts.values()) for title in titles}
        if hosts:
            rows = ([title, *values] for title, values in spreads.items() if values[-1] >= 0.02)
            table([f"{len(hosts)} {role}, each second", "median", "90%", "most"], rows)
    return servers


def describe_run(run: Sample, samples: dict[str, list[Sample]]) -> None:
    start = run["run"]["started_at"]
    during = between(samples, start, start + len(run["timeline"]))
    servers = describe_machines(during)
    if not servers:
        return
    micros = 1e6 * sum(it[NODES] for it in servers.values()) / max(run["committed_per_second"], 1)
    print(f"\nThe nodes spent {micros:.0f} µs of processor time on each commit, with its reads.")

    everything = [sample for host in servers for sample in during[host]]
    kinds = {kind: stages(everything, kind) for kind in ("median trade", "tail trade", "median read", "tail read")}
    names = dict.fromkeys(name for it in kinds.values() for name, ms in it.items() if ms >= 0.05)
    table(["ms inside a node", *kinds], ([name, *(it.get(name, 0.0) for it in kinds.values())] for name in names))

    reads = {host: stages(during[host], "median read").get("total", 0.0) for host in servers}
    half, most, last = spread(reads.values())
    print(f"\nThe median read took {half:.1f} ms through half of the servers, {most:.1f} through 90%, "
          f"and {last:.1f} through the last.")
    slowest = sorted(servers, key=lambda host: -reads[host])[:LAST_SHOWN]
    rows = ([host, reads[host], *(servers[host].get(cause, 0.0) for cause in CAUSES)] for host in slowest)
    table(["the last servers", "median read, ms", *CAUSES], rows)


def describe_phase(name: str, times: dict[str, Sample], samples: dict[str, list[Sample]]) -> None:
    """For a load or a check: when its generators finished, and what the machines did until 90% had."""
    start = min(it["began"] for it in times.values())
    half, most, last = spread(it["ended"] - start for it in times.values())
    slowest = max(times, key=lambda host: times[host]["ended"])
    print(f"\n## {name}\n\nHalf of the {len(times)} generators had finished at {half:.0f} s, 90% at {most:.0f} s, "
          f"and the last, {slowest}, at {last:.0f} s.")
    describe_machines(between(samples, start, start + most))
