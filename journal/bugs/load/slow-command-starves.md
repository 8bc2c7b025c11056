# A slow command that reads first can still starve

This bug is open: a command that needs over half a second from its read to its commit gets `OVERLOADED` from a healthy shard, if its source is written all the time.

**How it shows.** On five nodes that shared five busy cores, two connections copied a hash of 40,000 fields while six wrote it. Nine copies of ten were refused, with no effect. No write was refused, but some took 1.4 seconds.

**The cause.** A [reservation](starved-rename.md) lets a writer through once it has waited for 500 ms, and ends after 600.

**Why it is open.** Writers have the same 2 seconds as the command, and [holding them back for longer](held-back-too-long.md) gets them refused in its place. A lock from the read to the commit has not been tried.

**A fix that failed.** Writers were held back for 900 ms, and a reservation lasted a second. In scripted tests a command of 700 ms then committed, but a writer got `OVERLOADED` in its place.
So a busy writer's pause was also limited to 375 ms. The writers then came back in time, and a command of 950 ms committed, but one of 1,100 ms was still refused, since its first try is always wasted.
That only moves the limit. It also takes away the growing pause that protects every full queue. Its effect under overload was not measured, and it was not kept.

**The test** is `expected_failure_a_command_that_takes_most_of_a_second_to_read_commits_beside_a_writer`.
