"""Three healthy nodes of eight threads are 3 ms apart. Eighteen connections each overwrite the same
two keys, one transaction after another. The keys serve dozens a second, so in order of arrival each
waits for well under a second. None may be refused.

A key whose queue was long and late refused every further exclusive holder, however old it was
(core/shard/src/txn/job/wound_wait.rs). The refused one paused, and each place that came free went to
the next transaction of a client that had just been served. The control has six connections."""

import asyncio
import threading
import time
from contextlib import suppress
from functools import partial

from rig import CONTROL, Cluster, at_once, brief, failed, judge, require

CLIENTS, SECONDS = 6 if CONTROL else 18, 10
DELAY_SECONDS = 0.003


class Distant(Cluster):
    def flags(self, node):
        far = [f"127.0.0.1:{self.peer_port(n) + 10}" for n in range(self.size)]
        return {**super().flags(node), "--threads": 8, "--peer-advertise": far[node], "--join": ",".join(far)}


async def carry(reader, writer):
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(DELAY_SECONDS, writer.write, data)
    loop.call_later(DELAY_SECONDS, writer.close)


async def delay_peers(ports):
    async def serve(port, reader, writer):
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
        writer.close()

    servers = [await asyncio.start_server(partial(serve, it), "127.0.0.1", it + 10) for it in ports]
    await asyncio.gather(*(server.serve_forever() for server in servers))


def check():
    cluster = Distant()
    ports = [cluster.peer_port(node) for node in range(cluster.size)]
    threading.Thread(target=asyncio.run, args=[delay_peers(ports)], daemon=True).start()
    with cluster:
        cluster.settle()
        first, second = (f"{tag}bank" for tag in cluster.tags[:2])
        end = time.monotonic() + SECONDS

        def work(number):
            client, results = cluster.client(number % 3), []
            while (began := time.monotonic()) < end:
                reply = client("MSET", first, number, second, number)
                results.append((time.monotonic() - began, reply))
            return results

        results = sum(at_once(work, range(CLIENTS)), [])
        refused = [reply for _, reply in results if failed(reply)]
        require(not refused, f"{len(refused)} of {len(results)} were refused: {brief(refused[:1])}")


judge(check)
