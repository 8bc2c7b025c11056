"""A node of 256 MiB holds 1,200 strings of 1 MB. Five hundred clients send transactions with guards on ten of them
each. They may be refused, but `--memory` is "the bound on resident memory" (docs/reference/configuration.md), and a container
that has the 10% more which that page asks for would be killed.

The cache kept the strings of waiting requests, and each thread that read them kept free memory of its own.
The control has twenty clients."""

from pathlib import Path

from bystander import peak_mib
from long_guards import FEW, MANY, MEMORY_MIB, LongStrings, rate
from rig import CONTROL, judge, require


def check():
    with LongStrings() as cluster:
        node = cluster.processes[0]
        rate(cluster, FEW, 2)
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # resets the peak
        rate(cluster, FEW if CONTROL else MANY, 8)
        peak = peak_mib(node)
        require(peak <= MEMORY_MIB * 1.1, f"a node with --memory {MEMORY_MIB}MiB grew to {peak} MiB")


judge(check)
