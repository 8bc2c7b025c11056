# A node gave up its files although their last writes had not been set aside

A node that had been replaced did not ask whether its last writes had been set aside before it gave up its files, and it now stops and keeps them if that failed.

**How it showed.** In `tools/defects/set_aside_fails.py` a [witness](killed-and-rebooted.md) returns after an empty node has taken its place, and the copy finds no room. Five seconds later its files had been deleted from the quarantine, and `status` said `HEALTHY`.

**The cause.** The request for the copy has no answer, and the node stops in the same turn. A disk that is closing waits for no room, and nobody is left to hear of its failure.

**The fix.** The disk counts the copies that it owes. Before a stop that leads to the loss of the files, the server waits for them, and if one fails it exits as for any failed disk. A decommissioned node does the same before it says that its directory may be deleted.

**The tests** are that script, in which `/dev/full` stands for the full disk, and `files_are_not_given_up_if_their_last_writes_could_not_be_set_aside`.

**Wrong guesses.** None.

**The cost.** In a cluster where a disk has been trusted, an old or damaged node whose log cannot be written at that moment exits, and must be started again once it has room.
