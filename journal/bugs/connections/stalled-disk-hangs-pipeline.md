# A long pipeline was never answered beside a hanging disk

Input that waited on the disk was not read back, or refused, while that disk hung on writes.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/stalled_disk_hangs_pipeline.py`, about 9,000 of 60,000 pipelined `GET`s were answered, and then nothing came for 20 seconds.

**The cause.** Nothing timed the jobs of the spooler's one thread.

**The fix.** A second thread creates, writes and shortens the file. The spooler waits 2 seconds for it, and then keeps the bytes in memory, as it does when the disk is full. No other change is made until the late one has ended, so it can overwrite nothing.

**The tests** are the script and `a_change_that_hangs_is_given_up_and_no_other_is_made_until_it_has_ended`.

**The cost.** Each job copies its bytes once more, and passes between two threads. A write that takes over 2 seconds can have the rest of an unread pipeline refused. Reads are not timed, since bytes that only the disk has cannot be answered without it.
