"""A connection to a node's peer port greets it, naming no cluster, and sends 768 MiB as fragments of
a message that never ends. No message is that large, so the node must stay within its --memory.
Fragments were once gathered without a bound. Without --certs anybody
who reaches the port can do this, whatever the cluster's passwords. Needs the xxhash package."""

import os
import re
import socket
import struct
from pathlib import Path

from bystander import SPARE_MIB, peak_mib
from rig import CONTROL, Cluster, Skipped, judge, require

# FORMAT must be that of the binary, or the script is skipped.
SOURCE = (Path(__file__).resolve().parents[2] / "shell/server/src/peers/frame.rs").read_text()
FORMAT = int(os.environ.get("DEFECTS_PEER_FORMAT", re.search(r"FORMAT: u16 = (\d+)", SOURCE)[1]))
PIECE = 1


def frame(payload):
    try:
        import xxhash
    except ImportError:
        raise Skipped("needs the xxhash package") from None
    checksum = xxhash.xxh3_64_intdigest(payload)
    return b"TP" + struct.pack("<HIQQ", FORMAT, len(payload), 0, checksum) + payload


def check():
    # Greeting::Hello from node 7, with no address, to whoever listens, for a link, in run 0. It speaks any
    # version, and requires none.
    hello = frame(bytes([0, 7, 0, 0, 1, 0, 127, 0]))
    # No gossip, the head of a packet that asks for an answer, and one item.
    piece = frame(struct.pack("<BBIIHBI", 0, 1, 0, 0, 0, PIECE, 1 << 20) + bytes(1 << 20))
    with Cluster(memory_mib=256) as cluster:
        cluster.settle()
        with socket.create_connection(("127.0.0.1", cluster.peer_port(0)), 10) as link:
            link.sendall(hello)
            answer = link.recv(1024)
            if answer[24:25] != b"\0":
                raise Skipped(f"the greeting is out of date: {answer[24:]}")
            try:
                for _ in range(1 if CONTROL else 768):
                    link.sendall(piece)
            except OSError:
                pass
        peak = peak_mib(cluster.processes[0])
        require(peak <= 256 + SPARE_MIB, f"peak RSS {peak} MiB with --memory 256MiB")


judge(check)
