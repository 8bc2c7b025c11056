# Long turns were taken for a lost majority

Beside huge `HSET`s, requests got `UNAVAILABLE` and `UNKNOWN` with no fault, and on starved cores some still do.

**How it showed.** `tools/defects/unavailable_beside_giants.py` has twelve clients send `HSET`s of 120,000 fields beside trades. Five nodes on four shared cores gave 66 `UNAVAILABLE` and 4 `UNKNOWN` in 20 seconds.

**The causes.** A request that ran out of time was answered `UNAVAILABLE` if its shard had been silent for 250 ms, which is one long turn.
And a `Decide` could leave with 600 ms left for its reply, which takes several turns.

**The fix.** A request gets `UNAVAILABLE` for a silent shard only in an outage, which is 1.7 seconds of silence. Before that it gets `OVERLOADED`, and its time has indeed run out.
A leader that has twice in 5 seconds taken 100 ms to answer a ping [has long turns](../../../core/coordinator/src/routes.rs). Writes for it stop waiting a second sooner, which leaves 1.6 seconds for the reply.

A worker also [takes one huge write at a time](../../../core/node/src/admission/step_limiter.rs), and pauses after its last turn however long it has loaded.
Before, several were taken in short turns, loaded together and then ran back to back, too late to be blamed for the long turns.

The answer to a ping needs a ReadIndex round, so it waits for turns of the leader, a follower and the coordinator, one after another. A trace showed silences of 1.7 to 2 seconds with no election, each from a leader that was known to have long turns.
Such a shard is now called `UNAVAILABLE` only after 3.4 seconds. A huge write also [leaves as much time for its reply](unknown-in-bulk-load.md) as the last ones needed.

**The tests** are `a_shard_whose_turns_are_long_is_called_unavailable_only_after_a_longer_silence`, `a_first_long_turn_is_not_taken_for_a_lost_majority`, `a_leader_with_long_turns_is_sent_no_decide_that_it_would_answer_too_late` and `a_huge_write_goes_alone_and_is_followed_by_a_pause_however_long_it_loads`.

**What is still open.** Taking one at a time was an attempt at the rest, and is not enough. These are the wrong replies in runs of the script, made alternately on a busy machine:

| cores for five nodes | before | one at a time |
|---|---|---|
| four | 2, 0 and 9 | 0, 0 and 1 |
| two | 114 | 21 |

The longer silence is not enough either. On four cores of a very busy machine, five runs then had 0, 0, 2, 18 and 36 wrong replies. The last two had nine elections each, and seven turns of 1 to 1.7 seconds.

A node now also [runs one such write at a time](late-beside-giants.md), which makes the wrong replies rarer and does not end them. On four cores the script can now pass, so it puts the nodes on one, beside a busy program.

One such write still takes 0.3 to 0.6 seconds of CPU in one turn, and no one function has more than a twentieth of the profile. On shared cores that turn lasts for over a second, and causes elections.
A coordinator cannot tell such a node from one that is paused, and must answer within 3 seconds. The cure is to run a large request's steps over many turns, which has not been tried.
It needs an evaluation and a commit that can stop halfway, while reads of the same keys go on.

**Wrong guesses.** The earlier rule excused only a leader that had been given up and had then answered, so the first long turn in every 5 seconds was not excused.

**The cost.** In the first 1.7 seconds of a real outage, or the first 3.4 if its leader had just had long turns, a request that has already used its time gets `OVERLOADED`. For a leader with long turns, writes are refused after one second instead of two, and large ones after 0.4.
A write of more than 8,192 steps is refused as busy while another is loading on its worker.
