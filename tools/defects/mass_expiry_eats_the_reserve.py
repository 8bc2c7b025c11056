"""History is off, and three small disks fill. Then 300,000 sessions expire within five seconds, while no client writes. Reads and
deletes must still be served (P77; journal/bugs/storage/mass-expiry-eats-the-reserve.md). In the control they expire much later."""

import os
import time

from full_disks_refuse_deletes import SmallDisks
from rig import CONTROL, SetUpFailed, brief, eventually, failed, judge, unshare


class Sessions(SmallDisks):
    def fill_until_sessions_end(self, has_history: bool, postponed: int = 0) -> None:
        client, end = self.client(), int(time.time()) + 48
        for _ in range(600):
            client.pipeline([("SET", f"session:{os.urandom(32).hex()}", 1, "EXAT", end + n % 5 + postponed) for n in range(500)])
        if has_history:
            client.insist("HISTORY", "ENABLE", 86400)
        self.fill()
        if time.time() > end:
            raise SetUpFailed("the disks filled too late")
        while time.time() < end:
            client("SET", os.urandom(8).hex(), os.urandom(100_000))
            time.sleep(0.05)

    def require_service_after(self, seconds: int) -> None:
        client, before = self.client(), self.free_kib()
        time.sleep(seconds)

        def refusals() -> str:
            commands = ("GET", "filler:99"), ("DEL", *[f"filler:{n}" for n in range(20)])
            return ", ".join(f"{it[0]} gets {brief(reply)}" for it in commands if failed(reply := client(*it)))

        eventually(15, refusals, f"expiries took the full disks from {before} to {self.free_kib()} KiB free")


def check() -> None:
    unshare("--mount", "mount")
    with Sessions(shards=3, memory_mib=256) as cluster:
        cluster.fill_until_sessions_end(has_history=False, postponed=1000 * CONTROL)
        cluster.require_service_after(30)


if __name__ == "__main__":
    judge(check)
