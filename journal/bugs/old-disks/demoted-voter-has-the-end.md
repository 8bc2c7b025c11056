# `trust-disk` could not go on from a demoted voter's log

`trust-disk` found no majority if only a demoted voter had the end of the log, and it now counts the support for any survivor's log.

**Who found it.** The simulator, in [seeds 11002625 and 14005148](../simulator/last-campaign.md).

**How it showed.** A power cut cost the leader's disk just as a group finished a change of voters. Every other disk was trusted, and the command still named `recover`.

**The cause.** The command asked whether some voter could be elected if the trusted disks voted. The demoted voter knew that it was a learner, and the others needed its vote, which their logs could not get.

**The fix.** A log that a majority of its own voters would support has every commit, whether or not its holder is one of them. The rebuild already takes the best log, even a learner's.
The rule does not apply if the replicas that vote are a majority by themselves. They are not held for the rebuild, so they could elect a leader and commit past it. The fix costs nothing.

**The test** is `a_wait_can_be_ended_although_only_a_demoted_voter_has_the_end_of_the_log` in [`trust_amid_changes.rs`](../../../tools/simulator/src/scenarios/trust_amid_changes.rs).
