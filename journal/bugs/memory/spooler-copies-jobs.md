# The spooler copied whole jobs

The spooler copied each job whole for its writer, which took a node beyond its memory, and now it copies one block at a time.

**Who found it.** `tools/defects/replies_to_copies.py` failed once on a busy machine, with 269 MiB for a node of 256.

**How it showed.** With six runs at once on four cores, the peak was 244 to 287 MiB. Before the writer had a thread of its own, it was 177 to 187.

**The cause.** One job can be all of a connection's replies, which is up to 64 MiB on that node. The writer got a copy of it, which no budget counted. What the disk did not take was copied once more.

**The fix.** The writer borrows the job, and copies 16 KiB at a time. The spooler takes the job back when the write ends or is late, and keeps the unwritten rest in the same buffer. The usual peak is then about 183 MiB.

**A slow disk.** When one of the spooler's writes in 1,000 took three seconds, the peak was 307 to 367 MiB, and still 248 to 261 without the copies. What the disk had not taken was counted by nobody until the worker's turn had ended. It now counts as unwritten until then, which gave 213 to 245. No test checks that part.

**What was not done.** Writing the job in parts, each with its own two seconds, would let a slow disk hold up every spool for minutes.

**The tests.** The script, and `a_job_that_the_disk_does_not_take_is_not_copied_and_counts_until_it_is_freed`.

**The cost.** A job that stays in memory is freed only once all of it has been read.
