# A leader that only runs requests

**Conclusion.** `Leader` keeps the methods by which its node drives it, and those that run a job, a read or a resolution. All else is a part that owns its state and is lent a context, through which no request can be run.
A part keeps the names of the requests that wait for it, and the leader wakes them. Why a request waits is an enum. The simulator takes exactly the same course as before.

**The problem.** `Leader` had 205 methods in 21 files, and each could reach all of its 36 fields. History, expiry and the limits were blocks of `impl Leader` that called back into the commit protocol, so one could not tell from a signature whether a call might run other requests.
A parked job had a count of `loads`, in which 1 could also mean a clock, a turn, the log, a pin or memory. Sorted sets, scripts, a fair queue for hot keys and splits all have to change this code at once.

| | before | after history, intents and limits | after jobs, readers and expiry |
|---|--:|--:|--:|
| methods of `Leader` | 205 | 127 | 88 |
| of which its node calls | 28 | 29 | 29 |
| files that have some | 21 | 9 | 11 |
| lines in those methods | 3,500 | 2,328 | 1,821 |
| circles of imports | two, of 6 files and 2 | one, of 2 | none |
| lines in the crate's source | 15,837 | 16,726 | 17,992 |

The last row includes other work. Kinds of collection added 339 lines, and commands on all keys about 840, with 5 methods. Dividing the leader added about 900: imports, the tables' accessors, and calls that name what they are lent.

| option | why not |
|---|---|
| One struct of shared state, which the leader owns and lends whole | It needs no macro, but renames every use of the cache and the outbox, and lends each part all of it. |
| A trait that the leader implements, for parts to call back | It keeps the calls that hide the running of requests. |
| Parts that return a list of requests to wake | Waking one can fill the batch or spend the turn, and that decides whether the next is woken. So the limits give one at a time. |
| **Two contexts of borrowed fields** | Chosen. `Context` has no locks, and serves history, pins, restores, scans and expiry. `TxnContext` has them, and serves the tables of intents, jobs and readers. |

None of the others was built. Jobs, reads and resolutions stay on `Leader`, because they really are one recursion: a job that meets an overdue key runs another job, and a released lock runs whoever waited.
A wait for a lock is not in the enum, since the lock table has it, and a reader can wait for a lock and a load at once.

**How it was checked.** After each step, 128 replays of the simulator printed the same bytes as before it. Eight of them lose a majority. Four overload seeds, which crowd the queues of hot keys, gave the same figures before and after the last step.

**What it cost.** The machine was too busy to time real nodes, so Cachegrind counted the instructions of `simulate messages --nodes 3 --workers 2 --rate 5000 --players 20000 --length 600`, which runs `peak` on the core. The counts include the simulator, and leave out sockets and disks.

| step | millions of instructions before | after | change |
|---|--:|--:|--:|
| [kinds of collection](collection-kinds.md), and the first step here, with LTO | 4,292 | 4,321 | +0.7% |
| the same, once a plan's overlays were not moved after they were fitted to their keys | 4,292 | 4,314 | +0.5% |
| the second step here, in the `simulation` profile | 5,436 | 5,438 | +0.03% |

Most of what is left belongs to the kinds: making overlays in a function of their own, looking for ordered steps while loading, and finding a field by its place. I had expected the contexts to show, since each is built on the stack for a call. They hardly do.
Without LTO, changes in inlining moved single functions by more than the whole difference.

**What went wrong.** 56 planted bugs had to follow their code into another file, and a script moved each to whichever file then had its text. Four landed on another place with the same text, where they would have proved the wrong thing, and one no longer compiled.
`scripts/mutants --check` only looks for the text, so it passed. Reading the list of moves found the first kind. Compiling the crate with nearly all of its planted bugs at once found the second, in a few seconds.
