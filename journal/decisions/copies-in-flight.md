# A replica's copy, with several chunks in flight

**Conclusion.** A copy's chunks are [one string of bytes](../../core/model/src/rows/sorted.rs) that no worker unpacks, up to six are in flight, and a node whose requests suffer slows its copies by a quarter at a time.
An emptied node filled at 170 to 200 MB a second on four busy cores that all three nodes shared. **The aim of 300 on a machine of its own has not been measured.**

## The problem

A rebuild ran at 55 MB a second for each receiver. A copy waited for each chunk of 256 KiB before it asked for the next, and a worker on each side made two allocations for every row. Any wait of 5 ms, or one packet sent again, dropped a node to 64 MiB a second, where a busy node therefore stayed.

## The options

| option | verdict |
|---|---|
| Send [files of rows](row-files.md) | They would be written and read once more on each side, and need a twin in the simulator. Only their frames were worth keeping. |
| Larger chunks | They hold up a slow link and the engine's thread for longer. |
| Number the chunks, and ask for any | The sender would have to remember where each begins. |
| **Ask for "one more"** | Chosen. The receiver still takes only the chunk that follows its last row, so a lost or repeated request costs only time. One request is one chunk, so the throttle is as it was. |

The window grows while chunks come within 100 ms, and is one again after a timeout. So a slow link carries what it did before.

## Measured

One of three nodes was stopped, emptied and started. The rate is that of loopback between 10% and 90% of the copy. Each figure is one run while others compiled on the same four cores, so only the CPU can be compared.

| data | before: MB a second, and seconds of the workers, the copier and the engine | after |
|---|---|---|
| 830 MB of 2 KB values | 162; 2.6, 2.0, 1.2 | 170; 2.1, 1.6, 1.0 |
| 680 MB of items | 60; 2.9, 3.1, 1.7 | 199; 1.6, 2.6, 1.1 |

Beside 3,000 trades a second, the same copies ran at 145 and 99 MB a second before, and at 164 and 88 after. The trades' p99 was 86 and 100 ms before, and 96 and 324 after. The cores were overloaded, so that says little, and the gentler throttle's cost to trades is not known.

All threads of all three nodes take 7 to 10 ms for each MB, of which the receiver's part is about half. So 300 MB a second needs up to one and a half cores of a receiver, and as much among its senders.

## What went wrong

A test of a log that takes the last room began to fail. It had passed only because of when a quiet group's ticks fell, which the faster copy moved. Such a log is now trimmed at once.
