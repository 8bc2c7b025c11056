# A backup that outlasts its leaders

**Conclusion.** A backup no longer holds one snapshot of the cluster. It copies each page at whatever timestamp the current leader offers, copies the change log too, and a restore rolls every page forward to one position.
An ordinary backup is a continuous one that stops at its first checkpoint, so there is one path, with history on or off. The price is that shards record their changes while a backup runs.

## The problem

A backup read [one pinned snapshot](pinned-snapshots.md), which lived in the leaders' memory. Any election, transfer or move lost it, and the backup began again, five times at most.
The deployment guide's test met this on three nodes, a few seconds after a restart, and had been loosened to accept it. On 400 machines some leader is always changing.
Backups also shared the limit of eight pins with clients, and there was no way to restore to a moment.

## The options

Only the last was built. Each of the others fails a requirement, so there was no trade-off to measure.

| option | why not |
|---|---|
| A deposed leader goes on serving its pin | It survives transfers, but not a dead node or a move. |
| The pin is a log entry, and every replica freezes its engine there | A frozen view dies with its process, and a new replica never has one. A rolling restart or a rebalance loses all three. Followers also have no undo log from which to make the patch. |
| Log each row's old value on its first change after the pin | It survives everything, but it is a second change log, and gives no restore to a moment. |
| Copy again what has changed, until one pass meets no election | Each pass reads every head, so it never ends on a large cluster either. |
| **Pages at their own timestamps, rolled forward by the change log** | |

## What had to be decided

**A lease, and not `history enable`.** The command could have turned history on and off again, but a killed command would leave it on, and two commands would turn it off under each other.
A lease is in the shard's logged settings, lapses after five minutes of silence, and also keeps the records from being deleted when the retention period is shorter than the backup.
Each leader times it afresh on its monotonic clock, so no jump of a wall clock ends one early.

**Each shard's log, and not the feed.** The feed merges whole transactions in one coordinator and needs every shard. A backup needs neither: cutting every shard at the same position makes transactions whole.
So its changes are copied in parallel, and a partial backup takes the same path.

**A hash that is copied under two leaders.** The first plan was to go back to the key's head, which would never finish a large enough hash. It is not needed.
The log covers every page's timestamp, so a value that was ever set or deleted is known from the log alone. Only a value that was just added to needs its page's timestamp, to leave out the adds that the page has.
The restore counts each hash's fields itself, which also replaced the code that did so for old backups.

**Rolling forward in the command.** Shards could have applied the changes, but an add must be applied exactly once, and a restore's requests are plain puts that may come twice. The command keeps each changed key's net change in memory instead, and makes several passes if those are too large.

**Files.** One object for each shard and checkpoint would be four million a day for 48 shards, so a segment holds the changes of all shards. Objects cannot be appended to, so directories use the same immutable files and one manifest that is replaced.
Directories do not go through `object_store`, which cannot make files private.

**A time.** Hybrid timestamps leap at elections, so `--until` uses the records' wall times, and cuts before the first transaction that is later. Any prefix of the feed is consistent, so a wrong clock costs only precision.
