# Moving in from Redis

**Conclusion.** `tallyport import` is an ordinary client of both sides. It finds keys with `SCAN`, learns of changes from `CLIENT TRACKING`, and copies each changed key again. It copies states and never replays commands, so it does not matter which commands the game sends to Redis.

## The problem

A studio's data is in a Redis that cannot stop for longer than a short switch. The copy must be checked, and nothing may be left out in silence.

## How to read, and how to follow

Only the chosen design was built. The others were judged on paper.

| option | for | against |
|---|---|---|
| Act as a replica, with `PSYNC`. | It gives one snapshot, and a change to a huge key costs little. | Redis must fork. Each release's dump format must be decoded. Every command in the stream must exist in Tallyport and mean the same, and one `BITFIELD` or `SORT ... STORE` would end the import. Verifying needs a second reader anyway. |
| `DUMP` and `RESTORE`. | It takes one command for each key. | A huge key stalls Redis, and passes the limit on one request. |
| Keyspace notifications. | They work before Redis 6. | They need `CONFIG SET` on a production server. |
| **Ordinary reads, and broadcast tracking.** | A read-only user is enough, and one reader serves for copying and for verifying. | A changed collection is read again in full, and the copy is consistent only once the writers stop. |

Tracking is on even without `--follow`. That leaves one path, and lets verification tell a key that changed from a key that was copied wrongly.

## Writing

A plain pipeline would be simpler, but a write that was answered `UNKNOWN` can land after a later round's, a resent `RPUSH` pushes twice, and the deployment guide turns on `require-ids`. So each write is in a block with an ID. Keys are sorted by slot 32,000 at a time, so that a block touches few shards.

## When to give up

A replica whose master restarts empty deletes everything. The import fails instead, and keeps its copy, whenever it may have missed a change. It has no code to resume, since running it again with `--replace --delete` does that. Without those flags it refuses to overwrite a key that differs, so a command that is repeated by mistake after the switch overwrites no trade.

## What went wrong

The first version lost about one change in 700. After each round it sent `INFO` on the tracking connection, and the library dropped any push that came before the reply. The import's own verification could not see that, since it compares only the keys that it has heard of.
A test with a random writer passed once and then failed, because it wrote most keys again. A test that writes each key only once failed three times in three. All pushes now go through the library's channel.

## Verifying a large key

The first version scanned Redis, and looked each item up in the cluster. Scanning the cluster, looking each item up in Redis and then comparing the counts proves as much. For four keys of a million items, verification fell from about 36 s to 20 s.
That is one run of each on a busy machine. The copy itself, whose work did not change, took 65 s and 54 s in those runs, so part of the gain is noise. The import used a tenth of the time on one core for large keys, and a quarter for small ones.
