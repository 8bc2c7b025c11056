# `recover` can revive a cut that the child no longer accepts

This is open. The new shard's keys get `UNAVAILABLE` for ever, and no command brings them back from the survivors, so confirmed data is lost unless there is a backup or a lost disk can be read. No client gets a wrong answer, but the listing gives no warning, and `status` says that all shards serve and lists no split.

**How it shows.** In disaster 13002390 of `b0d99276`, the leader of shard 1 logged a split's cut while it was falling behind, and was deposed before that committed. Its successor began the copy again, in a later session. Then the successor and one other node were lost. The child kept its majority, and the deposed leader was the parent's only survivor. `recover` rebuilt the parent from that log, cut and all, and reported success.

**The cause.** The rebuilt parent has deleted the child's keys, and owes it the handover of the first session. The child ignores a handover that is older than its copy, as it must while that could come from a deposed leader. The parent goes on sending it.

| option | verdict |
|---|---|
| Tell such a child that nothing is left, so that it finishes alone | Argued. It would drop every key if its second copy were unfinished, and otherwise lose the intents that the cut carried. The listing would say nothing of either, since the child is not rebuilt. |
| The same, with the child listed as a shard that loses writes | Not tried. The recovery would have to read the child's session. |
| End the survivor's log before a cut that the child's session proves uncommitted | Argued, and not built. It would keep the most, since the parent would still have the keys, but it is not a small change. |

**What the last option needs.** A recovery summarises only groups without a leader, so it must also ask a healthy child for its committed session. The survivor must report the index and session of its cut, and then be summarised and audited again as if its log ended there, or the listing would describe entries that are dropped.
`Rebuild`, which the shard map stores, must carry that index. `force_sole_voter`, which today only appends, must discard a tail in the same write, and the other survivors must do without it too. The proof also has to hold after an earlier recovery, whose rebuilt parent begins later sessions although its lost cut may have committed. [A wrong cut loses acknowledged commits](../../decisions/lost-majority.md#keep-the-survivors-tail-or-discard-it).

**What an operator can do.** The trial in `64e0dcaa` goes on from that seed's recovery, and then reads the child's 148 acknowledged keys. The child's 35 committed chunks of the second session were a whole copy, of a slightly earlier moment.

| after the recovery | result |
|---|---|
| Run `recover` again | It lists no shard and reports success. The keys get `UNAVAILABLE`. |
| Name the child's running nodes as lost | It refuses, since they are alive. |
| Stop either of the child's two survivors, and name it | The child is rebuilt with its later session. The keys get `UNAVAILABLE`. |
| Add nodes, and then stop and name all of the child's | The child serves, with 0 keys. |
| Add nodes, and then stop and name all of the parent's | The child serves, with 0 keys, although the listing gives it a survivor. |
| Start both lost disks, or either alone, away from the survivors, and run `recover` there | All 148 keys are read, in each of the three cases. |

That is one seed, and no real nodes. The simulator has no `--new-cluster`, so in the last row the survivors were stopped instead.

**The test.** `a_child_serves_although_a_recovery_has_revived_a_cut_that_is_older_than_its_copy` is expected to fail. It first shows that a child with no later copy takes the handover. It stages only the parent's leader and the child, so the last option would need a scenario of the simulator in its place.
