# A decommission counted a dead node as a spare

`tallyport decommission` neither refused nor ended if only a dead node could have taken the replicas, and it now refuses.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** Six nodes kept five replicas. One died and was emptied, and another was then decommissioned. That one stayed `leaving` until a machine was added.

**The cause.** The shard map does not say who is dead, so `can_spare` counts every active member.

**The fix.** The command first reads `status`, and does not count a node that is down and holds nothing. A node that is down and still has its replicas counts, since it may only be restarting. If it never returns, or if `TALLYPORT DECOMMISSION` is sent by hand, the decommission still waits for a new node.

**The cost.** None.

**The test.** `tools/defects/decommission_counts_dead.py`.
