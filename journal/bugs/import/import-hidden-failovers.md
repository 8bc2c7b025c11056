# An import missed failovers that the list of replicas hid

An import compared only the addresses that a master listed, and it now accounts for every link of every replica.

**Who found it.** It was argued from the code, when earlier failovers were fixed.

**How it showed.** The import exited with 0 without a promoted replica's write in five cases. The only replica was promoted before the import. A replica of a replica was promoted, with or without a password between them. A new replica took the promoted one's address between two checks, with or without a full copy.

**The cause.** An address does not name a replica, a list shows nothing between two checks, and a master does not list the replicas of its replicas.

**The fix.** The import [counts links](../../decisions/import-evidence.md#counting-links), and asks the replicas too. It refuses a master whose replicas have all left.

**The cost.** It exits with 3 if a replica cannot be asked. A master whose replicas were retired needs `CONFIG RESETSTAT`. A replica that restarts fails the import. Each check asks for all of `INFO`, and the time for that was not measured.

**The test.** `tools/defects/import_failovers.py`.
