# Names that collide could end any node

Every hash table had the same public seed, so one command with 200,000 colliding names kept a worker busy until the watchdog ended the node.

**How it showed.** In `tools/defects/colliding_names.py`, a user with no rights sends each node one `SUNIONSTORE`, and all three end.

**The cause.** The core's tables used foldhash with its fixed seed, so that the simulator would replay. Under that seed, all names that end in a certain 16 bytes have one hash, and a table of them takes time by the square of their number.
The command's read phase put the names in a set before any right was checked.

**The fix.** The tables take [one seed for the process](../../../core/model/src/types/hashing.rs). The `tallyport` command draws it from the system's entropy before it does anything else, and panics if a table was used earlier.
The simulator and the tests set none, and hash exactly as before. The pipeline's table of keys, which was indexed by an unseeded xxh3, uses the same seed.
A command with a read phase is now also refused at once if it names a key on which its user has no right. Other commands are only compiled before the check, which takes time in proportion to their length.

**The tests.** `names_that_collide_under_a_known_seed_end_no_node` runs the real binary, since only that chooses a seed. `a_command_that_reads_first_is_refused_before_its_steps_are_worked_out` shows the earlier check.

**Wrong guesses.** A seed for each table, passed in as the core's other randomness is, looked purer. But several parts compare hashes that were made in different places, so they need one seed, and hundreds of constructors would have needed an argument.

**The cost.** Each hash reads one more word of memory, which was not measured. No format changed. The early refusal says "access the key" where the later one says "read" or "write".
