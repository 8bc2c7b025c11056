# Lending keys to a script

**Conclusion.** A script that writes across shards runs at its anchor, which is its hot key's leader. The other shards lock their keys, log intents and send copies, and the script's writes to those travel with the commit. [The internals](../../docs/internals/scripts.md#loans) say how.
On one hot key that took scripts from about 220 a second to about 13,000. The session's route stays, with its reservations and its checks of the time, for [what cannot be lent](#what-is-left).

**The problem.** A script in its session read the hot key, and a reservation held that key from the read to the commit. So the key served one script for each read and two rounds, while the cores were mostly idle. On one shard the same script was fifty times faster.

| option | why not, or why |
|---|---|
| Predict the cold steps in the session, prepare those, and run the script again at the hot leader to check them. | It changes nothing that is stored. But it fails whenever a cold write depends on the hot value, as a serial number or a time does, and it runs each script twice. |
| Lock the cold keys, and have the anchor ask for each reply. | The script would run again from the top after each round trip, on the one thread that the hot key has. |
| Take unlogged locks, run the script, and then prepare. | The hot key would be held across the Prepare. |
| Send copies of small keys with the votes, and the writes with the commit. | **Chosen.** It has the two rounds of any transaction, and one run. |

The others were argued and not built.

## Why no write is lost

A lender's intent no longer says what it will write. So everything that can tell it of a commit must have the late writes: the anchor's record and its kept commits, the copy on the ID's shard, a copy that a split carries, the coordinator's recent attempts, and a recovery's plan.
They are therefore a field of `Commit` itself, which the compiler makes each of those fill, and every participant gets all of them. A lender that is told of a commit without them stops, so the simulator notices at once.
They are stored as a first output, before the transaction's own. No stored type changed its shape, and a plain commit pays for one test of a byte.

## Which scripts borrow

To lock before running is wrong for some scripts, so a node learns from the runs in its sessions.

| script | what it does | why |
|---|---|---|
| It has only ever read. | It stays in its session. | It would lock and log, and wait for dead coordinators. |
| It only reads a key. | It borrows that key under a shared lock. | Otherwise a table of prices would become a hot key. |
| It adds unseen to a crowded key that is not on its anchor, and needs no hot key to itself. | It goes back to its session. | Sessions share such a counter. |
| It finds keys as it runs. | It borrows once it has lost a race that left its keys the same. | See below. |
| Its offers keep coming back. | It makes ever fewer. | Each wastes an attempt. |

**Wrong guesses.**

- A lent key at first counted as contended once it was hot, which is 30 requests a second. Each caller's own hash reached that, so `timed_adds_take_turns` still ran in sessions, at 1,486 calls against 33,696. Now four requests must wait for the key at once.
- Borrowing newly found keys looked harmless, since a script that fails goes back to its session. But buyers of the cheapest lot each borrowed a lot that was sold before they ran, and waited behind the sessions' reservations until their time was up. 1,000 buyers made 0.5 to 1.7 purchases a second, against 30 before, and one buyer alone made 159 against 345. Backing off did not help, because a request that times out never comes back. The commit "Offer loans ever more rarely while they come back, and test delegated strings further" has that design.
  With the rule above `order_book_collapses` holds again. Its crowd made 33 and 35 purchases a second, against 51 and 55 for a build from before loans. Loans do not seem to be the cause. On three busy cores, in turn, the crowd made 52 and 39 with them, and 41 and 25 in the same build with no offers.
  The script has little margin on shared cores. In two more runs the crowd made 21.5 where it needed 17, and 4.8 where it needed 11, which failed. A compiler ran beside that one, and eight buyers made only 45 a second. It may be [the bug of first tries](../bugs/load/first-tries-swamp-order-book.md), but was not traced.

## Time

An anchor runs its script after every vote, so it tells the time while all of the transaction's keys are held. That orders the time on lent keys and on those of other clauses, and [fixed a wrong answer](../bugs/clocks/time-runs-back-in-txn-clause.md) and two collapses. Lending was not needed for that. It was enough to decide about the time after choosing the anchor.

## Two promises that loans had narrowed

**A call that only reads waited for a dead coordinator,** since its lenders lock before it runs. In `b6749427` it read a snapshot in its session. Now a lender, or an anchor whose run has written nothing, refuses it once the intent in its way is 100 ms old, and the session takes over. So the first such call waits for up to 120 ms, and later ones do not wait.
The 20 ms after which a script on one shard is handed back were not used, because a busy lent key would then send writers to their sessions too. A script with an ID, and one on one shard with over about 60 reads, waited in `b6749427` as well.

**`recover` listed a lent key without its write,** since the intent does not have it. A row's new value would not do, because an operator must undo an add. So each participant logs the late writes as a row that is created and deleted in one entry, which reaches no engine. The listing takes them from any participant's log, from the anchor's record, or from the commits in the recovery's plan. They are unknown only if no surviving shard or coordinator has heard of the commit, and then no surviving part has been applied.

## Measured

Three nodes of one worker and their callers shared three cores of a busy machine, with six shards. Each build ran three times for four seconds, in turn. The new one had the `quick` profile.

| a second | compared with | lent keys |
|---|--:|--:|
| 256 callers read and set a hot wallet and a cold one | `b6749427`: 220, 200, 229 | 14,094, 11,456, 13,277 |
| `market --one-script`, 200 markets | Redis: 11,431, 10,919, 13,216 | 8,271, 5,449, 5,915 |
| the same on one market | Redis: 15,983, 15,512, 17,084 | 3,080, 5,139, 4,861 |

Redis had `appendfsync always`, one copy and the same three cores. So the market misses its targets of 1 and 0.5 here, with 0.45 to 0.72 and 0.19 to 0.33. On those cores the market whose purchases have clauses made 7,395 where this one made 6,358, and [that one](market.md) made 1.8 and 0.46 of Redis's rate on twelve cores with a release build. [Later runs](script-cost.md) on quiet cores did better.

In one run each, lending by itself took the hot wallet from 418 a second to 17,706, and with 16 callers from 717 to 4,790. Two cold wallets went from 13,116 to 16,526.

## What is left

- **The reservations and the sessions' checks of the time [could not be deleted](reservations-in-wound-wait.md#whether-loans-could-replace-them).**
- A script that chases keys needs its hot key held still while it finds the others. It would gain from blind adds that need no loan, but a lender could then fail after the commit.
- Two hot keys of one script on different shards take turns, as they did.
- A script that calls `TIME` on a busy key runs in its session if a clause's hot key is locked later.
- One market is [bound by its leader's thread](script-cost.md#what-is-left).
