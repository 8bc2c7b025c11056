# Trades in both directions deadlocked

Sixteen clients that traded both ways between two hashes made 14 trades a second, where one direction made 2,400. A guarded restock stopped a whole drop in the same way. It is fixed.

**Who found it.** An independent model's test of plain transactions, on real processes with no fault.

**How it showed.** Nothing committed for half a second at a time, and some trades got `OVERLOADED`. The scripts are `trades_both_ways_deadlock` and `guarded_restock_stops_drop`.

## The cause

A wounded attempt gets 50 ms, and twice the longest recent wait, because attempts that lock in one order cannot deadlock. Three things broke that order, and each deadlock then counted as a long wait and lengthened the next.

1. **Claims.** A part that guarded a key and overwrote it was locked first, although others locked that shard last. [Two](deadlocked-trades.md) [exemptions](../../decisions/delegated-strings.md#guards-among-the-overwriters) had each mended one shape of this.
2. **A key that turned hot.** Whoever had taken it while it was cold was never told, and so did not see that it was out of order.
3. **A key that cooled.** Some coordinators still locked it in order and others did not. Its waiters had grace, and a longer one if its queue was long.

The simulator found the last two once the first had been mended.

## The fix

**A hot key's place in the order is its shard's, whatever an attempt does to it. An attempt has grace only while it waits for a key that the shard calls hot, and the shard has then told all of that lock's users.**
Claims and their exemptions are gone. The notice of a wait says whether the key is hot, which also replaces the repeated notice of a reservation.

Claims let the losers of a race fail before they took a turn of other hot keys. Ranks now do most of that within the one order: a shard whose hot key is overwritten without a guard has at least rank 1, so one that only has races comes before it.

## What each change gained

The simulator drew 200 mixes of two or three shapes on three keys, and ran each for 1.5 s. It counted the cycles of waits that lasted 10 ms.

| build | mixes with a cycle | the longest, ms | requests served, geometric mean |
|---|--:|--:|--:|
| before | 54 | 598 | 669 |
| no claims | 11 | 230 | 1,263 |
| and holders are told | 6 | 24 | 1,269 |

The third cause showed in one of 200 further mixes, and in none of these.

On three real nodes that shared four busy cores with the clients, four runs made 2,050 to 3,100 trades a second in one direction, and 58% to 98% of that in both. The old build made 2,660 and 13.

## The cost

Races for a prize, beside two hot keys that every racer sets, are slower. These are commits a second in the surge of three overload seeds, with one run each.

| seed | claims | no claims | and races rank first |
|---|--:|--:|--:|
| 776932, at 0.5 ms | 161 | 139 | 152 |
| 776940, at 3 ms | 49 | 31 | 43 |
| 777036, at 3 ms | 54 | 34 | 47 |
| 900000100, at 3 ms among 240 coordinators | 278 | 58 | 182 |

An independent model's test of the fix found a worse case on real nodes, `race_with_hot_key_is_slower`. If the prize's shard is the later one, and also has an unrelated hot key that is overwritten, a race had about 60 winners in two seconds, against 154 to 233. A rank is a whole shard's, so the prize loses its place. That is left open, since the deadlock was worse.

The numbered drop with a fee did not change. Three runs of each build in turn, with 512 connections in a closed loop, gave 24,300 to 25,200 purchases a second before and 24,800 to 25,600 after.
Two messages between nodes changed, and nothing that is stored.

## What did not work

These were tried as switches, and were not committed.

- Keeping claims for keys that are not hot. A prize turns hot during its race, so its racers disagreed. Seed 776940 committed 28 a second and did not recover.
- Letting no guarded write raise a rank. It changed none of three seeds.

## The tests

The simulator's `no_mix_of_transactions_on_a_few_keys_deadlocks` and `trades_in_both_directions_reach_a_third_of_the_rate_of_one` watch who waits for whom, and fail with the fix taken out.
The rules have `a_guard_does_not_move_a_hot_key_in_the_order`, `the_holder_of_a_key_that_turns_hot_is_told_so_once`, `an_attempt_that_waits_for_a_key_which_has_cooled_gives_way_at_once` and `a_hot_key_that_is_only_raced_for_is_locked_before_one_that_is_overwritten`.

## What is left

Wound-wait still breaks some cycles only after a fixed time, as keys warm up or a rank changes. A new rank is told within 20 ms, a cold key on a hot shard is waited for for 20 to 40 ms, and a delegation is safe from wounds for 50 ms.

By reading, a reservation can close a cycle of three whose wounded member waits in order. The reservation's read then goes on after 100 ms. No run showed that, and the simulator's check does not see reservations.
