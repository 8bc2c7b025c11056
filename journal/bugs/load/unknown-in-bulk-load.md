# A bulk load on slow disks got UNKNOWN

On saturated disks a leader logged more than it could commit in time, so writes got `UNKNOWN` although nothing had failed.

**How it showed.** The test of bulk loads was made to refuse that reply on a healthy cluster, and failed 2 runs of 15 on a busy disk. `tools/defects/unknown_in_bulk_load.py` shows it with syncs of 300 ms and no election. No answer was wrong.

**The causes.** A trace of each `Decide`, entry and commit showed three.

1. With `--memory 256MiB`, the log syncs after each entry of 1 MiB, and begins a new file after every third. A new file takes three more syncs. So three writes in flight took 1.8 seconds to commit.
2. A large write could start with 1.2 seconds left for its reply, and any other with 0.6, however long commits were taking.
3. Nothing bounded the wait for the log. Pressure measures turns, which a slow disk does not lengthen, and each coordinator limits only its own writes. Even a refusal waited behind all of those entries.

**The fix** has two parts.

- A leader [takes a write of more than 4 KiB](../../../core/shard/src/limits/log_queue.rs) only while it has no more uncommitted than 256 KiB, plus what it has both proposed and committed in the last half second. Other such writes wait in order for up to half a second, and are then refused as busy.
- A coordinator times the commits of such writes. A write for that shard then [leaves three times the slowest](../../../core/coordinator/src/context.rs) of the last 5 seconds for its reply, up to 1.8 seconds, and a large one 0.6 more. One that has too little time left is refused before it is sent.

These are the replies `UNKNOWN` and `OK` to 96 clients that wrote to one shard, with syncs of 300 ms. The first two columns are of 20 seconds, and the last of 15.

| load | before | the second part alone | both |
|---|---|---|---|
| 1 MiB, three workers | 1 and 40 | 0 and 41 | 0 and 26 |
| 100 KiB, three workers | 659 and 81 | 340 and 261 | 0 and 110 |
| 1 MiB, twelve workers | 173 and 10 | 60 and 18 | 0 and 20 |

[Three gaps in this fix](log-queue-gaps.md) were closed later.
A load on many shards of the same disks [needed more](unknown-on-shared-disks.md).

**The tests** are `a_bulk_load_on_a_slow_log_is_refused_and_never_left_in_doubt`, `writes_wait_for_the_log_in_order_and_small_ones_do_not_wait` and `a_write_leaves_as_much_time_for_its_reply_as_the_last_commits_needed`.

**Wrong guesses.** Starving the nodes of processor time does not show it. The second part alone passes the script, and leaves most of the bug.
Timing small writes too made a coordinator refuse the backlog of one stall. Leaving only twice the slowest commit was too little for the first new log file.
With room for only one write to wait, the coordinator that had just been answered always took that place, and a whole node's clients got nothing.

**The cost.** Where a commit takes more than a quarter of a second, because of the disks or the distance, a shard has only one or two large writes in flight. Six shards with `--memory 2GiB` and syncs of 300 ms stored 7 to 9 MiB a second instead of 12.
For 5 seconds after a write of more than 4 KiB has taken over 200 ms, writes for its shard stop waiting sooner: at worst after 0.8 seconds, and large ones after 0.2. A leader holds up to 5 MiB of writes that wait, or one larger write more.
