# Bugs in history and the change feed

| bug | |
|---|---|
| [console-history-memory](console-history-memory.md) | Nothing bounded the console's pages of history, and a node now holds one large page at a time, of at most 12 MiB. |
| [cursor-without-fingerprint](cursor-without-fingerprint.md) | A cursor that a key's history gave while some shard was down was accepted if any part of its transaction still existed, and it is now refused. |
| [feed-beside-slow-links](feed-beside-slow-links.md) | Pages that could no longer arrive in time held a node's whole budget for huge pages, and a link now gives them up. |
| [feed-crowd-memory](feed-crowd-memory.md) | Each worker fetched its own copy of a large transaction, and a node now fetches only as many pages of history at once as it has room for. |
| [feed-large-transaction](feed-large-transaction.md) | A long line now uses base64 wherever that is shorter, and a transaction whose old values cannot fit in a reply is given without them. |
| [feed-late-pieces](feed-late-pieces.md) | In a long queue every turn came too late for more than the first piece of a slow page, so a late turn now asks at once for the piece that is missing. |
| [feed-leader-memory](feed-leader-memory.md) | Nothing bounded the large records that a node loaded for its shards or queued for its peers, and both are now bounded for the whole node. |
| [feed-long-line](feed-long-line.md) | A line that no reply could hold now shows each deleted hash as one change, as it always did a large one. |
| [feed-long-values](feed-long-values.md) | A long line is now written only as fast as its client reads it, and each node makes room for one such line at a time. |
| [feed-mergers-meet](feed-mergers-meet.md) | Two mergers at one cursor took each other's answers, so the feed could stay there for good, and a merger now replaces any other that is at its cursor. |
| [feed-older-disks](feed-older-disks.md) | After every node went back to older disks, a consumer's cursor was still accepted, so cursors now carry a fingerprint of the leaders that sealed what they have seen. |
| [feed-pieces-room](feed-pieces-room.md) | A page of a key's history that kept changing was kept in every version and could hold the room for pieces for ever, so only its latest version is now kept, and it gives way when it changes or is answered. |
| [feed-slow-link](feed-slow-link.md) | A large record was dropped when it arrived, or was sent several times, and it is now sent once and kept, in pieces if it cannot come within a deadline. |
| [feed-slow-queue](feed-slow-queue.md) | If a page took over 0.6 seconds to fetch, each of several consumers got its turn too late, so a large page that has missed a deadline is now fetched in pieces that are kept for the next request. |
| [head-in-pieces](head-in-pieces.md) | A shard that was asked only for its head was asked for a piece of it, and its refusal was taken to mean that history was off. |
| [history-after-two-splits](history-after-two-splits.md) | A new leader was given too narrow a range of slots, and dropped the questions about its grandchild's keys, and the range now comes from the division in which its shard began. |
| [history-erased](history-erased.md) | A record's size no longer depends on the cache, and nothing gives up history to make room for a record. |
| [history-long-names](history-long-names.md) | Pages were bounded by the size of their records, and are now bounded by the length of their lines too. |
| [history-memory](history-memory.md) | A coordinator now learns the size of a transaction's old values before it fetches them. |
| [key-history-no-ops](key-history-no-ops.md) | A page of a key's history now ends after a bounded number of fruitless reads, and a run of writes that change nothing is skipped in one step. |
| [loose-key-history](loose-key-history.md) | `HISTORY KEY` was refused for a key on a healthy shard, for as long as the anchor of a batch that wrote it was away. |
| [ordinary-pages](ordinary-pages.md) | An ordinary page of history, or one that took several rounds, got no further from one try to the next, so pages are now made smaller after a miss. |
| [pages-never-in-time](pages-never-in-time.md) | This bug is open: over a slow link, a page of a key's history that keeps changing can be refused for ever, and so can a crowd of readers on a very slow one. |
