# `recover` could revive a cut that the child no longer accepted

**Fixed at cluster version 2,** where the parent [keeps its rows until the child serves](#the-second-fix). The first fix, which is described first, is still used at every version.

Where a cut that deleted the rows is revived, the new shard's keys get `UNAVAILABLE` for ever, and no command brings them back from the survivors, so confirmed data is lost unless there is a backup or a lost disk can be read. No client gets a wrong answer, but the listing gives no warning, and [`status` gave none](split-hidden-from-status.md).

**How it shows.** In disaster 13002390 of `b0d99276`, the leader of shard 1 logged a split's cut while it was falling behind, and was deposed before that committed. Its successor began the copy again, in a later session. Then the successor and one other node were lost. The child kept its majority, and the deposed leader was the parent's only survivor. `recover` rebuilt the parent from that log, cut and all, and reported success.

**The cause.** The rebuilt parent has deleted the child's keys, and owes it the handover of the first session. The child ignores a handover that is older than its copy, as it must while that could come from a deposed leader. The parent goes on sending it.

| option | verdict |
|---|---|
| Tell such a child that nothing is left, so that it finishes alone | Argued. It would drop every key if its second copy were unfinished, and otherwise lose the intents that the cut carried. The listing would say nothing of either, since the child is not rebuilt. |
| The same, with the child listed as a shard that loses writes | Not tried. The recovery would have to read the child's session. |
| Prefer another survivor | Argued. In that seed there is no other. |
| Void only the cut, and keep the entries after it | Argued. The cut shares its entry with other writes, and later entries build on it: they count fewer keys, and sweep away the child's receipts and expiries. |
| Let the child take the old handover on top of its later copy | Argued. The later copy may be unfinished, and the first has been dropped. |
| **End the survivor's log before a cut that the child's session proves uncommitted** | Chosen. The survivor is then like any other that was behind, so the listing and the split need no new rule. |

**The proof.** A leader begins a session only if it has no cut, and only after it has committed an entry of its own term. So a session of a later term than the end of the survivor's log shows that the cut, and all that follows it, never committed. That holds only within one generation of terms, since a rebuilt parent begins later sessions although its lost cut may have committed. [A wrong proof would lose acknowledged commits](../../decisions/lost-majority.md#keep-the-survivors-tail-or-discard-it), so the source also keeps its log if it knows the entry to be committed, or has since had it replaced.

**The fix.** If a source's log shows a cut, the recovery asks the child's leader for its session, or else the child's survivors. With the proof, it has the source summarised and audited as if its log ended before the cut. The shard map already recorded where each rebuild's log ends, so one unused bit of the rebuild's term says that the rest is discarded, and no stored type changed. The entry that makes the source the only voter overwrites the cut, in one write. Raft then does the same on the other survivors.

In `a70cc2e4` the new inspections and that bit were behind a gate, which made the cluster version 2. That left the bug open in every upgraded cluster until its operator finalized, for the sake of builds that were never released: 0.2.0 is the first release with rolling upgrades. So the gate is gone, and the five new forms are recorded with the rest of version 1.

**What an operator can do without the fix.** The trial in `64e0dcaa` goes on from that seed's recovery, and then reads the child's 148 acknowledged keys. The child's 35 committed chunks of the second session were a whole copy, of a slightly earlier moment.

| after the recovery | result |
|---|---|
| Run `recover` again | It lists no shard and reports success. The keys get `UNAVAILABLE`. |
| Name the child's running nodes as lost | It refuses, since they are alive. |
| Stop either of the child's two survivors, and name it | The child is rebuilt with its later session. The keys get `UNAVAILABLE`. |
| Add nodes, and then stop and name all of the child's | The child serves, with 0 keys. |
| Add nodes, and then stop and name all of the parent's | The child serves, with 0 keys, although the listing gives it a survivor. |
| Start both lost disks, or either alone, away from the survivors, and run `recover` there | All 148 keys are read, in each of the three cases. |

That is one seed, and no real nodes. The simulator has no `--new-cluster`, so in the last row the survivors were stopped instead.

**The tests.** `a_child_keeps_its_keys_although_its_parents_survivor_has_a_cut_that_is_older_than_its_copy` loses the majority at 33 moments of the successor's copy, and checks the keys and the listing. `a_recovery_keeps_a_cut_that_may_have_committed` and `a_splits_cut_is_kept_unless_the_childs_copy_proves_that_it_never_committed` check the other side. The mutants are `recover_stale_cut`, `recover_cut_of_same_term` and `recover_cut_before_rebuild`. No real process has been put through the case.

In that scenario and in the seed, the discarded tail is the cut's entry alone. Four tries at putting a trade's commit behind the cut did not get it into the deposed leader's log, for a reason that is not known. So a longer tail is tested only in Raft, and no test would notice an audit that read past the cut.

## What the first fix left

A review of that fix argued these, and no seed has shown them.

- A first rebuild goes on without the cut and begins another copy. A second, before that split ends, has only a replica with the old cut. The cut may have committed, so it is kept. `a_child_serves_although_a_second_recovery_has_revived_a_cut_that_the_first_lacked` stages the parent's leader and the child in that state.
- `trust-disk` does not look for such a cut. Among a majority of current disks, one has the successor's entries and is chosen, so this takes trusted disks that are old.
- The child's session is read once. A successor's first chunk that arrives after that, over 4 seconds late or from a "lost" node that still runs, is missed.

A review of the code found two more things. `recover` now waits for an unfinished child's leader to write its log, so a stalled disk there holds it up until that leader hands over. And at a shard's 33rd rebuild, the shard map merged its first cut into the next, whose mark then excused the wrong term from the check for a diverged log. It now merges into the first cut that has no mark, if any has none.

## The second fix

All six options above assume that the cut deletes. The cause is that each side destroyed its copy before the other was known to have one. The cut now only [freezes the rows](../../decisions/frozen-rows.md), and the parent copies them again if the child refuses the handover. For a while `recover` then kept every log whole, which [tore trades](revived-cut-tears-trades.md).

| trigger | test in the simulator, which gets `UNAVAILABLE` for a minute with the gate shut |
|---|---|
| two rebuilds | `a_child_keeps_its_keys_although_a_second_rebuild_revives_a_cut_that_the_first_lacked` |
| a late copy | `a_child_keeps_its_keys_although_a_lost_leaders_copy_reaches_it_only_after_the_listing` |
| `trust-disk` | `a_child_keeps_its_keys_although_trusted_old_disks_revive_a_cut` |

`tools/defects/revived_cut.py` strands cuts on real processes, through proxies that lose one group's Raft messages. With `6122aa01`, two rebuilds and an old disk each left the keys unavailable. The late copy is staged only in the simulator.

**What went wrong.** The first three scenarios passed without the fix. They blocked kinds of message, which does nothing within a machine, and a child often shares its parent's. They now wait until the child's disk shows the later session.
A first rebuild by `trust-disk` begins no copy while the stranded replica is cut off, since it waits for its second voter. So both rebuilds are by `recover`.

## What is left

A cut that is logged at cluster version 1 still deletes its rows, and has all three triggers. If the upgrade is finalized between such a cut and its revival, one recovery is enough. A leader of 0.2.0 would never delete frozen rows, and would list them in snapshots and count them in its next split.
`a_child_serves_although_a_cut_of_an_earlier_release_is_revived` is the expected failure.

The guarantees say that a shard keeps all that is in its survivor's log, and the first fix discards a tail that never committed. Keeping that tail [tore trades](revived-cut-tears-trades.md), which is worse. `a_rebuilt_shard_keeps_all_of_a_log_that_has_a_cut_which_never_committed` is expected to fail.

## A set-up that failed now and then

On a loaded machine, `recover` once ended the script's set-up with "1 rebuilt groups have no leader". The product was right. The case with two rebuilds cuts the new shard's links as soon as its second copy begins. If that shard was elected a moment before its parent, it had a second voter by then, and so lost its leader a second later. The nodes' logs showed that when it happened again. The set-up now accepts that one ending, and only while its own proxies cut those links.
