# A decommissioned node whose reads hang does not exit

This bug is open: a node that is decommissioned while its reads hang never exits, even on SIGTERM.

**Who found it.** An independent model's attempt to break the fixes for old and sick disks.

**How it shows.** `tallyport decommission` succeeds, and the node still runs 40 seconds after SIGTERM. The last release does the same.

**The cause.** `run_once` starts [the probe that ends such a close](hung-reads-block-stop.md) only for a node that was told to stop, and not after `Stop::Removed`. Nothing serves signals while the disk closes.

**The fix.** None has been tried, for lack of time.

**The test** is `tools/defects/removed_node_stays.py`, which is expected to fail.
