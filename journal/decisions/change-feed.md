# History: a change feed, and each key's past

**Conclusion.** Each shard logs a record of its own part of a commit, in the entry that holds the writes. Records are packed into pages by commit timestamp, and a key's records point to each other.
A consumer keeps only a cursor. With history on, `peak` kept 83 to 85% of its highest rate, and a trade took 375 more bytes on each replica. With it off, a worker runs 0.05% ± 0.4% more instructions.
The engine now [compresses](compression.md) older pages, to about 200 bytes a trade. A page no longer asks every shard, since a coordinator now [keeps a stream from each](feed-streams.md).

## The problem

Tallyport kept only an outcome for each ID, with no time, keys or amounts. A studio could not say where a duplicated sword came from, or take back an exploit.
The feed had to hold whole transactions in commit order, although no node ever sees a whole transaction's effects: the coordinator does not know the old values, and each shard knows only its own keys.

## Where the records live

| option | verdict |
|---|---|
| Read the Raft log | Not built. The log is trimmed within minutes, a moved replica starts without it, and its rows have neither old values nor a transaction's bounds. |
| The anchor logs the whole transaction | Not built. Every participant would send its old and new values to the anchor, on the path of the commit. |
| Each shard logs its own part as ordinary rows | Chosen. It adds no message and no log entry, and elections, moves and restarts needed no new code. |

The first layout on paper had one page for each log entry, in the order of the log. It fails when an intent is stuck. If an anchor is down for an hour, its participants' records arrive an hour late,
and a consumer with no state must read that hour again for every page that it is given. So a page is named by a *bucket* of commit timestamps, 4 ms wide, and a late record goes back into its own bucket.

Pages are in order of time, so they cannot also be in order of slot. When a shard splits, both halves can copy the pages and filter them by key. A cursor is only a timestamp and a tie-breaker, so it will survive that.

## Pages and a chain, against rows

The plain design has a row for each record and an index row for each key that it wrote. Ours has a row for each bucket of each batch. A key's head already has its version, so each record need only point to the bucket of the version that it replaced.
Index rows remain for the two records that such a chain misses: the last before a key is deleted, and an add that is resolved after a newer one.

Both plain halves were built, in `c550a68` and `28be49f`, and removed in `fc174c4`. Three nodes ran on 9 cores, with the data in memory, three times each and in turn:

    HISTORY=1h SERVER_CPUS=0-8 DIR=/dev/shm scripts/bench peak --async --threads 3 --closed-loop --connections 2048 --duration 5 --warmup 2 --players 20000

| | trades a second | CPU outside the workers, µs a trade |
|---|---|---|
| history off | 57,600, 70,200, 53,700 | 21, 17, 22 |
| pages and a chain | 44,800, 59,600, 44,400 | 34, 29, 34 |
| the same, with a consumer following the whole feed | 42,600, 51,700, 43,800 | 35, 29, 37 |
| a row for each record | 61,900, 45,400, 50,800 | 37, 42, 41 |
| an index row for each write | 50,100, 54,600, 49,600 | 44, 44, 48 |

The machine was busy with other work, and **the rates do not tell these layouts apart.** The six workers poll, and the three spare cores hid the engine's work. That work is the last column, which is the busy cores less six, over the rate.
History adds about 12 µs to it. A row for each record adds 8 more, and an index row for each write adds 13 more. We chose by that column, since a node with no spare core pays it in trades.
A profile puts most of the 12 µs in RocksDB's flushes and compactions. Making the records takes the workers under 1% of their time.

## What it costs

| | parent commit | history off | history on |
|---|---|---|---|
| trades a second, median of five (least to most) | 63,500 (54,400 to 67,400) | 64,900 (59,000 to 73,800) | 54,100 (45,800 to 66,200) |
| CPU, µs a trade | 113 | 114 | 141 |

That spread cannot show a difference of 2%. With history off, a commit tests a flag three times and does nothing else. So we [counted a real node's instructions](cost-when-unused.md#method) with callgrind instead.
Build with `cargo build --release -p tallyport-cli --features rustix/use-libc` for that, since valgrind otherwise crashes as rustix looks up the kernel's clock.

| thousands of instructions for a trade and five reads, ± two standard errors | runs | worker thread | whole process |
|---|---|---|---|
| the parent of `3fc5e98` | 14 | 225.0 ± 0.6 | 258.2 ± 1.1 |
| `3fc5e98`, with history off | 12 | 225.1 ± 0.6 | 259.6 ± 1.5 |
| the change | | **+0.05% ± 0.4** | **+0.5% ± 0.7** |

Both are within the limit of 2%. Three more runs gave no count, two because a request was refused under valgrind. On later code, with continuous backups, six runs gave 223.4 ± 2.6 for the worker, and the lines in history's own source files were 0.08% of one profile.
This counts neither the kernel nor followers, to which history adds nothing while it is off.

After 160,000 trades, one replica's engine held 24 MB with history off and 84 MB with it on, or **375 bytes a trade**. A trade's line of JSON takes 456 bytes.
At 10,000 trades a second for 100 s, on overloaded cores, a follower was 59 ms behind at the median and 174 ms at worst. With a retention period of 10 s, the engine stayed between 230 and 345 MB for the last minute of that run.
A page of a key's history took 1 to 5 ms. None of this has been measured on many machines. Each page of the feed asks every shard, so an idle follower costs twenty requests a second to each.

## Readers and admission control

At first a page of the feed passed through no limiter, like an operator's order. Each coordinator now has one more limiter, with a fixed window of one, for pages of the feed and of a key's history.
A turn therefore converts at most one page. The window needs no feedback, because a page takes several turns, and so a busier node serves fewer of them.

We compared the options on three nodes of one worker each, built with the `quick` profile, under `peak` at 8,000 trades a second. All the consumers ran `tallyport changes` from the start, over and over, through one node.
Each figure is one run of three seconds on a shared machine, so differences of a few milliseconds mean nothing.

| option | trades' p50 and p99 in ms: alone | 1 consumer | 32 consumers | thousands of lines a second, for 1 and 32 |
|---|---|---|---|---|
| no limiter, pages of 256 KiB | 2.8, 7.2 | 6.4, 16.9 | 926, 4,047 | 72, 132 |
| **one at a time, 256 KiB** | 2.2, 5.4 | 5.9, 15.6 | 7.6, 29.6 | 77, 96 |
| one at a time, 64 KiB | 2.7, 27.3 | 4.4, 34.6 | 4.1, 10.6 | 38, 50 |
| one at a time, 32 KiB | 2.7, 6.8 | 3.9, 10.0 | 4.0, 9.3 | 21, 28 |
| two at a time, 32 KiB | 2.5, 8.5 | 3.3, 10.2 | 5.4, 15.1 | 23, 34 |
| up to two, following four times the pressure, 32 KiB | 2.7, 9.2 | 2.8, 9.7 | 4.2, 11.5 | 24, 44 |
| up to two, following eight times the pressure, 16 KiB | 1.8, 6.1 | 2.6, 7.8 | 3.6, 10.2 | 22, 25 |

The limiter removes the collapse, and the size of a page sets what is left. A window that follows the pressure gained nothing that we could measure, and could starve a consumer on a busy cluster.

We first chose pages of 64 KiB, and put a backup's pages through the same limiter (`b95a4b5`). An independent test then ran one follower of the feed beside one continuous backup, on a busy machine.
With 6 shards and 8,000 trades a second, the feed fell 8.8 s behind, where it had been 0.1 s. With 48 shards the backup made no checkpoint in 17 s, since each took one round trip for every shard.
A reader that cannot keep up loses data in the end, which is worse than a slower trade. So pages are 256 KiB again, and only `--jobs` limits a backup. In the same test the feed was then 0.1 to 0.7 s behind, and the backup 0.7 to 5.5 s. With 16 jobs, backups made back to back raised the p99 from 7 to 32 ms.
Three more runs of the final code, on cores that other work was using, had a p99 of 12 to 16 ms alone, 17 to 22 ms with one consumer, and 37, 123 and 143 ms with 32. No trade was refused.
The next step would be to write a page's JSON over several turns, or off the worker's thread, so that its size no longer sets the delay.

**What went wrong.** The first version gave a page's permit back once it had taken four times as long as usual, so that a lost shard would not hold up other readers. Slow pages then let more pages in.
With 200 clients asking for one transaction of 7 MB, a node with `--memory 512MiB` grew to 2.1 GB, and there were 16 elections. Now a page that waits for a leader, or for half a second, must queue again before it sends anything more.
The same test then stayed within 150 MB, with no election, and the slowest trade took 73 ms.

## The resolved timestamp

A shard must promise that no record will appear at or below some timestamp. CockroachDB closes timestamps on a timer. Here the promise is made only when a consumer asks, and it is an ordinary read:
the leader takes its clock, lowers that below the start of every open intent, and covers it with the logged read-timestamp bound. So history that nobody reads sends no messages, and safety rests on no new rule.
An intent's start is a lower bound than its vote would be, but it is the same for both ways of committing, and it costs the feed a millisecond or two.

The engine lags the log by a checkpoint. A query could wait for one, as a pin does, which would make a key's history take a quarter of a second. The leader keeps its unstored pages instead, and adds them to what it loads.

## Dividing the feed

Dividing by a hash of the transaction would make every shard read every record for every consumer. Dividing by shard cannot give whole transactions. A transaction is in the same bucket on all of its shards, so consumers take turns by bucket, and a shard seeks past the others' pages.
The price is that one key's changes go to all of the consumers.

## Wall time

We first meant to show the commit timestamp as the time. But a successor's clock leaps half a second at an election and never falls back, so after a thousand elections it is eight minutes fast.
So each record and each page's name has a wall time as well, and `--since` is a binary search over those names.

## What went wrong

- **One transaction could stop the feed for good.** Ten megabytes of zeros, from `SETRANGE`, are valid UTF-8, and became sixty megabytes of JSON. The node closed every client that asked for them. Long values that are mostly control characters are now written in base64.
- **Turning history off and on again made a clock leap** to the end of its bucket. The simulator noticed, although the leap was under 4 ms.
- **A fenced ID's record could be above every later leader's clock,** since storing an abort raised neither of the marks from which a successor starts. It now raises the read-timestamp bound.
- **A commit seemed half a second too old** if the clock leapt before it was resolved. Its time is now no earlier than the arrival of its `Prepare`.
- **Users who may read only some keys were at first given a filtered feed.** The test that no command reaches another's keys failed, and a filtered feed does not hold whole transactions anyway. Those users have each key's history.

## Can the checks fail?

The simulator judges every page by itself, against the replay of the true commits, and reads the whole feed at the end of every seed. In four seeds of five, history is on from the start and consumers run through the faults.

| rule taken out (see `scripts/mutants.d`) | a scenario fails | seeds of 150 |
|---|---|--:|
| `feed_below_intents` | yes | 65 |
| `feed_read_bound` | yes | 0 |
| `feed_committed_only` | yes | 0 |
| `feed_unstored_pages` | yes | 138 |
| `feed_inherited_pages` | yes | 4 |
| `feed_lowest_shard` | yes | 94 |
| `feed_too_old` | yes | 11 |
| `feed_starts_at_enable` | yes | 3 |
| `feed_adds` | no | 66 |
| `feed_interrupted` | yes | 75, with `--disaster` |
| `history_late_index` | not at first | 14 |
| `history_deletion_index` | yes | 59 |
| `history_awaits_intents` | yes | 5 |

## A filter and a wait

`MATCH` and `BLOCK` are done by the session, which asks for pages as a client would. The other options were weighed and not built.
A filter at the shards would save reading, but a shard cannot tell whether some other part of a transaction matches. A leader that wakes consumers would be prompter, but elections, moves and splits would each have to carry its list of them.
Each look seals every shard's log, so a node's waiting consumers share 200 looks a second.
