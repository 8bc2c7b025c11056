# Bugs in the commit protocol

| bug | |
|---|---|
| [acked-far-anchor](acked-far-anchor.md) | An acknowledged trade blocked its keys on healthy shards, even on its ID's, if its coordinator died together with the majority of an anchor that was another shard. |
| [acked-hostage](acked-hostage.md) | An acknowledged trade blocked its keys on a healthy shard, if its anchor lost its majority just after the reply. |
| [applied-by-unknown-child](applied-by-unknown-child.md) | This bug is open: a batch can get `UNKNOWN` with no fault, if a split carries off its intent just as it commits. |
| [forgotten-commit](forgotten-commit.md) | An acknowledged trade blocked its keys on a healthy anchor, if that shard changed leaders just as a participant lost its majority. |
| [gate-hostage](gate-hostage.md) | A block that counts the keys blocks every write on a healthy shard if it loses its coordinator and its anchor together, and this is open. |
| [long-hostage](long-hostage.md) | A long or backlogged pipeline of plain writes shared transactions across shards, so a lost shard could block its keys on healthy ones. |
| [loose-beside-tied](loose-beside-tied.md) | `HISTORY KEY` went on waiting for a batch that had dropped its key and kept others, and got `OVERLOADED`. |
| [loose-receipt](loose-receipt.md) | A participant that dropped its loose keys could keep a lock on a receipt that it no longer held in memory, and it now drops that lock too. |
| [patience-restarts](patience-restarts.md) | Each new leader gave a batch's silent anchor its full time again, so a planned transfer soon after a change of leader got a loose key `OVERLOADED` on a healthy shard. |
| [read-hostage](read-hostage.md) | Reads between pipelined writes joined their transaction, so the loss of its anchor left read locks on healthy shards. |
| [shared-hostage](shared-hostage.md) | Pipelined writes without IDs shared one transaction across shards, so the loss of its anchor blocked keys on healthy shards that had each been written alone. |
| [shared-outage](shared-outage.md) | A shared connection whose callers kept resending for a lost shard was taken to be overloaded, and then refused the commands for healthy shards too. |
| [stored-abort-refused](stored-abort-refused.md) | If the reply to a stored fence or abort was lost and the shard was then busy, the request got `OVERLOADED` or `UNAVAILABLE`, although it had settled its ID for good. |
| [third-round-unknown](third-round-unknown.md) | On slow disks, a batch of pipelined writes could commit and still be answered `UNKNOWN`, because its deadline allowed for one round after its Prepares and it needed two. |
| [unknown-at-a-transfer](unknown-at-a-transfer.md) | A request could be answered `UNKNOWN` with no fault, if the shard of its ID changed leaders just as its 2 seconds ran out. |
| [unsent-withdrawal](unsent-withdrawal.md) | A trade for a shard that was already lost blocked its keys on a healthy shard, if its coordinator paused past the deadline. |
| [parent-speaks-for-child](parent-speaks-for-child.md) | After a split, a shard that was not the anchor could tell a participant that a committed attempt had aborted. |
