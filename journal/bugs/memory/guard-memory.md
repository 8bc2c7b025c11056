# Guards on long strings took a node beyond its memory

A cache now lets go of a long string although requests pin its key, and the threads that read such strings share their free memory.

**How it showed.** In `tools/defects/guard_memory.py`, five hundred clients send transactions with guards on ten of 1,200 strings of 1 MB. A node of 256 MiB with four workers reached 591 MiB, and after the first fix still about 300 MiB.

**The causes.** A request pins its keys while it waits for memory or for a lock. With enough of them waiting, every key was pinned, so no string that had been loaded could leave.

The rest was free memory. Both allocators give each thread an arena, and each of the sixteen threads that read from the engine kept several megabytes that no other could use. These are the MiB in `/proc/PID/smaps` at the node's highest points:

| | in use | resident | with shared arenas |
|---|---|---|---|
| the C library, for RocksDB | 52 | 125 to 140 | 65 to 80 |
| jemalloc, mostly for the caches | about 50 | 105 to 125 | about 100, with larger caches |
| the peak of the whole node | | 291 | 215 |

**The fix.** A pinned key sheds its long string, as a large hash sheds its fields, if the engine has it and it has no recent versions. Every request already loads what it lacks just before it runs.
[The allocators](../../../shell/cli/src/allocator.rs) now put all blocks of 128 KiB or more in one arena of jemalloc, and give the C library one arena for each 256 MiB of `--memory`.

**The tests** are `a_long_string_that_an_intent_pins_is_shed_and_its_commit_is_right_all_the_same` and `one_thread_reuses_the_long_strings_that_another_has_freed`.

**Wrong guesses.** The memory that is set aside for loads was not at fault. It bounds what is on its way in, and is given back once that has come.
Giving every freed block back to the system at once also keeps the bound, but each read then faults its pages in, and the crowd committed from none to eight times a second.
Shared arenas do not make shedding needless. Without it the node reached 1,231 MiB, which is all of the strings.

**The cost.** Strings that do not fit are read again and again, where they used to stay beyond the bound. The crowd commits about 130 times a second, where it did over 2,000 with five times the memory, and the rest are answered `OVERLOADED`.
On a node with little memory, RocksDB's threads share the C library's locks. What that costs was not measured.
