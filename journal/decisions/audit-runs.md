# Runs of the check of the promises

Each row is a run of `make audit`, which checks [the list of promises](../../tools/PROMISES.md) from outside.

Add a row for each run. `kept` means only that the run did not break a promise, so see the [known bugs](../../docs/known-bugs.md) too.

| date | commit | seed | result |
|---|---|---|---|
| by 2027-01-02 | `dffd4bf` | 11760186553331, 210885763831750, 135305835430377 and 249238859603831 | Each kept 65 and broke P7, P9, P35, P37, P87 and P101. |
| by 2027-01-02 | `dffd4bf` | 95602760498130 | It had overlapping faults alone, and broke nothing. |
| 2027-01-02 | midway through the fixes | 236879820187048 | It kept 68 and broke P9, P35 and P37, in 139 faults and 2,204,870 requests. |
| 2027-01-02 | `219ecb1` | 127114073289266 | It kept 70 and broke P9, in 156 faults and 2,384,756 requests. |
| 2027-01-02 | `97ea94b` | 115026565270592 and 238759266756763 | Each kept 67 and broke P9, P34, P35 and P37, in 295 faults and 4.26 million requests together. The last three broke only beside giant writes, while other work took 60% of the cores. |
| 2027-01-02 | `7eb4f3c` | 270737009637038 | It kept 70 and broke P9. |
| 2027-01-02 | `33276b2` | 228206335293820 and 91931459135560 | Each kept 70 and broke P9, in 285 faults and 4.65 million requests together. |
| 2027-01-02 | `0ac5575` | 66086125664119 | It kept 69 and broke P9, and [P8 in one probe of 63](../bugs/load/shared-overload.md), in 154 faults and 2,462,118 requests. |
| 2027-01-02 | `778b2ee` | 231851351685270 | It kept 70 and broke P9, in 140 faults and 2,879,112 requests. |
| 2027-01-02 | `a9385fc` | 199477670061648 | It kept 70 and broke P9, in 141 faults and 2,491,318 requests. |
| 2027-01-02 | `a57780a` | 12520350593398 | It kept 69 and broke P9, in 141 faults and 2,816,976 requests. No `MOVED` was sent, so P55 was not exercised. |
| 2027-01-02 | `35293c0` | 152299411524629 | It kept 68, and broke P9 and P37, in 144 faults and 2,756,413 requests. P55 was not exercised. One write got `UNKNOWN` [beside giant writes](../bugs/load/unavailable-beside-giants.md), while other work shared the cores. |
| 2027-01-02 | `82919f8` | 59849435291385, 147311044539581 and 44673418496040 | Each kept 69 and broke P9, in 434 faults and 8,169,721 requests together. None exercised P55. |
| 2027-01-08 | `26f69926` | 179181401360026 | Kept 66 and broke four, in 133 faults and 2,196,463 requests, on 7 cores of a busy machine. No rule about data broke. **P9:** 10 of 32 shards took no write after a planned reboot beside a dead node, since this commit has no seals. **P65:** two `SCAN`s on another node's cluster-mode port got `UNAVAILABLE slot 0 is changing its leader`, 0.2 and 0.4 s after a SIGTERM. That was a new bug, from having one node answer for all keys. **P35:** in the surge, 28 commands on one ordered connection waited up to 3.84 s. **P36:** five requests in that surge and one in the drop got `UNKNOWN` or `UNAVAILABLE` after over 2.3 s. The cores were not reserved, so the run cannot say whether the node or the machine caused those two. P55 was not exercised: no `MOVED` came, but the rule was judged only when it broke, which has been mended. |
| 2027-01-08 | `95f5c6ea` | 58657349499575 | Kept all 71, in 146 faults and 2,941,170 requests, on 11 cores of its own. This was the only run of that build. Seals and the removal of the one node that answered for all keys account for P9 and P65. P35 and P36 held under a heavier surge than before, but on more cores and with other code, so the cause of their earlier break is still unknown. |
| 2027-01-08 | `2fd96b1b` | 88747655636001 | Kept all 71, in 148 faults. A separate record of 310,584 requests with scripts and sorted sets, under 60 faults, had no violation. |
| 2027-01-08 | `dd7dba1e` | 160738761823161 | Kept all 96, in 238 faults, 66 splits and 4,908,977 requests. It took 747 s on 24 cores, and was the only run of that build. It was the first whole run with [every feature at once](#every-feature-at-once). The other 98 promises have no check here. |
| 2027-01-09 | `4cec7f14` | 9112679056087 | Kept 95 and **broke P65**, in 245 faults, 55 splits and 4,499,333 requests. No rule about data broke. Around a SIGTERM, 6 of 27,679 requests to other nodes got an error: one in `faults`, and five in `parallel`. Those examined were trades on busy keys, which waited 2 s and got `OVERLOADED`. The cause is not known. It took about 12 minutes on 24 cores that were not reserved, and was the only run of that build. |
| 2027-01-09 | `b0d99276` | 253816018151400 | Kept all 97, P65 included, in 282 faults, 57 splits and 3,285,113 requests. It took 13 minutes on 24 cores, which simulations at idle priority and other work shared, and was the only run of that build. The new run `lopsided` counted 211 moves of connections between workers, 179 of them amid faults. That count includes the connections that only kept workers busy, and the other runs count no moves. Nothing checked that any outcome had been compressed. The other 129 promises have no check here. |
| 2027-01-09 | `69f41731` | 117194370894602 | Kept all 97, in 294 faults, 63 splits and 3,415,730 requests. It took 13 minutes on 24 cores, while other tests shared the machine, and was the only run of that build. No run uses `recover`, so this does not test [leaving out a stale cut](../bugs/recovery/revived-cut.md). The other 129 promises have no check here. |
| 2027-01-09 | `11d591bc` | 143104738845616 | Kept all 97, in 272 faults, 51 splits and 3,486,330 requests. It took 13 minutes on 24 cores that were not reserved, and was the only run of that build. No run uses `recover`, so this does not test what that commit changed there. The other 129 promises have no check here. |

## Every feature at once

The runs `together` and `distant` add splits, five replicas, sorted sets, lists, scripts, publishing, a filtered feed, two standbys and a rolling upgrade to the everyday load.
A model replays the transactions on sorted sets and lists in the feed's order. A counter in each would have given that order too, but would have made them take turns, and so hidden any fault in their locks.

Before the run above, six trials on quick builds and five crowded cores made 171 splits and 1.56 million requests. None lost data, and two broke a rule.

| commit | seed | what was seen | what was done |
|---|---|---|---|
| `fc43bf8d` | 251478161815265 | `CHANGES` with `MATCH` gave 8 more lines than the 4,986 that had changed a matching key. The first had added a member and removed it again. | The documents now promise the transactions that *wrote to* a key, and the model says which those are. |
| `fc43bf8d` | 138854121515008 | In chaos, a running node took 3.64 s to answer a `BLPOP` with a timeout of 0.1 s, which broke P34. Each look and each try had been given the time of a new command. | It was fixed. It had shown only once, so the later run says little about that fix. |

The run `contract` also failed, because it expected a block of 1,001 commands to be refused after the limit had risen. It now tries 10,000 and 10,001.

**What they missed.** The simulator found a lost write in those same builds, in which a parent aborted an attempt that its child had committed. None of the six trials met it. So a pass is weak evidence about narrow races in a split.
The shards here are small, and the upgrade is to a made-up next release of the same commit. P133, P151, P156 and P192 are checked only in part, as their rows say.

## What the first runs found

This is history. The [journal](../README.md) says what became of each bug.

At `dffd4bf`, 65 promises were kept, 6 were broken, and 30 had no check of their own. No acknowledged write was lost and no answer was wrong. Three runs on six cores, with the seeds
11760186553331, 210885763831750 and 135305835430377, each broke the same six. Several scripts in `defects/` broke promises that these runs kept, with triggers that the check lacks.

Together the runs had 439 faults, 15 heavy loads and 7,460,090 requests. Of 2,944,677 IDs, 2,041,891 committed. The replies included 420,307 `UNAVAILABLE`, 305,934 `OVERLOADED`
and 3,317 `UNKNOWN`, and 83,360 requests got none. The feed's 779,644 lines were compared with the replies and the data. No violation was set aside for a stall of the machine.
A further run of overlapping faults alone (seed 95602760498130; 104 faults, 416,051 requests) broke nothing. A fourth full run (seed 249238859603831; 146 faults, 2,841,675 requests) broke the same six.

| | what was seen | the smallest trigger | script in `defects/` |
|---|---|---|---|
| P7 | 159 of 54,634 probes of keys on healthy shards got `UNAVAILABLE` twice, 5 s after the fault. Some were writes to keys that had only been read. All the keys came from ordered pipelines, and none from `UNORDERED` or `ASYNC`. | Pipeline single-key writes without IDs to several shards, and take one shard's majority away. | `shared_hostage`, `read_hostage` |
| P101 | 44 of 8,605 transactions that were acknowledged around the fault left keys on healthy shards unreadable, with default settings too. With `--parallel-commits never`, none of 728 did. | A `TXN` on three shards is acknowledged within some milliseconds of the loss of one of them, not its ID's. | `acked_hostage` |
| P9 | In all 6 trials, 3 to 7 of 16 shards refused work for the 5 s allowed, with two of their three replicas running on current disks. | Kill one node. Send another SIGTERM, empty its `--run-dir`, and start it. | `planned_reboot` |
| P35 | 210 replies on shallow pipelines took from 3.5 to 6.8 s. Each command of 32 KiB or more seems to restart the clock for those behind it. | Just after a majority is lost, pipeline a `GET` for each lost shard, with a `SET` of 33 KB after each. 32 commands take 8 s. | `large_between_waits` |
| P37 | With no fault, 44 requests got `UNAVAILABLE` and 15 got `UNKNOWN`. | Twelve clients keep sending `HSET`s of 120,000 fields, beside trades on hot keys and `SNAPSHOT BEGIN`. | `unavailable_beside_giants` |
| P87 | In all 3 trials, `CHANGES` had its connection closed for the 10 s allowed, trying each node, so the consumer got no further. | With `--memory 256MiB` and history on, delete 32 values of 1 MiB in one `TXN`. | `feed_large_transaction` |

This is P101 in the record, with default settings. The fault was at 161.912 s, and left `{t3}`'s shard without a majority on n4's side.

    161.907 161.912 n2 TXN {t61}spread616865 SET spread616864{t61} 1 SET spread616864{t3} 1 SET spread616864{t40} 1 ... -> [committed []]
    167.202 167.202 n4 MGET spread616864{t61} spread616864{t40} -> -UNAVAILABLE a shard cannot serve

## Broken at `dffd4bf` by the scripts in `defects/`

The check does not reach these triggers, so a promise holds only when its scripts pass too.

| promises | scripts |
|---|---|
| a commit survives (P1, P18) | `called_off_move`, `crash_after_refounding`, `archive_clock`, `last_timestamp` |
| an outcome stays (P4, P33) | `clock_retention` |
| healthy shards serve (P6, P8, P59, P60) | `ping_storm`, `shared_outage`, `full_follower_wiped`, `power_cut_bad_disk`, `unsent_withdrawal`, `large_packets` |
| a fault costs no right answer (P11, P20) | `effect_before_cause`, `late_write` |
| an old disk is silent (P3, P12, P76) | `known_rollbacks`, `killed_witness` |
| a block acts as its commands would (P19, P44) | `spop_then_copy` |
| nothing rests on clocks (P21) | every `clock_*` |
| a reply in 3 seconds (P34) | `late_bursts`, `pipelined_locate` |
| no request crashes a node or exceeds its memory (P40, P41) | `colliding_names`, `colliding_keys`, and the group `memory` |
| it heals by itself (P62) | `restored_over`, `damaged_while_refilled`, `abandoned_learner`, `crash_after_recover` |
| `recover` lists truly (P80) | a scenario of the commit protocol |
| the feed is complete (P82, P83, P89) | `history_erased`, `feed_older_disks`, `since_after_recovery`, `clock_since_gap` |
| a backup restores (P90 to P93) | `s3_late_manifest`, `backup_run_twice`, `backup_older_disks`, `clock_restore_until`, `backup_large_record`, `restore_until_again` |
| rights hold (P95 to P97) | the group `access` |
| later additions (P102 to P104) | `moved_pipeline`, the group `recipes`, `overload_never_ends`, `throttled_key`, `deep_pipelines` |

The cause of P65's failure at `4cec7f14` is not known. The rule that a retry makes no key hot was suspected, so `promises -history -delay=1ms -faults=term` ran twice on that build and twice on the one before the rule, all at once on a saturated machine. It broke `hands-over` 2 and 15 times with the rule, and 19 and 14 times without. So the failure does not need the rule, though a quiet machine was not tried.

## Release 0.3.0

`make audit` ran once on `7a992524`, with 3.9 million requests and 286 faults, partly beside other work. **It failed: 92 promises were kept and 5 were broken,** none by a wrong answer or lost data. The rule on expiry held.

All 172 violations, of P6, P7, P8, P59 and P101, were `UNAVAILABLE` on two shards in one fault. Both shards had replicas on the same three nodes, and each had begun to move one of them a second or two earlier. The auditor then killed two of the three, and the shards served again when those returned.
The auditor counts majorities from the shard map. It probably counted the new replica while the old voters were still needed, in which case the refusals were right. The logs do not show the voters, so **that is an inference,** and the run was not repeated.

The demo, the unpacked package and the eight reproductions of what slowed with size or time all worked on that build.
