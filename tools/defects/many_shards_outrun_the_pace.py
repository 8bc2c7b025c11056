"""As `mass_expiry_eats_the_reserve`, but with 24 shards, which is what `init` gives three nodes of four threads. History is off,
three small disks fill, and 300,000 sessions expire while no client writes. Reads and deletes must still be served (P77).

Cause: core/shard/src/limits/full_disk.rs paces each shard by itself, at 500 keys a second, but all shards share one reserve.
In the control the sessions expire much later."""

from mass_expiry_eats_the_reserve import Sessions
from rig import CONTROL, judge, unshare


def check() -> None:
    unshare("--mount", "mount")
    with Sessions(shards=24, memory_mib=256) as cluster:
        cluster.fill_until_sessions_end(has_history=False, postponed=1000 * CONTROL)
        cluster.require_service_after(30)


judge(check)
