# A long pipeline was never answered beside a hanging disk

This bug is open: input that waits on the disk is not read back, or refused, while that disk hangs.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/stalled_disk_hangs_pipeline.py`, about 9,000 of 60,000 pipelined `GET`s were answered, and then nothing came for 20 seconds.

**The cause,** as read from the code. Nothing times the jobs of the spooler's one thread.

**No fix has been tried.** A chunk could stay in memory until it is stored, and a late job could count as a disk without room, which refuses the rest.

**The test** is the script, which is expected to fail.
