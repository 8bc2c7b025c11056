# A node whose syncs hang does not exit on SIGTERM

This bug is open: a node whose disk answers reads but no syncs stays for as long as they hang.

**Who found it.** An independent model's attempt to break the fixes for old and sick disks.

**How it shows.** The node hands over what it leads, and still runs a minute after SIGTERM. The last release does the same.

**The cause.** A disk is closed by joining its threads, with no limit. [The probe that ends such a close](hung-reads-block-stop.md) only reads.

**The fix.** None has been tried, for lack of time.

**The test** is `tools/defects/hung_syncs_block_stop.py`, which is expected to fail.
