# Long turns were taken for a lost majority

Beside huge `HSET`s, requests got `UNAVAILABLE` and `UNKNOWN` with no fault, and on starved cores a few still do.

**How it showed.** `tools/defects/unavailable_beside_giants.py` has twelve clients send `HSET`s of 120,000 fields beside trades. Five nodes on four shared cores gave 66 `UNAVAILABLE` and 4 `UNKNOWN` in 20 seconds.

**The causes.** A request that ran out of time was answered `UNAVAILABLE` if its shard had been silent for 250 ms, which is one long turn.
And a `Decide` could leave with 600 ms left for its reply, which takes several turns.

**The fix.** A request gets `UNAVAILABLE` for a silent shard only in an outage, which is 1.7 seconds of silence. Before that it gets `OVERLOADED`, and its time has indeed run out.
A leader that has twice in 5 seconds taken 100 ms to answer a ping [has long turns](../core/coordinator/src/routes.rs). Writes for it stop waiting a second sooner, which leaves 1.6 seconds for the reply.

**The tests** are `a_first_long_turn_is_not_taken_for_a_lost_majority` and `a_leader_with_long_turns_is_sent_no_decide_that_it_would_answer_too_late`.

**What is still open.** On those cores the script still fails in some runs, with a few such replies. Nodes there are silent for longer than an outage takes, or leave a push unanswered for 1.5 seconds.
A coordinator cannot tell such a node from one that is paused, and must answer within 3 seconds. The cure is to run a large request's steps over many turns, which has not been tried.

**Wrong guesses.** The earlier rule excused only a leader that had been given up and had then answered, so the first long turn in every 5 seconds was not excused.

**The cost.** In the first 1.7 seconds of a real outage, a request that has already used its time gets `OVERLOADED`. For a leader with long turns, writes are refused after one second instead of two, and large ones after 0.4.
