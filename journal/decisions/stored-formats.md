# Stored formats: fixtures, golden bytes and migrations

A release opens the directories of `fd0a86f8` (format 10) and `dffd4bf` (format 7) by migrating them as it starts, and a migration may be killed at any point. Clusters that those releases really wrote are checked in, and so are golden bytes for every stored type.
One thing cannot be migrated, which is an unfinished parallel commit of format 7. A node that holds one refuses, untouched.

## The problem

`fd0a86f8` refused the directories of `dffd4bf`, and no test noticed a changed encoding. The number had not followed the format either. It rose three times between those commits, while 13 stored types changed.

## The fixtures

[`write_fixture.py`](../../shell/cli/tests/stored/write_fixture.py) has a release's own binary run a secure cluster of three nodes, kills it amid twelve streams of transactions, and packs the directories. It then lets the release recover, and records its answers to about a thousand reads. So the expected answers come from the old release, and not from a model of it. Each archive takes 215 KB.

The hard part was starting the unpacked files, since a node works hard to notice that it is a copy.

| way | why not, or why |
|---|---|
| As a copy, at new addresses | It is legitimate, and is tested for the cluster that stopped cleanly. But a copy gets a new ID, which refuses every cursor, and an upgrade keeps the ID. |
| At the old addresses, with `trust-disk` | It forks the history, so it tests a disaster and not an upgrade. |
| Editing the fingerprints in the files | They would no longer be what the release wrote. |
| **One preloaded library for the writer and the reader** | It gives both the same machine and the same birth time for the engine's folder. The product runs with no flag, as after an upgrade with a reboot. It also notices a change in how fingerprints are taken. |

The certificates are made afresh by each test, since stored ones would expire. A test of the fixture itself shows that the kill left over 100 unapplied entries and several open intents on one node.

## Golden bytes

Samples written by hand would need about 90 constructors, and nothing would notice a missing variant. `serde-reflection` was considered and not tried: it gives shapes and not bytes, keys types by their short names, of which several repeat here, and must be told of each nested enum.
So [a small deserializer](../../tools/golden/src/sampler.rs) poses as the input, and walks every variant of everything that a stored type contains. An enum inside another type's sample always takes its first variant, so a new variant adds one line to one file.

Run against `dffd4bf`, the same tool listed the changed types in a minute. That list is what the migration was written from. It cannot see a change of meaning, and two of those were found only by reading: the bits that count recoveries had moved, in terms from 44 to 48 and in the map's versions from 40 to 48.

## Migrations

| option | verdict |
|---|---|
| Decode old bytes wherever they are read | The core would carry every old type for ever, and old entries would cross the network. |
| Convert in place, with a bookmark | The log and the engine cannot commit together, and a failure halfway would leave files that neither release opens. |
| Back up and restore | It loses history, users and cursors. It remains the way for formats 3 to 6, 8 and 9. |
| **Convert into a draft, and commit by the identity** | The draft's engine shares the old tables by hard links, so only the log and the rewritten rows take space. |

The draft's files are linked into the old folders, and the folders are not swapped, because a new folder looks like a copied disk. The draft is named after its node, since a directory that is set aside and begun again must not install its predecessor's draft.
The test kills a node before each of its calls that change a file, one run for each, and compares all that the directory then holds with an undisturbed migration. A kill keeps unsynced writes, so the order of the syncs is only reasoned.

The fixtures have never changed their members. So a cluster of five was run once on `dffd4bf`, recovered from the loss of three, grown and shrunk, and given 30,000 trades with history. With 177 MB in its engine and 97 MB in its log, a node migrated in 1.7 s. The sums and the feed were whole, and a node could be added and another decommissioned afterwards.

### What format 7 needed

- **The map's stamp** is the hash of its last delta, which a node outside the map's group does not have. Stamps of zero everywhere would have left each node refusing the next delta for ever. So each stored delta is emptied, and the stamp follows from the version alone.
- **A membership's generation** did not exist. Zero would let a leader with a stale map undo a move, so it is that of the newest member, as the old rule had it.
- **An intent's coordinator** is unknown, and is given an address that never answers. The anchor settles the intent.
- **Cursors** had no fingerprint of their past. A cursor of that length is taken on trust, as it was then.
- **Parallel commits** were decided by the votes of all their shards. No replica can settle one alone: dropping the vote would let the anchor abort a commit that was acknowledged. Keeping the old protocol in the core for one start was not worth it, so a node whose log ends with such an intent refuses.

**A wrong guess.** Parallel commits were thought to need slow links, so the first fixture was written with the default settings. On a busy machine the release chose them by itself, and the migration refused the fixture. So a crash under load commonly leaves some, and the runbook says to let the old release settle them first. The fixtures are now one with `never` and one with `always`.
