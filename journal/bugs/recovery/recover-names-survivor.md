# `recover` says that the survivor itself does not answer

This bug is open: just after a disk was replaced, `recover` on that node can ask for the node's own address to be named as lost.

**Who found it.** An independent model's attempt to break the fixes for old and sick disks.

**How it shows.** Among three nodes, one's disk is replaced. Seconds later the other two are lost, and the survivor restarts. `recover` says `no answer from` the node on which it runs, and goes on once that address is added to `--lost`. It did not happen 70 seconds after the replacement. The last release does the same.

**The cause.** The survivor's saved map still lists its predecessor at its address, and `lost_nodes` wants every silent member named.

**The fix.** None has been tried, for lack of time.

**The test** is `tools/defects/recover_names_survivor.py`, which is expected to fail.
