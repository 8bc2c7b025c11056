"""One of five nodes has a disk on which writes and syncs hang, as on a frozen file system. It has handed over its
leaders and goes on serving. A client sends it one pipeline of GETs, and begins to read a moment later. Part of the
replies come, and then nothing at all, neither a reply nor an error nor a hang-up, for as long as the disk hangs.
Other connections to that node are served meanwhile.

What must hold: "A running node answers every request within 3 seconds of reading it, or soon after the reply before
it. It goes on reading a pipeline whose client has yet to read" (P34, P35), and what the disk cannot keep of such a
pipeline gets OVERLOADED (P105, P214).

Cause: while replies go untaken, the input is handed to the spooler's one thread, which blocks in its write
(`Blocks::write`, shell/server/src/clients/spooler.rs). Nothing times that job. The spool waits for ever with `storing`
or `is_fetching` set (core/connections/src/spool.rs), so it is never "full", and its commands cannot even be refused.

The control has hanging syncs, so the node gives up its leaders just the same, but its writes do not hang.
"""

import threading
import time

from rig import CONTROL, brief, judge, require
from sick_disk import HANGING_SYNCS, SICK, SickDisk

HANGING_WRITES = r"""
ssize_t pwrite(int file, const void *bytes, size_t count, off_t at) {
  return hang(), syscall(SYS_pwrite64, file, bytes, count, at);
}
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t at) { return pwrite(file, bytes, count, at); }
"""
KEY, GETS, PATIENCE = "inventory:of:some:player", 60_000, 20


class FrozenDisk(SickDisk):
    source = HANGING_SYNCS if CONTROL else HANGING_SYNCS + HANGING_WRITES


def check():
    with FrozenDisk(size=5, shards=10, memory_mib=512) as cluster:
        cluster.client().insist("SET", KEY, "x" * 2000)
        cluster.settle()
        cluster.hang()
        client = cluster.client(SICK, timeout=PATIENCE)
        client.insist("GET", KEY)
        threading.Thread(target=client.send, args=([("GET", KEY)] * GETS,), daemon=True).start()
        time.sleep(1)
        answered, last = 0, time.monotonic()
        while answered < GETS and client.receive() != "NOREPLY":
            answered, last = answered + 1, time.monotonic()
        silence = time.monotonic() - last
        require(
            answered == GETS,
            f"{answered} of {GETS} pipelined GETs were answered, and then nothing came for {silence:.0f} s; "
            f"another connection's STRLEN got {brief(cluster.client(SICK)('STRLEN', KEY))}",
        )


judge(check)
