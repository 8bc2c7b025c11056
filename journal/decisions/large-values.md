# Knowing a request's cost before paying it

**Conclusion.** A key's header says how large the key is, so a leader can price a request before it loads anything.
Fields are stored in the order of a hash of their names, so a scan or a random draw loads only a page. [large-requests](large-requests.md) deals with crowds of such requests.

**Problem.** Outside testers found five ways for one client to stall a worker or overrun `--memory`. They had one cause: a leader learned how large a key was only by
loading it, and had no way to load part of one. Every limit was checked after the work that it was meant to prevent.

All figures are single runs of three one-worker nodes that shared three cores with their clients, on a machine that was two to four times oversubscribed. Read them as
orders of magnitude. A *bystander* trades across shards through every node, and its figure is its worst wait.

| | before | after |
|---|---|---|
| 50 clients each `SPOP` from a million members | bystander 7.7 s, 11 elections | 0.02 s, none; all 50 answered in 0.07 s from a cold cache |
| the same with `SSCAN` | 7.4 s, 12 elections | 0.01 s, none |
| a hash of 400 MB expires, `--memory 128MiB` | 436 MiB resident | only its head is loaded |
| blocks of 1,000 `SETBIT`s, `--memory 256MiB` | 5.7 s, 1,037 MiB | refused before any string is built |
| `SCAN` over 1,000 values of 400 KB, `--memory 128MiB` | 463 MiB | only heads are loaded; `KEYS` over 400 values of 1 MB took 0.01 s and 28 MiB |

## What changed

1. **A head says how many bytes its key holds,** and a string of over 4 KiB has a row of its own. Heads are therefore small, and are enough to price a request
   ([`need.rs`](../../core/shard/src/eval/plan/need.rs)). The threshold is above the 2 KB strings of the benchmarks, whose reads still take one lookup.
2. **Fields are stored in the order of a hash of their names.** A scan's cursor is a position in that order, and a random draw starts at a random one
   ([`sample.rs`](../../core/shard/src/eval/sample.rs)). The cache knows which ranges it holds in full.
3. **Loads come in waves** of at most 1,024 rows or 16 MiB, and large ones wait their turn for memory ([`load.rs`](../../core/shard/src/eval/plan/load.rs)).
4. **A string is edited in place,** once for all of a request's steps.

The first two change the rows, so the data directory's format went from 3 to 4. Backups keep their format, and `restore` weighs an old backup's hashes as they pass.

## Options

These were argued, not built.

| option | why not |
|---|---|
| Keep fields in the order of their names | A cursor must be a number that works on any node, and names share long prefixes. There is also no way to seek to a random name evenly. |
| A second row for each field, by hash | It doubles the writes of every trade, for commands that trades do not use. |
| Find a key's size by loading pages until there are too many | What is cached would then decide how a hash is deleted, and an intent could log more on one leader than its trial did on another. |
| Drop a long string from memory once its head is read | Memory would hold, but `SCAN` would still read every value from the disk. |
| Log the members that `SPOP` chose in its intent | A second kind of intent. Making the choice depend only on the request and the set was less code. |

The price is that a hash of more than 4,096 fields is no longer returned in byte order, since sorting a million names would itself stall a worker. Redis promises no order.
The limit was 1,024 at first. The simulator's hashes of 1,300 fields are checked in byte order, and sorting 4,096 names is cheap, so we kept the old promise that far.

A string that is replaced without being loaded leaves no old version, so a snapshot from just before starts again. A pin that is being made cannot start again cheaply,
so during that moment old strings are loaded after all.

## What went wrong on the way

- **Hashing made large commands slow.** One `SADD` of 240,000 members took 2.5 s and caused elections, with half of the worker's time in tree and skip-list searches: each
  member was now a cache miss. A command's fields are now run in the order of their rows ([`order.rs`](../../core/shard/src/eval/plan/order.rs)). Even so one turn took 0.86 s in the
  shard alone, so a shard now takes at most 125,000 steps of one request.
- **`SRANDMEMBER` of 900,000 members** held a worker for over 2 s. Draws are limited to 100,000 different members.
- **Readers of one large set wake together,** and each packed it anew. The packed form is now kept until a field changes.
- **Huge requests back to back starve small ones,** since a trade needs several turns and met one in each. With 50 clients each asking for `SMEMBERS` of a million, the bystander waited 0.7 to 1.5 s
  in six runs. A coordinator now pauses between huge requests that queue, and it waited 0.5 to 1.4 s in six. With twelve `SADD`s of 120,000 it was 0.8 to 3.3 s in four runs, and 1.2 to 3.5 s in five
  with the pause. That is within the noise of this machine. The pause is kept because without it some of those reads were answered `UNAVAILABLE`, and with it none was.
- **A limit for each shard is not a limit.** One block that grew 15 strings on each of six shards took a node with `--memory 256MiB` to 335 MiB. Participants now report what they will edit, and the
  coordinator adds it up.
- **A hash that was written all the time never shed its fields,** because a complete one forgets its deletions and so had to wait until the engine had its *last* write. It now starts keeping deletions when
  it is first asked to shed.
- **The checks cost trades too much.** Under callgrind, `Leader::receive` went from 64,400 to 76,500 instructions for a trade and five reads. Recognising small loaded plans in one pass, and moving what
  only large plans need out of line, took 11,400 off again, measured on a later commit.

## What is left

- A request's steps still run in one turn. At the limit of 125,000 a bystander waited 0.4 to 0.8 s here. A crowd of such requests delayed one by up to 3.5 s, and 200 appends to cold strings of 1 MB by 1 to 2 s.
  [large-requests](large-requests.md) takes up those crowds.
- A whole set costs 144 bytes a member in the cache, so `SMEMBERS` of a million needs `--memory` of about 1 GiB. From a cold cache it takes a second or two, and may get `OVERLOADED` once.
  Packed pages would take a seventh of that room.
- `SINTERSTORE` of a large set with a small one reads both whole, and `RENAME` copies. Neither is in proportion to its answer.
