# A node whose disk hung went on listing keys for anybody

When a lower address joined while the lowest one's disk hung, both counted all keys for as long as it hung.

**Who found it.** An independent model's test of listings.

**How it showed.** Two of eight nodes answered `DBSIZE` on the cluster-mode port, twenty seconds after the join.

**The cause.** A node found the lowest address in its published map, and a map that moves its replicas or changes the users is published only once it is saved.

**The fix.** Workers are told of each change to the cluster-mode addresses before it is saved, and use the newest map that they have seen. The choice is not stored, so it needs no disk. It costs one more message to each worker for such a change.

**The test** is `tools/defects/stalled_disk_keeps_lister.py`. It allowed 40 seconds from the newcomer's start, during which both nodes could have counted. It now allows 3 from the newcomer's first count, since the old lister hears of it with its next report.

The lowest address has since [lost that duty](lister-changes-between-questions.md), and the script went with it.
