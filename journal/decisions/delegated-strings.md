# Overwriting several hot strings

**Conclusion.** A hot string that attempts only set is [delegated](../../core/shard/src/txn/delegation/overwrites.rs) to their anchor, as a [counter](counter-delegation.md) is. The anchor tells each commit what it replaces, so participants apply them in any order and history stays exact.
Setting two hot keys went from 200 to 320 a second to 15,000 to 31,000.

**The problem.** One hot key can be on the anchor. A second was held alone from its Prepare to its Resolve, so such transactions committed one for each two rounds, on idle cores, and most were refused.

| option | why not, or why |
|---|---|
| Merge a coordinator's waiting transactions into one attempt. | An attempt has one ID, one receipt and one line in the feed. Hundreds of coordinators would still take turns. |
| Let any blind writers share the key, and let the latest timestamp win. | Two anchors can choose the same timestamp, and a later transaction can get a lower one than one that was acknowledged. |
| Share it among those of one anchor, and apply their commits in order. | A commit that has been acknowledged would wait for an earlier one whose outcome was lost with the anchor. Its other keys would stay blocked, which the ID's shard is meant to prevent. |
| The same, but let the latest win, and leave old values out of history. | The feed promises the old value. |
| The same, and let the anchor say what each write replaces. | **Chosen.** It rides on the [late writes](lent-keys.md) of scripts, so nothing new is stored. |

The others were argued and not built. A write that is older than its key's version leaves only an entry in the undo log, which the snapshots between it and the next write find.
An anchor's new leader does not know the last value, so it refuses the members of a delegation that its predecessor may have served.

## Measured

Three nodes of one worker and their callers shared three cores of a busy machine, with six shards. Each build ran three times for four seconds, in turn. The new one had the `quick` profile. 256 connections each had two `TXN`s under way, which also paid between two cold wallets.

| commits a second | `b6749427` | delegated |
|---|--:|--:|
| two hot strings | 195, 192, 319 | 30,570, 14,546, 22,214 |
| four hot strings | 166, 104, 188 | 17,505, 372, 12,439 |

The build just before this change made 707 with two strings and 44,000 with one, in one run.

**The run of 372.** Its third and fourth keys were new, and 2 of 20 more such starts stalled for a second or more. Two rules were changed for that. A request that began to wait before its string existed or was hot now wakes to ask for delegation. And overwriters who share a lock no longer raise its rank, since they pile up on the first lock and would turn the order round. After both, none of 12 starts had a refusal, and their retries fell from 660 to 3,600 to under 640.

**Tests.** Random seeds seldom apply such writes out of order: one of 200 did. So scenarios delay half of the Resolves of a crowd, and then check every read and the whole feed. Those caught seven of eight planted bugs. The eighth delegates a string that has a lifetime, and needed a test of the protocol.
Two older tests of taking turns had used blind writes, and now read the string too.

## Guards among the overwriters

The rate collapsed if even 2% of these transactions had an `IF` on one of the strings. Guarding each key in turn showed the cause. A part that guards a key and overwrites it is a [claim](races-and-turns.md), which is locked first. If that key was the others' anchor, the two orders were opposite, and each guard made a deadlock that lasted until the delegation could be wounded.

Two changes were made. A shard tells coordinators that a string is overwritten freely, and nobody then claims it. And a guard on such a string joins the delegation, and is judged by the anchor, which alone knows the value.

Three nodes and 256 callers in Python shared three busy cores, and the callers limit every figure above 4,000. Each is one run of three seconds, in commits and refusals a second.

| strings, and the share with a guard | before | no claim | and judged by the anchor |
|---|--:|--:|--:|
| two, none | 8,330 | 7,304 | 4,363 |
| two, 2% on the participant's | 4,813 and 916 | 3,750 and 1,817 | 5,009 |
| two, 2% on the anchor's | 121 and 140 | 8,788 | 4,282 |
| four, 2% on any | 1 and 169 | 6,192 | 4,036 |
| two, 20% on either | 77 and 731 | 2,126 and 5,195 | 4,600 |
| two, all on either | 20 and 153 | 550 and 5,255 | 4,176 |

In the simulator, a surge of 24 with two guards took 77 ms with the first change alone, against 40 with no guards.

**Wrong guesses.** The first change was expected to be enough, but each guard still took a turn of two rounds, which filled the lock's line. Every write without a guard at first counted, so 800 `SET`s that reset a prize on one shard ended the race for it, and `the_losers_of_a_race_do_not_wait_their_turn_for_its_other_hot_keys` failed. Only transactions across shards can deadlock, so only those count now.

## What is left

Fields of a hash, deletes and strings with lifetimes still take turns. A field has no version of its own, and the others depend on the value that they find. So do strings that nearly all of their writers guard. That is a race, and the participant refuses its losers without logging anything.
