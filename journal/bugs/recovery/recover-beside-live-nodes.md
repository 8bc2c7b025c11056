# A recovery went ahead beside nodes that answered it

`tallyport recover` took a TLS error or a refused login for a lost node's death, and now takes only silence for that.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** The certificates of two nodes of three expired, or the third missed a change of password. `recover` on the third rebuilt every shard, while the two went on confirming writes.

**The cause.** The command's own probe counted every error as silence.

**The fix.** An address passes if nothing comes back from it, or if what answers is known to be something else: another node or cluster by its status, a node in no cluster, a server that lacks the command, or a replacement that the survivors know. Any other answer is a refusal. The other commands were searched for errors that they drop. None of them probes a node in order to act on its absence.

**The cost.** Another cluster or program at a lost address blocks the recovery, if it does not accept the operator's certificates and login. It gives the same answer as a lost node whose password or authority has changed.

**The tests.** `tools/defects/recover_beside_live_nodes.py` and `recover_beside_new_password.py`.
