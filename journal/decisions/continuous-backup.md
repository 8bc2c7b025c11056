# A backup that outlasts its leaders

**Conclusion.** A backup no longer holds one snapshot of the cluster. It copies each page at whatever timestamp the current leader offers, copies the change log too, and a restore rolls every page forward to one position.
An ordinary backup is a continuous one that stops at its first checkpoint, so there is one path, with history on or off. The price is that shards record their changes while a backup runs.
Segments, rolling forward and who does the work have [since been redesigned](sorted-layers.md).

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
Each leader counts it down on its monotonic clock and [logs what is left](../bugs/backups/lease-never-lapses.md), so no jump of a wall clock ends one early.

**Each shard's log, and not the feed.** The feed merges whole transactions in one coordinator and needs every shard. A backup needs neither: cutting every shard at the same position makes transactions whole.
So its changes are copied in parallel, and a partial backup takes the same path.

**A hash that is copied under two leaders.** The first plan was to go back to the key's head, which would never finish a large enough hash. It is not needed.
The log covers every page's timestamp, so a value that was ever set or deleted is known from the log alone. Only a value that was just added to needs its page's timestamp, to leave out the adds that the page has.
The restore counts each hash's fields itself, which also replaced the code that did so for old backups.

**Rolling forward in the command.** Shards could have applied the changes, but an add must be applied exactly once, and a restore's requests are plain puts that may come twice. The command keeps each changed key's net change in memory instead, and makes several passes if those are too large.

**Files.** One object for each shard and checkpoint would be four million a day for 48 shards, so a segment holds the changes of all shards. Objects cannot be appended to, so directories use the same immutable files and one manifest that is replaced.
Directories do not go through `object_store`, which cannot make files private.

**A time.** Hybrid timestamps leap at elections, so `--until` uses the records' wall times, and cuts before the first transaction that is later. Any prefix of the feed is consistent, so a wrong clock costs only precision.

## Measured

All runs were on one shared machine with a load average of 50 to 100 on 20 cores, with a `quick` build. They show what works, and the times are rough.

The first two had five nodes, 20 shards and `peak` with 100,000 players at 1,500 trades a second. About every three seconds a node was killed or stopped, and restarted.

| run | result |
|---|---|
| The old backup, `--jobs 1` | It gave up after five tries, 19 s and 8 faults. |
| The new one, with history off | It finished 505 MiB in 82 s, through 30 faults that could also hit its own node. Nine shards were copied at two to five timestamps, and the changes were 28 MiB. Restored into two nodes and seven shards, it had every coin and item. |
| `--follow` with history on, through 24 faults | The command itself was killed four times, once before it had every page, and resumed each time. `--check` read its 503 MiB in 1.3 s. |
| Four moments of that backup, each restored in 11 to 24 s | Each had every coin and all 4,000,000 items. Of the 89,728 IDs in the feed, exactly those up to the moment had an outcome: 43,718, 53,805, 63,411 and all of them. |
| Three nodes grow to five, and the leader of a hash of 600,000 fields is killed while it is copied | The hash was copied at three timestamps while transactions moved units between its fields. Its restored sum and length were right. |
| `--follow` during a `drop` of two to six times what the cluster could serve | The backup had all 520,813 purchases, at about 220 bytes each. Checkpoints were up to 9 s old when they were written, since each job waits for one request at a time. |

A backup of 48 empty shards first took 2.7 s, because each job waited for one shard after another to make its pin. Asking eight shards ahead for each job made it 0.65 s.

The simulator takes a continuous backup through the storms of more than half of its seeds, and checks three moments of it. When a restore counts again the adds that a page already has (`backup_adds_once`), 22 of 60 seeds fail.

## What went wrong

- **An unfinished backup could not be resumed.** Its manifest held a bookmark, which could be written as JSON but not read back. Every test had killed the command only after its snapshot was finished. The run under faults found it, and a test now kills it earlier.
- **A fence could be missing from the feed and from a checkpoint** (simulator seed 2161, before this landed). An aborted outcome is no commit, so nothing logged kept the next leader's clock above its timestamp. After a power loss the clock began 400 s lower, and the record lay in the future. A recorded abort now raises the read-timestamp bound.

## What is weak

- While a backup runs, trades pay for recording, and a transaction near the largest size may be refused, as with history on. The shards keep all changes from the start of the copy until its end.
- Each checkpoint sends two requests or more to every shard, and rewrites a manifest that lists them all. With thousands of shards it needs more `--jobs` or a longer `--interval`. It has been run on 48 at most.
- One process copies all the changes, and a restore reads all of them, since segments are never merged into the pages.
- A restore still starts its filling over when it is run again.
