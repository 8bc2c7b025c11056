# Tests that are quick and can fail

**Conclusion.** `make test` runs its stages side by side, builds tests without LTO, and shares one RocksDB. About 190 scripts of fixed bugs gate it, and one scenario really drops unsynced writes.
Every time below was taken while other work kept the 32 cores at a load of 25 to 100, so the CPU times mean more than the wall times. The old `make test` was not timed as a whole.

## The problem

At `fd0a86f8` each stage waited for the one before, and 46 test programs were linked with full LTO. Six seeds had to go on failing, so any change to the core failed four tests.
The only defect scripts that ran were the 20 open ones, which were "open, as expected" even with `/bin/false` as the binary. No scenario could notice a missing sync, since `kill -9` leaves the page cache whole.

## What each change gains

| change | before | after |
|---|---|---|
| One RocksDB in a cache | 31 CPU-minutes for each profile and checkout | The same once for each machine, in 94 s |
| LTO for `tallyport` alone | `simulate` and `tallyport-faults` also took 220 and 82 s to link, beside its 383 s | Both are built with `quick`. |
| Tests in `quick` | 46 links with LTO | Every test program was rebuilt in 89 to 158 s. |
| cargo-nextest | One test program at a time | 1,301 pure tests take 193 s, which is the length of the longest. Installing it costs 6.5 CPU-minutes once. |
| All fault scenarios side by side | Ten ran alone, for about 8 of the 19 minutes that all take in turn. | Three run at once, so about 7 minutes are expected. Most average under three cores, and *sick-machines* and *bad-disks*, which already ran beside others, were among the busiest. |
| Faults, defects and clients at once | In turn | The defects (230 s on six cores) and the clients (260 s) should end within the faults' time. |
| `make check` | None | 132 s, including a first run of clippy and a rebuild of the tests. Its 1,573 tests take 41 s, and 200 seeds take 15. |

Exporting `ROCKSDB_LIB_DIR` from the Makefile would have been simpler than writing a file that Cargo includes. But a plain `cargo build` after `make` would then compile RocksDB again.
The price is that the file goes stale when RocksDB's version changes, until the next `make`.

## Which scripts gate

All 286 scripts took 6,500 s of wall time and only 1,970 of CPU, so many fit side by side. Their conditions were read, by a model, and a script was marked `timing` if it compares rates, bounds a reply's time, counts elections, allows no refusal under load, must win a race, or has little memory to spare.
The rest were run on six crowded cores, which is harsher than `make test`.

| run | jobs | held | did not hold |
|---|--:|--:|---|
| every fixed bug, at `fd0a86f8` | 12 | 264 of 266 | `absent_members` saw 4 elections, and `guard_crowd` too low a rate. |
| the gate, with a `quick` binary | 20 | 187 of 191 | `feed_long_values` got `OVERLOADED`, and `resent_large_pipeline` ran out of its 3 seconds. Two more were mistakes in the trial's own set-up. |
| the same, at a load of 90 | 20 | 193 of 194 | `console_history_memory` reached 264 MiB of 256. It reaches 234 to 245 at `fd0a86f8`, and 222 to 249 since. |
| the same, stopped near its end | 20 | 169 of 170 | That script again, with 291 MiB. |

Reading alone therefore missed three. They and three like them were marked, and none was relaxed. Four runs cannot show that the rest never fail by chance.
Open scripts cannot fail, so they run only in `make defects`. With `/bin/false`, all 286 scripts are errors.

## Seeds

The six seeds became [scripted](../bugs/old-disks/sole-heir-crashes.md) [tests](../bugs/load/throttled-by-one-wait.md), or were [fixed](../bugs/simulator/operator-asks-newcomers.md), or [had one](../bugs/connections/late-deep-in-pipeline.md).
The overload tests still use picked seeds. Their 17 scenarios passed 49 of 50 runs with other random courses, so about three changes in ten that alter every course will fail one. The two expected failures kept their assertions in all six runs.

## Power cuts

*power-cuts* pauses its nodes, shuts their ext4 volumes down without flushing the journal, kills them, and mounts the volumes again. Each cut checks that an unsynced file is really lost.
`fd0a86f8` kept every promise. With `fsync` and `fdatasync` replaced by empty functions, the cluster got over the loss of one node, and never recovered from that of three.
Writes that reached the loop device without a flush survive, so this does not model a disk's own cache.

## A power cut that did not end

`power-cuts` failed once beside the defect scripts: a node got `EIO` from its volume after the power had come back. The kernel's log showed no unmount after that volume's shutdown.
A script had unshared its mounts meanwhile, and so held a copy of the volume's. `umount` then released nothing, and `mount` found the same dead file system. Three commands reproduced that with no node.
Each stage now has mounts of its own, and the scenario is unchanged.
