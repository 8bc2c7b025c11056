# `status` failed when the node in `TALLYPORT_HOST` was the dead one

The deployment guide could name only one node in `TALLYPORT_HOST`, so the runbook's first command failed when that node was dead.

**Who found it.** An independent model that followed the manual as a game studio would.

**The cause.** `backup` and other long commands took a list from that variable, but `status`, `can-stop`, `upgrade` and a few more refused one.

**The fix.** Every command takes the list, and the guide names all three nodes. `init` stays with the first. `recover` and `trust-disk` act on the very node that they are given, so they refuse a list and ask for `--host`.

**The test** is `test_the_guide_leads_to_a_secure_cluster_that_survives_a_node`, which now runs a plain `tallyport status` while the first node is stopped.
