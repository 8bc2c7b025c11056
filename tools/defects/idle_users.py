"""A user with no rights opens 14,000 connections to a secure node, and leaves them idle. The node must
stay within its --memory, and may turn connections away. It has only 160 MiB so that 20,000 open files
are enough, and the control shows that it needs no more. A user's open connection is not counted
(core/connections/src/clients.rs), so only the limit on open files bounds them
(shell/server/src/resources/meter.rs:81), which deploy/tallyport.service sets to a million."""

from bystander import peak_mib
from crowd import allow_many_files
from rig import CONTROL, at_once, judge, require
from secure import SecureCluster

MEMORY_MIB = 160


def check():
    allow_many_files()
    with SecureCluster(memory_mib=MEMORY_MIB) as cluster:
        cluster.client().insist("ACL", "SETUSER", "nobody", "on", ">secret")
        clients = [cluster.client(login=("nobody", "secret")) for _ in range(1000 if CONTROL else 14_000)]
        at_once(lambda share: [client("PING") for client in clients[share::4]], range(4))
        peak = peak_mib(cluster.processes[0])
        require(peak <= MEMORY_MIB, f"idle connections took a node to {peak} MiB with --memory {MEMORY_MIB}MiB")


judge(check)
