# Replies came late beside giant writes

Beside twelve clients that wrote hashes of 120,000 fields, replies took up to 4.6 seconds with no fault, and on very scarce cores some still take more than 3.

**How it showed.** A black-box check ran five nodes of two workers each on three cores. Nodes answered nobody for up to 1.8 seconds.

**The causes.** Such a write takes 0.23 to 0.35 seconds of processor time in one turn of its leader.
About a third of that is evaluation, and the rest is shared almost evenly by the commit, the choice of locks, and the sorting of fields.

1. Each worker limited only itself, so ten ran one at once. Each of those turns then lasted about a second.
2. The pause after such a turn was at most half a second, so a starved worker spent most of its time in them. A request met several, used all of its 2.6 seconds, and waited out one more turn at each end.
3. A worker knew a turn by its time, which leaps in a turn of over a second. It could then take a second giant in the same turn.

**The fix.** A node [runs one giant at a time](../../../core/node/src/admission/giant_gate.rs), which is a write of more than 32,768 steps on one shard. Others are refused as busy before they are planned.
After a giant's turn of more than 300 ms, the node takes no other for six times the excess, up to 4 seconds. And a turn now ends only when it is said to.

These are the slowest replies in runs of that check, on a busy machine:

| build | seconds |
|---|---|
| before | 3.3, 3.9, 3.9, 4.0, 4.0 and 4.6 |
| the pause, for each worker alone | 2.8, 2.9, 3.0, 3.1, 3.2, 3.5, 3.7 and 3.7 |
| the gate and the pause, for the node | 2.2, 2.6, 2.6, 2.7, 2.8 and 3.2 |

**The tests** are `a_node_runs_one_giant_at_a_time`, `a_starved_node_pauses_for_other_giants_but_not_for_the_rest_of_the_same_one` and `a_turn_that_has_lasted_a_second_takes_no_second_huge_write`.

**What is still open.** `tools/defects/late_beside_giants.py` puts all five nodes on one core. That alone does not always show the bug, so three busy programs share the core too, and 75 of 493 trades then took more than 3 seconds.
A node learns that it is starved only from a giant's turn, and nothing bounds the first. The cure is [to run one request over many turns](unavailable-beside-giants.md), which has not been tried.

**Wrong guesses.** Choosing locks without sorting the fields made no difference that could be measured. Nor did planning in one turn and running in the next. Both were left out.

**The cost.** A node stores at most about four giants a second, however many cores it has. In the check about 20 were stored instead of about 40, and the rest got `OVERLOADED`.
On a starved node even a lone client that sends one giant after another may be refused. Workers now share one lock, which only a giant takes.
