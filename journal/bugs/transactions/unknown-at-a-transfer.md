# `UNKNOWN` when a shard changed leaders at a request's deadline

A request could be answered `UNKNOWN` with no fault, if the shard of its ID changed leaders just as its 2 seconds ran out.

**How it showed.** Simulator seeds 331300818 and 333100203 at `dffd4bf`. The answer was true, but `UNKNOWN` is meant to need a fault.

**Cause.** A fence or an abort had been sent, and was waiting for a lock when its shard transferred its leadership for balance. The wait for a reply has 600 ms beyond the deadline, but the wait for a leader ended at the deadline, even for a request that was in doubt.

**Fix.** A request whose receipt may have been stored waits for a leader for as long as it would for a reply. A shard that is in an outage is given up as before.

**Test.** `a_fence_that_has_been_sent_is_seen_through_a_change_of_leader_at_its_deadline` fails without the fix. With the fix applied to `dffd4bf`, both seeds pass.

**Wrong guesses.** None.

**Cost.** If the leader does not come, that `UNKNOWN` is up to 600 ms later, which is still within the 3 seconds.
