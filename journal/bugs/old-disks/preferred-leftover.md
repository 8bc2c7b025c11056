# `--prefer-availability` trusted a disk that had just heard that it was old

A rebooted disk that a peer told of its later incarnation kept the trust that the flag had given it at its start, and lost acknowledged writes, so that news now withdraws the trust.

**How it showed.** C moves or reboots, and then commits with A while B is away. A dies, and C comes back on a rebooted machine with its files from before, under `--prefer-availability`.
B told it that it had been superseded, and it recorded that it was old. Half a second later it took part all the same, and the two went on without the commits. The flag [is not meant to cover such a disk](preferred-old-disk.md).

**The cause.** The trust was withdrawn only by starting the recovery again, and a replica that has no evidence yet does not start again. The one test had a machine that had not rebooted.

**The fix.** A replica that first learns that it is old, by [hearing of a later incarnation](old-machines-in-turn.md), is no longer trusted. That also voids a `trust-disk` that came before the news, and `status` then names the disk as old. A later `trust-disk` holds, and so does `--new-cluster`, which takes files as they are.

**The tests.** `so_it_does_if_its_machine_has_rebooted` and `a_superseded_disk_takes_part_in_a_new_cluster_or_on_a_later_word_of_its_operator` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `preferred_leftover`.

**The wrong guesses.** None.

**The cost.** Such a disk waits for the missing replica or for `trust-disk`.

**What is left.** A disk that reaches no peer in its first half second has not heard, and the flag trusts it. That is the risk which the flag states.
