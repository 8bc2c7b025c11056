# The cost of a write

**Conclusion.** A worker mostly waits for memory, and no one place holds much of that. Overlapping the loads of many keys, keeping recent attempts together, and a row of smaller changes each took at most 3% off a worker's time.
Together that is about 5%, by noisy profiles, and **the aim of halving a trade's cost was missed.** The commit protocol and all stored bytes are unchanged.
Later work, in which prefetching did gain, is in [waiting-for-memory](waiting-for-memory.md).
The data path has since been [rebuilt](shard-data-path.md). A leader now does ask the engine for a receipt before it makes a job, which this entry withdrew.

## The problem

A trade and its five reads took 163 µs on three nodes, where the hardware needs about 38. They made 30 messages and 79 allocations, and copied 165 KB.

## How it was measured

The runs were on 2027-01-08, on eight cores of an AMD EPYC virtual machine whose other 24 were overloaded. One build committed from 5,700 to 13,600 trades a second within half an hour.
So two builds ran **at once**, each as three nodes of one core, under `peak --async --closed-loop --connections 768 --players 50000` for 6 s. They had thin LTO and no compiler's profile.
Even so, the ratio of their rates varied by 15% either way. A change's gain below is therefore the fall in the `perf` samples of the files that it touched, scaled by those of code that no change touched.
The machine has no counters of instructions, and the one try at running a node under Valgrind ended in a segmentation fault.

## What each change gained

| change | of a worker's time |
|---|--:|
| [Fetching the keys of up to 32 messages together](../../core/shard/src/mvcc/cache/prefetch.rs), less what that costs | 1.5 to 2.7% |
| A table of attempts for each 67 ms, where one held three seconds of them | up to 1%, and nothing in one run of three |
| Building rows' names in place, and checking a key's slot once for all of its steps | 0.2 to 0.3% |
| Short blobs as three aligned words | 0.2 to 0.3% in `memcmp`, and otherwise within the noise |
| Timestamps and node IDs encoded as whole words; reusing a batch's list of effects; noting a decision in place; decoding changes by hand | each within the noise |

At `b2a4efc7` the rate was 1.17, 0.97 and 1.12 times that before any change. The workers' scaled time outside the kernel was 0.90, 1.02 and 0.99.
That commit also has the two withdrawn changes of the next section. **The build without them was not timed.**

Reading the head of an envelope one byte at a time made it dearer than the varints had been. Reading it by words took back about 0.4%.

## Withdrawn

**Holding messages for shards until the turn began** (`ba1e1b7c`) let the core fetch their keys by itself. It also let a leader **ask the engine for a receipt before it made the job** (`3be92ca7`), so that the job was not parked, which saved about 0.4%.
But the simulator's `a_flood_for_a_hot_key_stretches_no_timeout` then failed. With both changes it failed on four seeds of four, and with both switched off on one of four, which is not the test's own.
The measure of [lateness](lateness.md) peaked at 12 ms where it had mostly peaked at 8, and it stretches timeouts above 10.

I guessed that probes were being taken out of order, and `cb5cbc2e` showed that guess to be wrong. Which of the two changes is to blame was not found. The driver looks ahead in its own queues instead, and the core sees its inputs in the same order as before.

**Editing a packed hash in place** (`5ef03d9a`) left the time in that code as it was, at 4.8 against 4.6 µs and 5.5 against 5.8, and took 0.3% off the allocator's. That was not worth the spare room in every hash.

**Folding a checkpoint's changes as they are decoded** (`04443a94`) took the stage's own code from 2.2 to 2.6 µs in one run, and from 5.5 to 5.2 in another.

## What gave nothing

| tried | result |
|---|---|
| Having LLVM copy up to 256 bytes without a call (`-max-store-memcpy=16`, with `x86-64-v2`) | `memmove` fell from 8.5% to 3%, and its callers rose by most of that. The rate was 0.99 and 0.97. |
| Larger thread caches for jemalloc (`tcache_nslots_small_min:256`) | 0.8% of a worker's time. Each thread could then keep tens of megabytes, which a small node cannot spare. |
| Two workers on a node of two cores | 0.79, 1.08 and 0.75 of the rate with one, in turn. Neither can be pinned, and system calls rose from 13% of their time to 23%. |
| One led shard for each worker, in place of four | 0.90, 0.98 and 0.89, in turn, while the host was slowing down. That settles nothing. |

These were flags and settings, so no commit holds them.

I had guessed that copying the 216-byte envelope was dear because each copy is a call. The first row shows that it is not, and the time is probably the wait for the lines that are copied.

## Not built

- **Arrays of `Resolve`s and `Resolved`s.** By arithmetic, an entry at the ceiling of 3 × 4 cores holds about five commits, whose ten `Resolve`s go to 17 other shards. An array for each pair of shards would hold little more than one.
- **One append for all of a worker's shards.** Their appends already share a packet and a sync, and all of Raft is about 5% of a worker's time. Only one entry for several shards would save much, and they could then not fail apart.
- **Steps that are encoded once.** Cloning, encoding, decoding and dropping steps come to about 2.5% of a worker's time, reads included. The shard must still decode them, and an intent omits the values that its guards compared.

## The fall between `fd0a86f8` and `279593a1`

On a quiet machine the later one was 4 to 5% slower. Their profiles show no single cause. Of a worker's 132 µs, checking that each key lies in its shard's range added 0.6, searching the slot map 0.2, the longer envelope 0.6,
and noting when commands arrive 0.3. That is about a third of the fall, and the rest is below what could be measured. The first three were trimmed as above. What unwinding panics cost was not measured.

## Where a worker's time went

This is from call graphs before the changes, with one worker on each of three nodes. A row includes reads, and the floor is an estimate.

| | share | floor, µs |
|---|--:|--:|
| shards: preparing, deciding, resolving and reading | 31% | 11 |
| the coordinator | 19% | 3 |
| system calls, mostly writes to sockets | 13% | 5 |
| sessions and RESP | 11% | 4 |
| encoding and decoding messages | 7% | 2 |
| polling | 7% | 0 |
| routing and the rest | 7% | 3 |
| Raft | 5% | 1 |

In a run of 50 s, the log's thread took a further 14% of what the workers did, the stage 7%, and flushes and compactions 10%. Three quarters of the log's time is the kernel's.
