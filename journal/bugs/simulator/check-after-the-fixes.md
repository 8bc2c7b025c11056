# The check after the fixes since `f4bd482c`

The product's code is that of `f3af184f`, and the older runs are kept for their finds. Seeds change course with the code, so replay each at its commit.

## The simulator

| commit | run | failures |
|---|---|---|
| `8e008b2f` | 6,000 seeds from 410000000 | Two [waited for pins in turn](moves-wait-for-pins-in-turn.md). |
| `8e008b2f` | 6,000 disasters from 420000000 | Two found bugs of `recover`. The false listing of 420000196 is fixed, and the emptied new shard of 420000477 is open. |
| `dea6a004` | 4,000 seeds from 0, and 8,000 from 450000000 | Two [were traced](campaign-on-dea6a004.md). Seeds 143, 1873, 450001575 and 450006636 failed with one shard moving after a minute. That is the pattern of the waits for pins, but they were not replayed with the new check. |
| `dea6a004` | 4,000 disasters from 430000000 | One [found a lost part](campaign-on-dea6a004.md), which is fixed. |
| `dea6a004` | 100 overload seeds from 440000000 | Eighteen failed, all on hot keys. `f4bd482c` fails 22, including all of those but 440000092. They were not traced one by one. |
| `4a96ab60` | 2,000 seeds from 0, and 3,000 disasters from 460000000 | None failed. |
| `f3af184f` | 2,000 seeds from 0, and 3,000 disasters from 520000000 | None failed. |

## Real processes, at `f3af184f`

An independent model's record of 1,051,556 requests, with 480 faults and 290 splits, found no lost write or torn trade. It raised two alarms, both of a block that got "too much work" where Redis answered: a script's `RENAME` of a long list, and its `HMGET` of many fields. That fits the stated limit, which such calls meet at the same sizes in `f4bd482c`, but the record does not keep their sizes.
A cluster of `f4bd482c` was upgraded under load, taken back, upgraded again and finalized, both plainly and with TLS, a standby, splits and kills.

At `e14c1769`, the scenario `failover-storm` broke `Answered` once, with a wait of 3.3 seconds, while that record's load shared its cores. Its nodes ran for 15 seconds and waited 164 for a core. On cores of its own, its longest wait in five runs was 1.7 seconds, against 1.9 at `4508592e`.

## Real processes, at `4a96ab60`

An independent model's record of 335,384 requests, with 163 faults and 88 splits, kept every promise that it checks. A cluster of `f4bd482c` was upgraded under load, taken back, upgraded again and finalized, both plainly and with TLS, a standby, splits and kills. The stored clusters and backups of earlier releases opened whole.

The auditor and the scripts that are marked `timing` ran side by side with other tests, at a load of over 100 on 32 cores.

- The auditor judged 2,916,675 requests and 280 faults, and found no lost write or wrong answer. It found P8 broken in one of 66 checks, in its run `outages` with seed 99878740642375. While the cluster was cut in halves, one shared connection was served 15 of 23 commands for healthy shards, and got `OVERLOADED`. That is open. It was not traced, and starvation has not been ruled out.
- Of the 160 scripts, `scanning_script_starves` and `missed_wound` failed.
