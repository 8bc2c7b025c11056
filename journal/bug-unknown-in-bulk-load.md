# A bulk load on slow disks gets UNKNOWN

This bug is open: on disks that are saturated, a few writes of a bulk load get `UNKNOWN` or `UNAVAILABLE` although nothing has failed.

**How it showed.** The test of bulk loads was made to refuse those replies on a healthy cluster. With 96 clients it passed 6 of 6 runs by itself, but failed 2 of 15 when three copies shared six cores and a disk with other clusters.
`tools/defects/unknown_in_bulk_load.py` shows it with syncs of 300 ms and no election. No answer is wrong.

**The cause** was not traced. The likeliest is that more large writes are admitted than such a disk can log before their deadline, and a write that has been sent to its shard cannot be refused any more.

**A wrong guess.** Starving the nodes of processor time does not show it: three nodes on one core, beside six busy processes, gave no such reply.

**The tests.** The script is expected to fail. `pipelines_of_large_values_stay_within_memory_while_a_follower_catches_up` ends with twelve clients on a healthy cluster, and allows them neither reply. No fix has been tried.
