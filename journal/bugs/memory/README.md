# Bugs in staying within `--memory`

| bug | |
|---|---|
| [absent-members](absent-members.md) | Each scan passed over the cache's entries for fields that were known to be absent, and those are now kept apart. |
| [async-beyond-room](async-beyond-room.md) | A connection could have more `ASYNC` commands in flight than its worker had room for, and the rest now wait their turn. |
| [block-memory](block-memory.md) | The steps of a command now share its key, and a block that outgrows the clients' memory is refused. |
| [block-of-evalsha-memory](block-of-evalsha-memory.md) | Each call of a script carried its whole source to the leader, and no limit counted that. |
| [compiled-scripts-memory](compiled-scripts-memory.md) | The cache of compiled scripts was bounded by their sources, so nested closures took a node far past its memory. |
| [copies-beside-full-caches](copies-beside-full-caches.md) | Thousands of copies of a transaction were each given its large reply in one turn, and now those for which there is no memory are refused. |
| [copies-in-blocks](copies-in-blocks.md) | A block that reads before it writes was charged for the number of its steps, and is now charged for what it has read too. |
| [copies-of-wide-txn](copies-of-wide-txn.md) | Any number of copies of a large request could join the first, and each was given its own outputs, so now only eight may. |
| [flood-of-large-receipts](flood-of-large-receipts.md) | This bug is open: a flood of transactions with large replies can take a small node past `--memory` while its caches are full. |
| [free-memory-kept](free-memory-kept.md) | Both allocators keep large blocks that are freed until another thread gives them back, so a small node passed its bound while that thread did not run, and the threads that load large rows now do it too. |
| [guard-crowd](guard-crowd.md) | In a long queue for memory, the newest request now gets every other turn. |
| [guard-memory](guard-memory.md) | A cache now lets go of a long string although requests pin its key, and the threads that read such strings share their free memory. |
| [keys-memory](keys-memory.md) | A long key scan now takes room among the large reads, and ends when its names would fill a reply. |
| [long-keys-in-rows](long-keys-in-rows.md) | Every row of a hash or set repeats its key, so small requests made many shards log tens of megabytes at once, far beyond `--memory`. They now log less, or take turns. |
| [long-members](long-members.md) | A draw's effort was the number of names that it copied or passed over, and a long name now counts as several. |
| [long-user-names](long-user-names.md) | A session kept a user's name of any length while its password waited to be hashed, and a name that no user can have is now refused at once. |
| [old-versions-of-many-shards](old-versions-of-many-shards.md) | Each shard kept 4 MiB of old versions however little memory there was, and a node's shards now share 32 MiB. |
| [open-blocks](open-blocks.md) | A block was charged for the bytes of its words and for its steps, and is now charged for the places of its words and the formats of its replies too. |
| [parents-limit-unseen](parents-limit-unseen.md) | A node now also reads `hierarchical_memory_limit`, `memory.high`, and a hierarchy that `memory` shares. |
| [patterns-for-each](patterns-for-each.md) | Each connection kept its own compiled copy of its user's key patterns, which nothing counted, and they now share one. |
| [removed-members](removed-members.md) | Each listing passed over all the members that its request had removed, which counted for nothing, and they now count as its effort. |
| [replies-to-copies](replies-to-copies.md) | The clients' memory was checked only when a turn ended, and it is now also checked as large replies are written. |
| [restored-lists-memory](restored-lists-memory.md) | `RESTORE` of a list or a sorted set escaped the limit that counts the key once for each row. |
| [small-requests-wait](small-requests-wait.md) | Each worker could keep 16,384 small requests waiting however little memory it had, and that number now follows its memory. |
| [spooler-copies-jobs](spooler-copies-jobs.md) | The spooler copied each job whole for its writer, which took a node beyond its memory, and now it copies one block at a time. |
| [unweighed-requests](unweighed-requests.md) | A coordinator counted only the bytes that a request would write, and now counts its guards, the members that it looks up and its memo too. |
| [waiting-blocks](waiting-blocks.md) | A block was charged only until its `EXEC`, and is now charged for what its session holds until the reply. |
| [waiting-edits](waiting-edits.md) | A large `ACL` or `TALLYPORT` command was not charged while it waited, and now takes its turn like any other large command. |
