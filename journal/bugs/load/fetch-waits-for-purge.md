# Shards committed nothing while the log was being purged

No entry could be read back during a purge, which can take seconds, so bulk loads got `UNKNOWN` with no fault, and reads now go on beside it.

**Who found it.** CI. `pipelines_of_large_values_stay_within_memory_while_a_follower_catches_up` failed now and then, even when it had the disk to itself.

**How it showed.** It failed once in 17 runs on a busy machine, in a run whose slowest sync took 0.35 seconds. A build that printed every replica which stood still for half a second then found long stalls in runs that passed, with no slow sync at all. The replicas that caused them were waiting for a fetch.

**The cause.** When a worker's memory for entries is spent, its replicas drop them and read them back later. Until then a follower takes no entry, and a leader proposes none and cannot feed its followers.
A fetch and a purge excluded each other, so that no file was reused while it was read. But under a bulk load a purge first copies many live entries, with several syncs for every few megabytes.

**The fix.** A [fetch](../../../shell/storage/src/log.rs) takes no lock. [Each read](../../../shell/storage/src/log/files.rs) checks afterwards that its file still has its name, and fails if not. The fetch then tries again, and finds the entries in their new place. Only a failure with no purge under way counts as damage.

These are runs of the unchanged test, two at a time on four cores. A hiccup adds 350 ms to each sync for 1.6 of every 8 seconds.

| disk | runs | longest stall before | after | `UNKNOWN`s before | after | runs that failed before | after |
|---|---|---|---|---|---|---|---|
| as it was | 10 | 0.85 to 1.65 s | 0.65 s once, else under 0.5 | 0 | 0 | 0 | 0 |
| with hiccups | 8 | 2.1 to 3.4 s | 1.6 to 2.1 s | 25 | 0 | 4 | 1 |

The count of `UNKNOWN`s includes the phases in which the test allows them. The one failure afterwards was `UNAVAILABLE`, and the stalls that remain are the hiccups themselves: five slow syncs in a row. So [the bug on saturated disks](unknown-on-shared-disks.md) stays open.

**The tests** are `entries_are_read_back_while_a_purge_is_under_way` and `a_reader_gets_nothing_from_a_file_that_has_been_reused`.

**Wrong guesses.** The disk had been blamed. The failing run had also just abandoned a leader transfer, which looked like the cause. Leaving large writes more time for their replies would not have helped: those that got `UNKNOWN` had been given over two seconds.

**The cost.** Each read of the log looks a name up under a mutex.
