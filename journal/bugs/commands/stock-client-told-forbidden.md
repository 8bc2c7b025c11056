# A script was forbidden, and then committed

A resend got `NOPERM`, which left its ID unused, so a stock client took it for final while another copy could still commit.

**Who found it.** A search for others of the kind of [a similar bug](stock-client-told-no-effect.md).

**How it showed.** A script pays to the wallet that a key names, and a frozen node held its first copy. The resend got `NOPERM`. The key changed, the node woke, and the first copy paid. `f4bd482c` made the failure the ID's outcome.

**The cause.** The fix of [an earlier bug](../access/forbidden-script-uses-id.md) left the ID unused after every denial. That is safe only if every copy meets the denial, but a script's path can depend on what it has seen.

**The fix.** A run that has looked at no reply and drawn no random number rests on its request and its rights alone, so every copy with those rights fails. Only such a run leaves its ID unused, as does a declared key on which the user has no right.
Any other failure is the ID's outcome, as in `f4bd482c`, and the denial has a line in the audit log. The whole run counts, and not only the part before the denial, since a script may catch it and then fail on what it reads.
The outcome is written like any other, so a user who has no right to the ID can neither use it up nor learn of it. A block without an ID still gets `NOPERM`.

**The test.** `tools/defects/stock_client_told_forbidden.py`, and in the simulator's `scenarios/scripts`, `a_denial_that_another_copy_might_not_meet_is_the_outcome_of_its_id` and `a_user_who_may_not_use_an_id_cannot_give_it_an_outcome`.

**Wrong guesses.** None. To record the outcome and still answer `NOPERM` was weighed, but that error tells programs that they may send the ID again once they have the right.

**The cost.** Such a script needs a new ID once its right has been granted, and a `TXN` answers only `aborted error`. A final refusal must keep every other copy from committing, and nothing tells a late copy from a later resend.
That brings back a part of the earlier bug, and `tools/defects/late_denial_uses_id.py` caught it. The fix was kept, since a payment after a final refusal is worse than a used ID, and that script is expected to fail. `late_denial_is_named.py` keeps its other checks in CI. An outcome that lapsed when the user's rights change might give both, and has not been tried.

## The other errors of one copy

Three more errors left an ID unused and looked final, although two copies need not both meet them.

- **The limits on CPU time** depend on timing, and **the refusal to list keys** on the node. As outcomes, they would let load or the choice of a node use up the ID of a sound script. So under an ID they keep their words and change their codes, to `OVERLOADED` and `UNAVAILABLE`. The ID is looked at first, so a resend still gets its first reply. The cost is that a client resends a script that is always too slow until its own deadline.
- **A `NOPERM` for a key that the script chose by an address.** The order of a table's keys that are themselves tables, and the text of a table, differ from run to run. Such a run now counts as one that has drawn a random number (`core/lua/src/library/chance.rs`). Counting every source that has `pairs` or `tostring` would have been simpler, but would use up the IDs of ordinary scripts, which the manual says stay unused.

The errors about compiling and about size differed between two releases in one cluster, which no longer run together.

The tests are `tools/defects/slow_resend_looks_final.py`, `tools/defects/forbidden_by_order_of_pairs.py`, `a_refusal_to_list_keys_is_not_final_since_another_copy_may_commit` and `a_run_rests_on_chance_only_if_it_has_drawn_or_an_address_may_have_shown`.

## What is left

Two copies can still differ if the user's rights change between them, as for any command, and only one may find a script that has been flushed. So the manual says to ask `OUTCOME` after those.
`tools/defects/refused_resend_commits.py` shows both on real nodes, and is expected to fail. To make either error the ID's outcome would break the programs that load the script, or get the right, and then send the same ID again, as the manual allows.

By reading, an address can also order a table unseen, if its key was removed before the pass, or if `next` starts in the middle. Only a change to Luau's tables would show that.
