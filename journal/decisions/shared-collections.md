# Locking members, and sharing a list

**Conclusion.** Steps that name their members lock only those, and the `RPUSH` clause of `TXN` shares its list. A commit that is applied out of its turn leaves a note in the collection's *tail*, and later steps merge the notes.
A commit merges only within a fixed allowance, and [longer tails are merged by commits of their own](../bugs/transactions/tails-end-cluster.md).
Every row still changes in the order of timestamps, so the undo log, pins, history, backups, restores, standbys and splits needed no change. [The manual](../../docs/internals/collections.md#sharing-a-collection) has the rules.
On three nodes that shared three cores of a very busy machine with their client, a payment with two sorted sets and a list took 332 and 375 µs of processor time, and one with two hashes 245 and 230. That is a ratio of 0.74 and 0.61. With the two sorted sets alone it was 0.82 and 0.70.
Rates there swung by a factor of two, so **no ratio of rates has been measured on quiet cores.** In closed loops on those cores, `peak --indexed` made 7,300 to 12,100 transactions a second where `peak` made 17,700 to 22,600, and its check passed.

## The problem

A payment that also wrote two hashes made 20,700 a second, and one that wrote two sorted sets made 1,100, though no two named the same member. Only one of the sets can be the anchor, and the other was held whole for two rounds.

To lock members is easy. The hard part is that intents are applied as their outcomes arrive. If the commit at 10 rewrites a leaf and then the commit at 5 rewrites it again, a snapshot at 7 cannot be rebuilt from old values of rows, and a restore that replays by timestamp ends with the wrong leaf.
A list is worse, since even its newest state would have the wrong order.

## The options

Only the last was built. The others were weighed by reading the code.

| option | why not |
|---|---|
| Apply each key's commits in order, by keeping an intent until no earlier one is open. | An anchor's commit would have to become an intent on its own shard. One lost anchor would hold up every later sale, with its wallets. It would let blind `ZINCRBY`s share even one member, which the chosen design does not. |
| Record only the members' rows, and derive the tree wherever it is needed. | Each snapshot would undo the tree by edits. A restore would sort every set, and a standby would run the tree's code. Old backups have trees. It does nothing for lists. |
| Never anchor on a shared collection. | Every plain `ZADD` would drain the set's open intents first. |
| **A late commit writes its member's row and a note. The next commit in order merges the notes.** | **Chosen.** A note's row is named by its commit's position, so nobody else creates it, and whoever deletes it has a higher timestamp. |

A list cannot tell its position even when its commit is the newest, since an earlier one may be open. So every shared append leaves a note, and a note is merged once it is below the timestamp above which all open intents will commit.
The feed therefore shows such an element twice: as a long position in its own transaction, and as a move in a later one. To hide the move would have left consumers unable to follow the list's positions.

The kind and the lifetime of a key are not rows, and cannot be undone in any order either. So a key is shared only while it cannot begin or end. Open removals are counted against its size, as debits are against a counter.

## What went wrong

- **Waiters stayed asleep behind a lock that they no longer needed.** All who came while a key was missing asked for it whole. The first to wake narrowed its request and held the key, so the next went on waiting for a free key, and so on, one in each turn.
  At 30,000 sales a second in `trades sales`, the first 20 ms had 1,100 conflicts on each key. The run never recovered once a long tail had caused the same convoy, and had committed 5,469 of 8,400. With waiters woken as soon as they could share, it had 40 conflicts and committed 8,325.
- **One slow append pins a list's tail.** The leader now asks that append's anchor for its status, as a reader would, which moves its commit past the present. The cap on a tail rose from 2,048 to 8,192 in the same build, so neither was measured alone.
- **Every exclusive lock on a member made its key hot,** so a sale locked its two sets one after the other. Now only a member on which writers have met counts. That alone did not end the collapse above.
- **Merging at every chance cost more than the append.** A look at a list's tail passes over the notes that the cache has packed and then deleted, and took 65,000 instructions a sale. Now one append in eight looks.
- **A replay lacked rows that its trial had not loaded.** The trial ran as the last commit, found no tail and loaded none. The replay then added two notes of its own, and set out to merge them. The simulator found it in 2 of its first 150 seeds.

## The order of real time

Sharing at first narrowed a promise. A sale is acknowledged once its anchor has committed, and the set's shard hears later. If that anchor's clock was ahead, the next sale could take a lower timestamp, and a snapshot could have the second without the first. A lock on the whole set had ruled that out.

| option | verdict |
|---|---|
| Acknowledge only once the set's shard has heard. | Not built. `OUTCOME`, a resend or a read of the anchor's keys would still tell of the commit sooner. |
| Wait only if the anchor's timestamp is ahead of what the shard's clock must have reached. | Not built. It is a lease, and no answer depends on the rate of a clock. |
| **A write waits for the intents that it finds, as a read of the whole key does.** | **Chosen.** It holds nothing meanwhile, all who came together go on together, and an undecided intent is passed after one lookup. |
| Also anchor every sale on its first collection, so that nobody waits. | Tried, in one line. It gained nothing, and it moves the receipt off the anchor. |

These are runs of `peak --indexed --trades-only --closed-loop --connections 256` for five seconds, on three nodes of two cores each, with the `quick` profile. The rest of the machine was very busy.

| build | commits a second | µs of processor time for each |
|---|--:|--:|
| no waiting | 12,900 and 8,400 | 305 and 391 |
| waiting | 14,800 and 12,100 | 269 and 331 |
| waiting, with one anchor | 12,700 and 13,700 | 307 and 288 |

So the cost is below the noise. A write that waits takes up to about one commit longer. An intent whose anchor has lost its majority stops all writes to its collection, as it did under the whole lock.
A transaction that only reads some members holds up no write of the others, so those two are unrelated, as with the fields of a hash.

## What stands in the way

`scripts/trade-cost sales` counts 423,500 instructions for a sale and its five reads, against 105,000 for a plain trade. It was 472,300 before lists merged less often. Some 55,000 are in `memcpy`, which Callgrind counts by the byte.

| part of a sale | instructions |
|---|--:|
| The two sorted sets' steps, of which their trees take 70,000 | 95,500 |
| The list's step, with its merges | 30,500 |
| Changing the rows in the cache, and logging them | 38,000 |
| The rest, beyond a plain trade: 13 more messages, three more intents, and steps that are decoded three or four times | about 155,000 |

- A tree's nodes are rows, so each is found by name in the cache three or four times, and is parsed and written whole. Nodes that stay parsed in memory would take off most of the trees' cost. They were not built.
- `ZINCRBY`s on one member take turns unless the set is their anchor. Sums of floats depend on their order, so they cannot be held in escrow. Whole numbers could be, with a new kind of change in history.
- A read of a rank merges the tail each time. The last late commits of a burst stay there until the next write.
- A pop or a trim needs the whole list, so a relay that takes events one by one makes the sales take turns.
- A sale has five shards where a trade has two, and waits for the slowest. At 4,000 a second on the same busy cores, the median of `peak --indexed` was 22 to 107 ms while no node was paused, against 5 to 16 for `peak`. How much of that was the machine is not known.
- Each collection is one thread's work, which bounds a single leaderboard however many machines there are.

Removing members from a huge set with little memory is as slow as it was. Emptying a set of 300,000 at `--memory 128MiB` took 10.2 seconds, against 11.1.

## Streams, which are not built

A stream is a tail that is never merged, so it needs less than a list does.

- **Entries.** An entry's row is named by its ID, at one place. The clause `XADD` has a footprint with no members, and adds a note. The ID comes from the commit's position, as a note's name does: its first part is the timestamp in milliseconds, and its second has the rest of the timestamp, some bits of the tag, and the note's number.
  Those are 20, 34 and 10 bits. Two commits with one timestamp and the same 34 bits would collide, so a leader must refuse to prepare an append whose bits equal those of an open one.
- **No header on the shared path.** The length is the head's count of rows, less the rows of groups, which the header counts. The last ID is the greater of the header's and the last row's.
- **An `XADD` that names or returns its ID** locks the key whole, and stores that ID in the header. An ID may be ahead of the clock, so the stream is not shared until its version has passed its last ID. That is the rule which a restored list already has.
- **Readers skip nothing.** A read of a range waits for every open append that could commit below it, or asks its anchor, as any read of a whole key does. So nothing can appear later below the last ID that it returned.
- **`XREADGROUP` must not stop the appends.** It is a read at a timestamp, and then a transaction that locks only its group, as a member, checks that the group's last delivered ID is unchanged, and adds the pending entries. `XACK` locks one pending entry, which is a member too.
- **`XTRIM` and `XDEL`** remove entries that a read has found, so they are removals of members. A stream exists when it is empty, so its header must count as a row that stays. That is the one change to the rule that a collection ends with its last row.
- **Ranges pass over deleted rows,** so the header keeps the first ID, and `XREVRANGE` needs ranges that go backwards, which the engine lacks.

## How it was tested

The simulator's clients make sales on two sorted sets, a set and a list, among pops, deletions, lifetimes, splits and faults. Its model checks every rank, size and order, in reads, pins, the feed and restores.
Its rule that a transaction follows all that was committed on its key holds for the whole collection, under any skew.
The seeds seldom meet that case, and 200 of them passed without the wait. So it is the short test of the mutant `sharers_keep_real_order` that guards it. Its check of strict serializability still takes any two writes of one collection to conflict.
Each rule has a mutant in [`members.toml`](../../scripts/mutants.d/members.toml), which [a short test](../../core/shard/tests/protocol/members.rs) catches. All 14 were caught in a build that switched them on at run time.
With sales made the commonest request, 300 further seeds passed. `peak --indexed` also passed its check after one of three nodes had been paused and another killed.
