# Bugs in scans, sets and colliding names

| bug | |
|---|---|
| [aborted-block-flushes-scripts](aborted-block-flushes-scripts.md) | `SCRIPT FLUSH` took effect although its block got `EXECABORT`. |
| [assignment-reorders-lookups](assignment-reorders-lookups.md) | Two names silently exchanged the numbers that a metatable gave them. |
| [bit-differs-from-redis](bit-differs-from-redis.md) | Fractions, and numbers from 2^51 up, were turned into other bits than in Redis. |
| [blind-error-lacks-sha](blind-error-lacks-sha.md) | A failure that had gone by the second run, and was back at its commit, was reported in the words of that commit. |
| [block-outgrows-compiled-scripts](block-outgrows-compiled-scripts.md) | A `MULTI` block whose scripts outweighed what a thread keeps compiled always got `OVERLOADED`. |
| [cached-script-never-stored](cached-script-never-stored.md) | A script that a node first met during an outage, or from a reader, stayed in that node's memory alone. |
| [cjson-refuses-large-keys](cjson-refuses-large-keys.md) | A table with such a key is now an object, as in Redis. |
| [cluster-scan-counts-twice](cluster-scan-counts-twice.md) | A cluster-mode client that asked every master for its keys got each key from each. |
| [colliding-fields](colliding-fields.md) | A scan could not end among fields that share a place, so one `HSCAN` of colliding names loaded a whole hash of 300 MiB. |
| [colliding-keys](colliding-keys.md) | One `MGET` of 200,000 colliding keys ended the shard's leader, and then its successor. |
| [colliding-names](colliding-names.md) | Every hash table had the same public seed, so one command with 200,000 colliding names kept a worker busy until the watchdog ended the node. |
| [compile-error-uses-id](compile-error-uses-id.md) | An `EVALSHA` of a script that the previous release had loaded, and that this one refuses, aborted its ID for ever. |
| [crowded-cursor](crowded-cursor.md) | This bug is open: a writer can crowd one cursor so that `SCAN`, `HSCAN` or `SSCAN` gets an error there. |
| [crowded-scans](crowded-scans.md) | A scan now returns no more keys from one cursor than it has taken room for. |
| [deep-script-overflows-stack](deep-script-overflows-stack.md) | Compiling 54 KB of bracketed chains overflowed a worker's stack. |
| [default-listing-refused](default-listing-refused.md) | This bug is open: every node refuses `SCAN 0`, `KEYS` and `DBSIZE` from a cluster-mode client with its default settings. |
| [draws-come-in-clumps](draws-come-in-clumps.md) | A draw from a large set took neighbours, so the same members won together. |
| [every-master-by-hand](every-master-by-hand.md) | Every master answered a plain redis-py connection. A program that takes the name `all-keys` after it has fetched a map can still count keys twice. |
| [failed-rename-succeeds](failed-rename-succeeds.md) | A lone script across shards that wrote nothing was answered without a check of the calls that it had not waited for. |
| [float-changes-whole-numbers](float-changes-whole-numbers.md) | `INCRBYFLOAT` added in double precision, and so rounded a whole balance above 2^53. |
| [flush-then-count-refused](flush-then-count-refused.md) | A block with `FLUSHALL` and then a script that called `DBSIZE` always got `OVERLOADED`. |
| [half-in-keyspace](half-in-keyspace.md) | With no fault, `DBSIZE`, `KEYS`, `FLUSHALL` and keys that expire together each showed half of a transaction. |
| [keywords-taken-for-targets](keywords-taken-for-targets.md) | A source of 64 KiB held its node for over a second, and a harmless table turned off the reversal of assignments. |
| [large-block-starves-in-session](large-block-starves-in-session.md) | A block whose scripts just outweighed a thread's cache got `OVERLOADED` while others wrote its key. |
| [large-seeds-are-one](large-seeds-are-one.md) | Every seed from 2^31 up gave one sequence, and unseeded runs repeated after some tens of thousands. |
| [lister-changes-between-questions](lister-changes-between-questions.md) | A cluster-mode client with two masters got each key twice if the duty to list passed from one to the other between its questions. |
| [listing-guard-exemptions](listing-guard-exemptions.md) | A client's name, its library, a script, an ID and `INFO` each got round the rule that one master lists the keys. |
| [long-chain-of-reads-refused](long-chain-of-reads-refused.md) | This bug is open: a script on its client's node gets an error beyond about 150 reads that each depend on the last, though it is within the limit on commands. |
| [deep-gsub-costs-work](deep-gsub-costs-work.md) | A fix for nested calls of `gsub` made every deep one dearer, and has been undone. |
| [lua-differs-silently](lua-differs-silently.md) | This bug is open: most such corners now give Redis's answer or an error, but those that come from Luau's tables, compiler and generator do not. |
| [nested-gsub-overflows](nested-gsub-overflows.md) | A wrapper that wrote replaced numbers as Redis does halved how deep `gsub` could nest. |
| [one-lister-for-all](one-lister-for-all.md) | After `6d7ae844`, redis-py and clients named `all-keys` could be led to a dead node, or refused in a healthy cluster. |
| [one-read-waits-for-script](one-read-waits-for-script.md) | This bug is open: an endless script adds under 10 ms to the p99 of other requests, but can delay a single one by more. |
| [one-write-refuses-long-script](one-write-refuses-long-script.md) | Runs that another writer had wasted counted towards the limit on dependent commands, whose `ERR` told the caller not to try again. |
| [scan-waits-for-shard-beyond](scan-waits-for-shard-beyond.md) | A scan that runs ahead of its script now ends at a silent shard, once it has the page that was wanted. |
| [scanning-script-starves](scanning-script-starves.md) | While other clients created keys, a script that scanned many pages before it wrote never finished. |
| [stalled-disk-keeps-lister](stalled-disk-keeps-lister.md) | When a lower address joined while the lowest one's disk hung, both counted all keys for as long as it hung. |
| [lost-shard-stops-loaded-scripts](lost-shard-stops-loaded-scripts.md) | Every search for a script needed the shard that counts flushes. |
| [pipelined-scripts-draw-alike](pipelined-scripts-draw-alike.md) | Scripts across shards that started in one turn of one connection had one seed. |
| [popped-member-stays](popped-member-stays.md) | A member that was popped from a large sorted set kept its score, if the cache shed its row while the request waited for a lock. |
| [reading-block-publishes-twice](reading-block-publishes-twice.md) | A block whose script only read also published the messages of tries that were thrown away. |
| [restore-former-field-expiry](restore-former-field-expiry.md) | `RESTORE` refused Redis's layouts with expiries by their type, and it now refuses only a field that has an expiry. |
| [retries-reroll-draws](retries-reroll-draws.md) | Each try of a script had a new seed, so the draws that led to a busy key came up too seldom. |
| [scan-emptied-hash](scan-emptied-hash.md) | A scan could miss a hash that existed throughout, if its shard removed the last field before it heard of the commit that had added another. |
| [script-calls-script](script-calls-script.md) | A script that called `EVAL` or `EVALSHA` panicked its leader, and then the next leader. |
| [script-dialect-refused](script-dialect-refused.md) | An escaped sign in a replacement, the table `arg`, and `c0` after a string all failed. |
| [script-draws-popped-member](script-draws-popped-member.md) | A leader's trial of `SPOP` could take other members than its run, and a script then drew from the wrong set. |
| [script-ends-at-zero-byte](script-ends-at-zero-byte.md) | A zero byte in a comment cut a script short, so a debit committed without its credit. |
| [script-misses-blocks-keys](script-misses-blocks-keys.md) | `KEYS`, `SCAN` and `RANDOMKEY` in a script missed the keys that earlier commands of its block had made. |
| [scripts-lose-their-room](scripts-lose-their-room.md) | The bounds on scripts made rolls of a die, and arithmetic beside a long string, too costly for scripts that had been served. |
| [signed-hex-is-no-number](signed-hex-is-no-number.md) | `bit` and `math.randomseed` refused `'-0x10'`, and the table `arg` was wrong in a script with its own `select`. |
| [snapshot-writes](snapshot-writes.md) | Inside a snapshot, a write that reads first was answered from the old moment if it found nothing to do there, so `FLUSHALL` could say `OK` and delete nothing. |
| [spop-then-copy](spop-then-copy.md) | A block that popped from a large set and then copied it duplicated one member and lost another, because its trial read and its transaction each made their own draw. |
| [steps-after-failed-script](steps-after-failed-script.md) | A block whose script had failed could blame a later command, for an error that it would never have met. |
| [stock-client-told-forbidden](stock-client-told-forbidden.md) | A resend got `NOPERM`, or an `ERR` that came of its node or of load, and another copy then committed. |
| [stock-client-told-no-effect](stock-client-told-no-effect.md) | The error for a long chain of reads was an `ERR` that left its ID unused, so a stock client took it for final while another copy could still pay. |
| [txn-outgrows-compiled-scripts](txn-outgrows-compiled-scripts.md) | A `TXN` that called more different scripts than a thread kept compiled got `OVERLOADED` every time. |
| [txn-publishes-again](txn-publishes-again.md) | A script's messages were kept once for each time that its `TXN` was compiled. |
| [uncompiled-script-is-refused](uncompiled-script-is-refused.md) | A script on one key was sent to its session when its leader had compiled too much in that turn, and failed there. |
| [upgrade-refuses-resend](upgrade-refuses-resend.md) | A resend got an error instead of its first reply if the previous release had committed a script that this one refuses. |
| [upgrade-refuses-resent-load](upgrade-refuses-resent-load.md) | A committed ID got an error after an upgrade if its block loaded a source with a zero byte, or if its script named `arg` beside 200 locals. |
| [blind-call-gets-other-error](blind-call-gets-other-error.md) | A call whose reply a script ignored failed only at the commit, which knew neither the command nor its line. |
| [many-scripts-exist](many-scripts-exist.md) | It went through all of its names again after each question to a shard, and now goes on from where it was. |
| [expired-restore-breaks-watch](expired-restore-breaks-watch.md) | `RESTORE ... ABSTTL` with a past time made the key and deleted it, and now makes nothing. |
| [extra-work-breaks-bounds](extra-work-breaks-bounds.md) | After `0d7ad111`, a script that had read a long reply could exceed `--memory`, use up its ID wrongly, or shut other scripts out. |
| [assignments-use-up-work](assignments-use-up-work.md) | After `0e5ddb12`, a statement with several indexed targets cost up to 24 times the work. |
| [unpack-probe-is-refused](unpack-probe-is-refused.md) | Each turn of a loop paid for all the memory that the run held, so Dramatiq's first script was out of work. |
| [wrappers-use-up-work](wrappers-use-up-work.md) | After `0e5ddb12`, a loop could call `string.len`, `math.log` and several other functions only half as often as in the last release. |
| [sparse-scan](sparse-scan.md) | `SCAN` never ended on thousands of empty shards. |
