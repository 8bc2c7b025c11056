# Running backups' jobs in child processes

**Conclusion.** A node reads nothing of a job but its URL. The job runs in a child process, whose allocator ends it at a fixed share of `--memory`, and which can send the shards only what `ARCHIVE` can.
That costs about a quarter more CPU for the jobs, and nothing for a node without `--allow-backups`.

## The problem

Jobs ran on threads of the node, where any panic ends the process. They brought five bugs at once: [a forged segment or a panic of the S3 library](../bugs/backups/forged-backup-ends-nodes.md), [a large order](../bugs/backups/large-job-bursts-any-node.md), [a busy key](../bugs/backups/busy-key-passes-buffer.md), [a leaked key](../bugs/backups/backup-key-sent-to-any-node.md) and [a silent bucket](../bugs/backups/one-node-stalls-checkpoints.md).

## The options

| option | verdict |
|---|---|
| Accept `--allow-backups`, and have the command do every job. | It ends the kind, but all of a large cluster's data then passes through one machine. Not built. |
| Catch panics on the job's threads, and bound each read and decoding. | Memory would rest on an audit of every reader, of `age` and of the S3 library, and a failed allocation cannot be caught. Not built. |
| A child process with `RLIMIT_DATA`. | That counts address space, which jemalloc retains, and not every system enforces it. Not built. |
| A child process whose allocator counts. | Chosen. Every other process pays one load and one branch for each allocation. |

The children's resident size counts as the node's, so its caches give way as they did. A child is kept for the next job, with its connections, and ends after 15 to 30 idle seconds or with its node.

## What it costs

One node of 256 MiB and a bucket in Python shared three cores of a busy machine, with the `quick` build. The data was a million small strings and 2,000 of 100 KB, encrypted, and the restore also had two million later changes. Each backup ran three times, and each restore once. The builds did not take turns, so the figures are rough.

| jobs run | a backup's CPU seconds | a restore's | node and children at their peak |
|---|---|---|---|
| on the node's threads | 2.5 to 2.7 | 4.6 | 209 MiB |
| in a child that gives free pages back at once | 4.1 to 4.6 | 8.9 and 9.2 | 204 MiB |
| in a child that gives them back only near its limit | 3.1 to 3.5 | 5.6 | 205 MiB |

The first child had `dirty_decay_ms:0`, so that its resident size would be what it had allocated. Its page faults doubled the cost of a restore. It now looks at its resident size whenever it has allocated an eighth of its limit.
No job of that load went back to the command. To fit in 40 MiB, a copy now encodes each page as it comes, and a standby's job makes its patches a few thousand keys at a time.
