# A node whose reads hung did not exit on SIGTERM

Closing a disk waited for its threads without limit, and a node that is told to stop now exits once the device has answered no read for 10 seconds.

**Who found it.** It was a lead from an independent model's test.

**How it showed.** In `tools/defects/hung_reads_block_stop.py`, the node handed over its shards, and was still running a minute later.

**The cause.** A disk is closed by joining its threads, and some were in reads that never returned.

**The fix.** While a node that was told to stop closes its disk, [the probe of reads](unreading-newcomer-blocks-repair.md) runs beside it. If that hangs, the node ends as a kill would end it. A plain time limit was not chosen, since it would also cut short a close that is only slow.

**The test** is the script.

**The cost.** Such a stop leaves no seal, just as when a supervisor loses patience and kills the node. A read that the kernel cannot interrupt still keeps the process, as it does after SIGKILL.

**What is left.** A node still stays if [only its syncs hang](hung-syncs-block-stop.md), or if [it has been decommissioned](removed-node-stays.md).
