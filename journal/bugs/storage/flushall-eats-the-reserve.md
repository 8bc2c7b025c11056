# One FLUSHALL used up the reserve of full disks

A `FLUSHALL` of small hashes logged more than the reserve of small disks, and a full shard now deletes each of them by one change.

**Who found it.** An independent model's test of [the ration of deletes](deletes-eat-the-reserve.md). The last release has the bug too.

**How it showed.** Disks of 200 MiB filled with 35,000 hashes of 22 fields. `FLUSHALL` got `OK` and left no space, and reads, deletes and writes then failed, after a restart too. On three nodes that happened in about half of the runs.

**The cause.** A request is admitted whole, on all of its shards at once. A collection whose names came to under 1 KiB was logged field by field, so this one logged about 40 MB, and the reserve is 20.

**The fix.** While disks are full, and for a minute afterwards, one change deletes any collection whose names come to 128 bytes. What a request logs then depends on its keys' names, and hardly on what they hold.

**The cost.** In that time the engine gets more deleted ranges, which slow reads until they are compacted. An independent model's test found that a node which restarts just after 300,000 such deletes takes 10 to 15 seconds to serve, against 0.7. That is `deleted_small_hashes_stall_recovery`, and it is open. By reading, each range makes `Folded::forget` go through all of a checkpoint's outcomes.

**The tests** are `tools/defects/flushall_eats_the_reserve.py` and `a_full_shard_deletes_small_collections_by_one_change_each`.

## What is left

A request is still admitted whatever its size. So one whose keys' names alone come to much of the reserve can use it up, as can one that removes as many bytes of single members.
`flushall_of_long_keys_eats_the_reserve.py` shows that with keys of 180 bytes on disks of 200 MiB, and is expected to fail. With keys of 300 bytes, that `FLUSHALL` is refused with an error and takes no space.

Such a request should be refused. A fixed limit would refuse what a large disk can well afford, and a leader knows neither how much its followers have left nor what the request logs on other shards. There was no time to tell it.

The margin is thin for smaller requests too. Pipelines of ten `DEL`s, each of 1,000 sets of 20 members, took disks of 200 MiB down to between 0 and 7 MiB. Writes resumed in all of six runs. Before the fix they resumed in five of six.
