# A flag trusted a disk that knew it was old

With `--prefer-availability`, a node that had found its disk rolled back voted after half a second, so the flag no longer covers a disk that is known to be old.

**How it showed.** It was found by reading. The node logged the rollback, made a majority with a replica that had been away, and acknowledged writes were lost.

**The cause.** The flag counted as an operator's word for any disk, though it is given long before the fault.

**The fix.** Such a replica waits for its peers or for `trust-disk`. The first start after `tallyport salvage` is still covered, since the operator has just been told what is lost.

**The test.** `preferring_availability_does_not_trust_a_disk_that_is_known_to_be_old` in [`copies.rs`](../../../core/replication/tests/group/copies.rs).

**The wrong guess** was to exempt a cluster's only node. Its operator can still put the right disk back, but only if it has not served.

**The cost.** A node whose directory is put back to an older copy without a reboot may need `trust-disk`, even under `tallyport dev --nodes 1`. One more byte in each record.
