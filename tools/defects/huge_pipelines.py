"""Four clients at once each send a pipeline of 256 MB under TLS, and read no reply until they have sent all
of it. One has plain commands, one TXNs, one blocks and one large values. Two use the cluster-mode port.
The nodes have 512 MiB, so they can hold neither the commands nor the replies in memory.

No send may wait for five seconds, after which redis-py would send everything again. Every command must be
answered, nine grants in ten must be made, each at most once, and no node may exceed its memory."""

from bystander import peak_mib
from rig import at_once, encode, failed, judge, require, unsure
from secure import SecureClient, SecureCluster

MEMORY_MIB, PIPELINE_BYTES, PROFILES = 512, 256_000_000, 200


class WithClusterPort(SecureCluster):
    def flags(self, node):
        return {**super().flags(node), "--cluster-listen": f"127.0.0.1:{self.port + 20 + node}"}


def plain(wallet, key, value, _):
    return [("SET", key, value), ("GET", key), ("INCRBY", wallet, 1)]


def txn(wallet, key, value, number):
    return [("TXN", f"{key}-{number}", "SET", key, value, "ADD", wallet, 1, "GET", key)]


def block(wallet, key, value, _):
    return [("MULTI",), ("GETSET", key, value), ("INCRBY", wallet, 1), ("EXEC",)]


JOBS = [(plain, 12_000, 0), (txn, 12_000, 20), (block, 12_000, 20), (plain, 500_000, 0)]


def run(cluster, job):
    """Returns how many grants were sent, how many were made, and how many may have been."""
    commands_of, value_bytes, port = JOBS[job]
    client, value = SecureClient(cluster, cluster.port + port, cluster.admin, 5), b"x" * value_bytes
    client.insist("PING")
    grants = PIPELINE_BYTES // value_bytes
    try:
        for number in range(grants):
            tag = f"{{{job}-{number % PROFILES}}}"
            commands = commands_of(f"wallet:{tag}", f"profile:{tag}", value, number)
            client.socket.sendall(b"".join(map(encode, commands)))
    except OSError as error:
        require(False, f"job {job} got {error!r} after {number} of {grants} grants")
    made = in_doubt = 0
    for number in range(grants):
        replies = [client.receive() for _ in commands]
        require(client.socket, f"job {job} got no reply to grant {number} of {grants}")
        made, in_doubt = made + (not failed(replies[-1])), in_doubt + unsure(replies[-1])
    return grants, made, in_doubt


def check():
    with WithClusterPort(memory_mib=MEMORY_MIB) as cluster:
        cluster.settle()
        for job, (grants, made, in_doubt) in enumerate(at_once(lambda it: run(cluster, it), range(len(JOBS)))):
            wallets = cluster.client().insist("MGET", *[f"wallet:{{{job}-{n}}}" for n in range(PROFILES)])
            paid = sum(int(balance or 0) for balance in wallets)
            seen = f"job {job} sent {grants} grants, {made} were answered, and {paid} were paid"
            require(0.9 * grants <= made <= paid <= made + in_doubt, seen)
        peak = max(map(peak_mib, cluster.processes.values()))
        require(peak <= MEMORY_MIB, f"a node with {MEMORY_MIB} MiB used {peak}")


judge(check)
