# Reservations in wound-wait

**Conclusion.** A script in its session, or a command that reads before it writes, has one priority in wound-wait, which is the timestamp of its first read.
Its reservations hold back only younger writers, its read wounds the younger holders that it waits for, and its commit has that priority on every shard. No format has changed.
A place [outlasts a failed attempt](../bugs/load/refusing-script-livelocks.md), and [may cover a whole shard](../bugs/load/listing-script-starves.md). The refusal of newcomers that is described below [did harm, and is gone](../bugs/load/order-book-collapses.md).

## The problem

A reservation had an order of its own. It held back every writer, wounded nobody, and its commit was the youngest transaction of all.
So it [deadlocked with trades](../bugs/load/script-deadlocks-with-trades.md), and [a crowd livelocked in its queue](../bugs/load/scripted-drop-livelocks.md).

## The options

| option | verdict |
|---|---|
| Refuse a writer as busy, in place of holding it back | Nothing would wait while it held intents. But a trade would miss its turn between two scripts, and pause for longer each time. Not built. |
| Never hold back a Decide that has participants | A script that has reserved only the anchor's key would starve, and a Prepare can be held back with intents too. Not built. |
| Replace reservations with logged read locks, taken by one attempt that grows as the script runs | It would end leases, and the starving of slow commands. But it needs a second Prepare for one attempt, a gate, a round of consensus for each read, and the old mechanism beside it until an upgrade is finalized. A dead session would hold a hot key for a second. Not built. |
| Keep unlogged reservations, and give them the one order | Chosen. |

The commit needs the old priority as much as the read does. A script may write a key that it has not read, on which a held-back trade has an intent.

## The rules

- A writer is checked as it comes, and again just before it runs, so that no wait for a lock or a load lets it past a command that has read.
- A wounded attempt that is held back gives way at once. Its shard says so by repeating its notice, which the previous release takes for a copy.
- Every refusal or abort gives up the command's places before it is answered. No lease outlasts its command's deadline.
- A read leaves its queues while it has 400 ms left. In a crowd it is refused, and so is a newcomer once the first read has waited for 800 ms.

## What was measured

These are single runs of 6 seconds, with three nodes on four cores that other work shared.

| load | with the 50 ms of grace that hot keys get | without it |
|---|---|---|
| one script and 16 traders | 94 runs, and 37% of the trades | 161 runs, and 74% |
| one script and 200 traders | 52 runs, and 43% | 92 runs, and 76% |
| eight scripts and 16 traders | 115 runs, and 5% | 313 runs, and 6% |

No script was refused. In the last row the keys are always reserved, so every client is served in order of age, and a trader gets as many turns as a script does.
A market without hash tags had 24 buyers on three order books, beside 32 traders on their wallets. It went from 150 purchases, 16 refusals and 4,560 trades to 605 purchases, no refusal and 6,766 trades.

## What went wrong

- `6403d317` took the grace from every wait whose notice names no hot key. The coordinator's tests of wounds showed that this changes plain transactions too.
- Every read that ran short of time was refused at first. A test of splits showed that a lone one can still succeed.
- A read that its coordinator sent again counted as new, so no queue ever seemed slow.

## Whether loans could replace them

Once scripts [borrowed keys](lent-keys.md), the reservations were meant to go. To see what still needs them, a build sent none. Eight callers sent each command while 16 others added to the key that it reads. Three nodes and the callers shared three busy cores, in one run of three seconds each.

| a second, and the longest wait | with reservations | without |
|---|--:|--:|
| `COPY` of the busy key to another shard | 289, and 0.09 s | 66, and 0.87 s |
| a script that declares no key | 249, and 0.07 s | 57, and 0.67 s |
| a script that writes a key which the busy one names | 175, and 0.11 s | 3, and 7 were refused |
| a script on the busy key and one of 100 KB | 644, and 0.09 s | 258, and 8 were refused |

The lock table cannot carry the third. It locks a shard's keys in one Prepare, so each key that is found needs a new attempt, and the busy key is free in between. Loans work in that way, and buyers of the cheapest lot who used them made 0.5 to 1.7 purchases a second, against 30 with reservations.
A lock that outlives its attempt would have to be logged, would take a round for each read, and would hold the busy key for a second if its session died. Unlogged, it is a reservation. So they stay.

The first two could borrow if their keys were small, but large keys would still need the queue, so that would add a route and remove none. The same holds for the checks of `TIME` in sessions, which every script that cannot borrow needs. Only [a block's `TIME`](../bugs/clocks/timed-block-collapses.md) has moved to the anchor.

## What is left

A writer is still let through after 500 ms, so [a slower command can starve](../bugs/load/slow-command-starves.md). A command reserves at most 32 places, and a shard keeps at most 128 queues.
