# A client's snapshot keeps a restore from starting

A restore waits until each empty shard is idle, so a client that holds a snapshot makes it fail after a minute with an error that names no cause; this is open.

**How it showed.** In `tools/defects/restore_beside_snapshot.py`, a client sends `SNAPSHOT BEGIN` to an empty cluster. `tallyport restore` then prints nothing, and after a minute fails with `UNKNOWN`. Without the snapshot it takes under a second.

Six clients that kept sending a block of 50 `GET`s and a `DEL` of a missing key had the same effect. In two of three such runs, in which the command was killed after 15 seconds, some shards had been claimed and refused clients. Plain reads did no harm. No data was lost, and no client saw part of a backup.

**The cause.** `Restoration::inspected` answers an inspection or a claim only if the shard has no pin and no other request under way, and no batch has closed meanwhile. Otherwise it drops the request, and the command sends it again until its time runs out.

**What has not been tried.** A claim could end the shard's pins, whose readers would get `SNAPSHOTLOST`, and refuse new requests while those under way finish. At the least, a shard could say that it is busy, so that the command can tell the admin to stop the clients.
