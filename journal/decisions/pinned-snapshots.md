# Pinned snapshots, backup and restore

**Conclusion.** A long-lived snapshot is an engine snapshot and a small patch, so it takes no growing memory and slows no transaction. A change of leader still loses it, so a backup [no longer depends on one](continuous-backup.md).
The simulator has [since learnt to restore backups](larger-workloads.md).

## The problem

An ordinary read rewinds a key through its undo log, which is kept for a second. An audit or a backup needs one moment for minutes or
hours, on a shard that takes thousands of writes a second, and the engine holds only one version of each key.

## Choosing the moment

An ordinary read finds its timestamp from the keys that it reads. A pin does not know its keys yet, so it asks every shard's confirmed
leader for its clock, and takes the highest. The coordinator's own clock will not do: with that rule taken out (`pin_asks_shards`), a
commit made through a faster node is missing from a snapshot that began after it was acknowledged.

## Holding it

Only the last of these was built. The others were argued.

| option | why not |
|---|---|
| Keep every version since the pin | Memory grows with the write rate, for as long as the backup takes. |
| Keep each key's value from before its first change | Still grows, up to the size of the data. |
| Versions in the engine | Every write and every compaction pays, for a feature that is used once a day. |
| Pause writes while all shards take an engine snapshot | The whole cluster stalls for its slowest shard. |
| **An engine snapshot, and a patch** | |

No engine snapshot is ever exactly the state at a timestamp. Commits are applied out of timestamp order (a Resolve may come late, and
shared adds end in any order), and reach the engine in batches. So the view is taken a little *after* the pin, when it surely has every
commit at or below it, and the undo logs that are still in memory say what the later commits overwrote. Those rows are the patch.
It is as large as what one shard writes in a few tenths of a second, and never grows. [`pin.rs`](../../core/shard/src/backup/pin.rs) has the steps.

A pinned read gets an empty cache of its own, filled from the view and the patch, and then runs the same code as any read. Every
read command therefore works in a snapshot with no code of its own, and an audit evicts nothing from the leader's cache.

**Intents.** A reader gets past an intent by looking up its status. A pin instead waits until the intents that were open when it was
fixed have ended. That adds nothing to the commit path, and costs a `BEGIN` about a second if a coordinator has just died.

**Unused,** it costs a job two comparisons and a read one, and adds nothing to a message or a log entry ([measured](cost-when-unused.md) later).

## A backup is entries, and a restore is rows

A backup holds heads, fields and receipts one by one, so a hash of any size is just more pages, and it knows nothing of shards but
which file it came from. Restoring through ordinary transactions was rejected: receipts would need a command that forges them, a
large hash would need many transactions, and an interruption would leave a cluster that serves half an economy. A restore instead
claims each empty shard with a logged mark, logs rows directly, and opens the shards only when all are full.

The number of keys in a shard is given at the end, by the command, and not counted as they arrive. That is what lets any page arrive twice.

## Measured

Three nodes of two threads, 12 shards, `peak` with 50,000 players at 2,000 trades a second. The machine was shared, with a load average
of 80 to 115 on 20 cores, so these are single, rough runs. `SNAPSHOT BEGIN` took 0.18 to 0.43 s on the idle cluster: it waits for a checkpoint.

| pages of | `--jobs` | a backup of 237 MiB took | the command's memory | trades' p99 in each second, before | and during |
|---|--:|--:|--:|--:|--:|
| 8,192 rows | 8 | 5.4 s | 131 MiB | 29 to 81 ms | 138 to 619 ms |
| **1,024 rows** | **4** | 6.3 s | 87 MiB | 23 to 58 ms | 32 to 55 ms |

The first was a wrong guess: a worker converts a whole page in one turn while its trades wait. Both settings changed at once, and
the machine was less busy the second time, so the credit cannot be divided.

A node killed during a backup cost one fresh start. That backup was restored into four nodes and seven shards, killing the command and
a node part way; reads were refused until it was run again (8.2 s), and then every coin and all 2,000,000 items were in place.

With a rule taken out, of 200 simulator seeds: not waiting for intents fails 11, and forgetting versions while a pin is made fails 19.
`pin_asks_shards` fails none, presumably because nodes that talk keep their clocks in step; only its story, where they do not, catches it.

## Balancing waits for a pin

Once leaders were [balanced at any load](load-balance.md), a healthy cluster began to lose snapshots. Nine seconds of the tests of scripts, on three nodes, moved eight leaders, and a pin that lived for a quarter of a second was now and then lost.
So a leader that would hand over only for balance waits while it has a client's pin, for 30 seconds at most. The time counts from the first wait, or else overlapping audits could keep a hot shard in place for ever.
With one reader whose key changed every four seconds, 5 of 40 pins of 0.3 s were lost before, and none of 47 after, while leaders moved 29 and 35 times (one run each).
A leader that is stopping, slow or losing its replica does not wait. Ignoring light loads again was argued and dropped, since audits matter most under a heavy one.

## What is weak

- **A change of leader loses the pin,** and the backup starts again. On 400 machines that may never finish on a bad day. A made pin
  needs no leadership, so a deposed replica could go on serving it; surviving a dead node needs the pin to be in the log. Neither is built.
- A restore has one page in flight for each file, and starts over when it is run again.
- The simulator checks pins and exports under faults, page by page against its model. It does not restore.
