# Idle clients could take the descriptors that the disk needed

Clients got three quarters of the limit on open files, whatever the rest of the node held, so the log could fail to open its next file.

**How it showed.** In `tools/defects/no_descriptors.py`, nodes with 1,024 files and 800 idle connections end as data arrives.

**The cause.** The workers, the links and the engine's files need more than a fixed quarter, and the engine's need grows with the data.

**The fix.** [The meter](../../../shell/server/src/resources/meter.rs) counts the open files. Clients are admitted only while a quarter of the limit stays free. When less than a sixth is free, idle connections are closed, strangers first.

**The tests.** `clients_give_way_as_the_rest_of_the_node_opens_files` and `a_client_that_awaits_a_reply_is_not_closed_to_free_a_descriptor`.

**Wrong guesses.** A smaller fixed share would only move the failure to a larger database. Limiting RocksDB's open files would stop it from checking every table as it starts.

**The cost.** A node near its limit admits fewer clients, and may close idle ones. A limit that is too low for the data itself still stops the node.
