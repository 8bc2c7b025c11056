# The listing of a salvage filled the disk

`salvage` failed and left the disk full if its listing did not fit, and now it succeeds and says how to get the listing elsewhere.

**Who found it.** An independent model's test of `salvage`. It was a regression of [the listing](salvage-drops-sound-writes.md).

**How it showed.** In `tools/defects/salvage_listing_fills_disk.py`, a log of 5 MB could not be salvaged with 10 MB free, and no byte was free afterwards.

**The cause.** The listing takes three bytes for each byte of a binary value. An error in writing it ended the salvage, and the torn file stayed.

**The fix.** A listing that cannot be written is deleted, as is that of files which were set aside. The salvage goes on. The folder `before-salvage.*` is a whole data directory, so a salvage of a copy of it lists the same writes, and the command says so.

**The test.** The script, which also follows that advice and checks every listed value.

**The cost.** On such a disk, the operator has a further step. A listing that just fits keeps its room until it is moved.
