# The package and the chart led into an upgrade that stranded a node

A node now migrates nothing while a peer runs an earlier release.

**Who found it.** An independent model's test of what the code assumes about the outside.

**How it showed.** In `tools/defects/package_advises_rolling_upgrade.py`, an operator restarted one node, as the package said. It migrated, was refused by its peers, and could not go back. The chart's rolling update does the same, and so does a node that systemd restarts after the package has been replaced.

**The cause.** The advice was wrong, but the harm came from the order of events. A node took the step that cannot be undone before it had asked any peer.

**The fix.** A node whose directory has an earlier format first greets each address of `--join`, and up to eight members of its stored map. While one answers in an earlier format of messages, the node waits and says why. So the old binary can still take its place, and the node goes on by itself once the others have stopped. The package's advice now depends on the version that it replaces.

**The first form of the fix** asked only `--join`. An independent model's test of it showed that a cluster's first node names only itself there, in `seed_node_migrates_alone`, and that `salvage` migrated too, in `salvage_migrates_alone`. That command now refuses such a directory.

**What is left.** A node migrates if none of those peers can be reached just then, and one of disk format 7 asks only `--join`.

**The cost.** The first start after an upgrade reads the log twice, and each address that swallows packets delays it by half a second.

**The tests.** `a_node_leaves_its_directory_alone_until_its_peers_of_an_earlier_release_have_stopped`, and `tools/defects/upgrade_there_and_back.py` on the real earlier releases.
