# Bugs in the commit protocol

| bug | |
|---|---|
| [acked-far-anchor](acked-far-anchor.md) | An acknowledged trade blocked its keys on healthy shards, even on its ID's, if its coordinator died together with the majority of an anchor that was another shard. |
| [acked-hostage](acked-hostage.md) | An acknowledged trade blocked its keys on a healthy shard, if its anchor lost its majority just after the reply. |
| [applied-by-unknown-child](applied-by-unknown-child.md) | A batch got `UNKNOWN` with no fault, if a split carried off its intent just as it committed. |
| [false-guard-never-final](false-guard-never-final.md) | A `TXN` with a false guard and a script that made two `LMOVE`s always got `OVERLOADED`. |
| [forgotten-commit](forgotten-commit.md) | An acknowledged trade blocked its keys on a healthy anchor, if that shard changed leaders just as a participant lost its majority. |
| [gate-hostage](gate-hostage.md) | A block that counted the keys blocked every write on a healthy shard, if it lost its coordinator and its anchor together. |
| [late-deletes-change-draw](late-deletes-change-draw.md) | A draw came out differently at its commit, if a script's late deletions took its plan over the threshold for deleting in bulk. |
| [late-rows-pass-entry-limit](late-rows-pass-entry-limit.md) | A script that pushed thousands of elements to a borrowed list with a long name was acknowledged, and then stopped every leader of that shard. |
| [late-write-ends-cluster](late-write-ends-cluster.md) | A block that ended in a script was acknowledged, and then stopped every leader of a lender's shard, since its replay passed a limit on work. |
| [long-hostage](long-hostage.md) | A long or backlogged pipeline of plain writes shared transactions across shards, so a lost shard could block its keys on healthy ones. |
| [loose-beside-tied](loose-beside-tied.md) | `HISTORY KEY` went on waiting for a batch that had dropped its key and kept others, and got `OVERLOADED`. |
| [loose-receipt](loose-receipt.md) | A participant that dropped its loose keys could keep a lock on a receipt that it no longer held in memory, and it now drops that lock too. |
| [lost-shard-stops-leaderboard](lost-shard-stops-leaderboard.md) | A write now passes a stuck intent on its collection once its own timestamp is sure to be the later one. |
| [outcomes-crowded-out](outcomes-crowded-out.md) | This bug is open: keys on a healthy shard stay blocked if their anchor is lost, and their running coordinator has had more outcomes to keep than it has room for. |
| [patience-restarts](patience-restarts.md) | Each new leader gave a batch's silent anchor its full time again, so a planned transfer soon after a change of leader got a loose key `OVERLOADED` on a healthy shard. |
| [read-hostage](read-hostage.md) | Reads between pipelined writes joined their transaction, so the loss of its anchor left read locks on healthy shards. |
| [resend-runs-script-again](resend-runs-script-again.md) | A committed script's resend got `OVERLOADED` every time, if the script could not finish on the data of the day. |
| [resend-told-no-effect](resend-told-no-effect.md) | A committed script's resend could get the error for too much CPU time, which says that the ID is unused. |
| [script-readers-wait-for-dead](script-readers-wait-for-dead.md) | A script on one shard took read locks, and so waited until an orphaned intent was settled. |
| [second-script-sees-half](second-script-sees-half.md) | A script that failed in its session was blamed without any check of what it had read, so an ID could be aborted for a state that never existed. |
| [shared-hostage](shared-hostage.md) | Pipelined writes without IDs shared one transaction across shards, so the loss of its anchor blocked keys on healthy shards that had each been written alone. |
| [shared-outage](shared-outage.md) | A shared connection whose callers kept resending for a lost shard was taken to be overloaded, and then refused the commands for healthy shards too. |
| [split-silences-receipt](split-silences-receipt.md) | After the shard of an ID had split, it could not tell a participant that an earlier attempt had lost, so a lost anchor kept that participant's keys blocked. |
| [stored-abort-refused](stored-abort-refused.md) | If the reply to a stored fence or abort was lost and the shard was then busy, the request got `OVERLOADED` or `UNAVAILABLE`, although it had settled its ID for good. |
| [tail-jams-list](tail-jams-list.md) | After an outage elsewhere, `LLEN` and `LPOP` were refused as too large, and a small append was aborted for good. |
| [tails-end-cluster](tails-end-cluster.md) | An acknowledged sale merged the tails of all its lists or sorted sets into one log entry, which was too large, and stopped every leader of its shard at every start. |
| [third-round-unknown](third-round-unknown.md) | On slow disks, a batch of pipelined writes could commit and still be answered `UNKNOWN`, because its deadline allowed for one round after its Prepares and it needed two. |
| [unknown-at-a-transfer](unknown-at-a-transfer.md) | A request could be answered `UNKNOWN` with no fault, if the shard of its ID changed leaders just as its 2 seconds ran out. |
| [unsent-withdrawal](unsent-withdrawal.md) | A trade for a shard that was already lost blocked its keys on a healthy shard, if its coordinator paused past the deadline. |
| [parent-speaks-for-child](parent-speaks-for-child.md) | Only an attempt's anchor may say that it has not committed. Three paths let another shard say so, or let the anchor forget too soon. No release had them. |
| [watch-misses-list-write](watch-misses-list-write.md) | `LSET`, `LTRIM`, `LMOVE` and `ZADD` did not fail a watch if they left every row as it was. |
