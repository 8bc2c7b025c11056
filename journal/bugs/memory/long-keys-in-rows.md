# Long keys multiply what a small request logs

Every row of a hash or set repeats its key, so small requests made many shards log tens of megabytes at once, far beyond `--memory`. They now log less, or take turns.

**How it showed.** One node had `--memory 256MiB`, two threads, 16 shards, history on, and keys of 4 KiB.

| request | peak | at the next start |
|---|---|---|
| one `DEL` of 1,600 sets of 58 members | 805 MiB | 400 MiB |
| the same as 16 `DEL`s at once, one for each shard | 742 MiB | 273 MiB |
| a block with one `SPOP` of 7,000 members for each shard | 692 MiB | 252 MiB |
| 320 sets of 1,000 members that expire together | 458 MiB | 371 MiB |

Restoring 255 of those last sets took 365 MiB. Under a hard limit, a start that needs too much may fail again and again. Give the node more memory until it has started.
A `DEL` of 3,200 sets of 1,000 members with short keys stayed within 171 MiB.

**The cause.** A shard may log 32 MiB for one request, and nothing adds that up over a node's shards. A coordinator weighs a write by what was sent, and sees only the keys. Whether a set is deleted by one change
goes by the memory of its members, and counts the repeated key only above 8 MiB. The budget for log entries holds back those that already exist.

**Ways that were weighed.** A coordinator could add up what its participants will log, as it does for edited strings. That leaves the second and the last row of the table, and refuses deletions that succeed today.
Deleting more sets by one change leaves `SPOP`, and 8 MiB for each shard. A sound fix needs room that a node's shards share, and that an intent reserves before it votes.

**An attempt that failed.** A hash or set whose key has over 256 bytes was deleted by one change as soon as its rows repeated 32 KiB of it, and a draw from one that would repeat over 1 MiB was refused.
That cured the cases above that were tried again, but smaller pieces add up just as well. These peaks are with 16 shards and no history.

| request | before | with the attempt |
|---|---|---|
| one `DEL` of 1,600 sets of 58 members | 883 MiB | 229 MiB |
| a block with one `SPOP` of 7,000 members for each shard | not measured | refused |
| a block with 448 `SPOP`s of 250 members | 995 MiB | 1,020 MiB |
| one `DEL` of 14,400 sets of 100 members, with keys of only 256 bytes | 892 MiB | 831 MiB |

With keys of 12 bytes, that last `DEL` still took 279 MiB. So a threshold low enough would reach ordinary keys. A set that is deleted by one change leaves no old values in history, and a large one's draws come from a pool,
so an `SPOP` that the previous build had prepared could remove other members than it had returned. The attempt was undone.

**The fix** has two parts.

- A collection whose key has 256 bytes or more, and whose rows repeat 64 KiB of it, is [emptied by one change](../../../core/shard/src/mvcc/overlay.rs) in the log. Unlike in the attempt, nothing differs in memory, so history keeps its old values and draws are as they were.
- Any other change that logs at least 256 KiB of repeated keys, and four times what was sent, holds [room that the node's shards share](../../../core/shard/src/limits/repeated_names.rs) until the engine has it. While that is spent, an anchor refuses such a change as busy, the sweep leaves it for later, and a committed intent waits.
  Room is given back after 2 seconds in any case, so a shard that cannot commit stops no other.

These are single runs, with 16 shards, no history and a busy machine.

| request | room for each worker, alone | room for the node, alone | both parts |
|---|---|---|---|
| one `DEL` of 1,600 sets of 58 members | 351 MiB, with history | 286 MiB | 218 MiB |
| the same as 16 `DEL`s at once | 340 MiB, with history | | 237 MiB |
| one `SPOP` of about 7,000 members for each shard | | 274 MiB | 270 MiB |
| 448 `SPOP`s of about 250 members | | | 271 MiB |
| one `DEL` of 14,400 sets of 100 members, with keys of 256 bytes | | | 275 MiB |
| 96 sets of 1,000 members that expire together | | 257 MiB | 154 MiB |
| a restore of those | | | 222 MiB |

No start afterwards took more than 158 MiB.

**Wrong guesses.** An intent cannot reserve its room before it votes, since a request whose parts do not fit together would then never commit.

**The tests** are the script `long_keys_in_rows`, `a_hash_with_a_long_key_is_deleted_by_one_change` and `deletions_that_repeat_long_keys_take_turns_on_a_node_but_a_stalled_shard_keeps_its_turn_only_briefly`. The simulator shrinks both thresholds.

**The cost, and what is left.** One change of nearly 32 MiB is copied several times, which takes the smallest node up to 8% past `--memory`. And a transaction's keys stay locked until its shards have had their turns, which took 5 to 10 seconds in the three rows near 270 MiB.
`long_keys_in_draws` shows both, and is an expected failure. An intent whose coordinator waits for it never waits for room, or its client would get `UNKNOWN`. That is the one with the receipt, and every part of a long pipeline's batch, so such a batch can still take as much as before.
A log that did not repeat the key would lessen all of that. It needs a new form of entry, and was not tried.

**Where the seconds go.** In `long_keys_in_draws` the sixteen keys came free about 0.55 s apart, the last after 9 s, and the node used 14 to 15 s of processor time meanwhile. No function had over 4% of a profile. So the turns wait for work on 450 MB of names, and not for a timer, and more room would only trade memory for time.
With a client polling each key, those two runs peaked at 284 and 299 MiB. The engine's rows repeat the key too, so a shorter log would cure only a part.
