# Bugs in the Python, TypeScript and Rust packages

| bug | |
|---|---|
| [cut-off-node-locks-clients-out](cut-off-node-locks-clients-out.md) | The packages took one node's `WRONGPASS` for final, although that node could not have heard of the new password. |
| [feed-wait-stalls-followers](feed-wait-stalls-followers.md) | All of a TypeScript client's waits for the change feed shared one connection, on which the node runs them in turn. |
| [feed-wait-stalls-trades](feed-wait-stalls-trades.md) | The TypeScript package sent `CHANGES ... BLOCK` down the connection that all its callers share. |
| [go-stays-on-frozen-node](go-stays-on-frozen-node.md) | The Go package blamed a node only if one call had waited 5 seconds for it. |
| [held-locks-expire](held-locks-expire.md) | The script that renews them cost the square of its length across shards, and was refused, and a long script now reads ahead. |
| [javascript-spreads-string](javascript-spreads-string.md) | The TypeScript package now refuses anything but an array for a script's keys or arguments. |
| [limiter-jams-after-lull](limiter-jams-after-lull.md) | This bug is open: a script that must release thousands of permits passes a limit, and so never releases them. |
| [lost-shard-frees-other-locks](lost-shard-frees-other-locks.md) | This bug is open: Redisson renews unrelated locks in one script, which fails as a whole while any of their shards is down. |
| [lost-shard-starves-resends](lost-shard-starves-resends.md) | When the node in use froze, calls on healthy shards waited for a retry budget that the callers of lost shards kept empty. |
| [package-refuses-uncompiled-script](package-refuses-uncompiled-script.md) | During an upgrade, a resend reached a node that would not compile its script, and the packages reported a failure although an older node then committed the first copy. |
| [package-refuses-waiting-script](package-refuses-waiting-script.md) | A resend met a limit that leaves its ID unused, and the packages reported a failure although the first copy then committed. |
| [pooled-block](pooled-block.md) | A pipeline of the Python client could put a connection back in mid-block, so that another thread's `GET` returned `QUEUED` as if it were the value. |
| [pooled-failed-watch](pooled-failed-watch.md) | The Python client put a connection back after its `WATCH` had failed, so the next block on it was aborted for a watch that it never had. |
| [pooled-snapshot](pooled-snapshot.md) | The Python client let one thread pin a connection that another thread then read stale values from. |
| [proto-field](proto-field.md) | `HGETALL` through the TypeScript client left out a field named `__proto__`, so an inventory could hold an item that its listing did not show. |
| [python-cannot-read-commit](python-cannot-read-commit.md) | With `decode_responses`, `run`, `outcome` and `peek` raised `UnicodeDecodeError` for such a transaction. |
| [python-close-hides-commit](python-close-hides-commit.md) | `close` now leaves the connections to the last call that is under way. |
| [python-refuses-committed](python-refuses-committed.md) | An error among a commit's values was raised if it read like `NOAUTH`, `WRONGPASS` or `LOADING`. |
| [python-takes-interrupted-reply](python-takes-interrupted-reply.md) | A connection is now dropped if any exception but redis-py's own ends an exchange after its send. |
| [queued-without-watch](queued-without-watch.md) | The Python client sent commands that had been queued after a lost watch if a later `WATCH` came before the block's end, and it now refuses that block. |
| [read-after-exec](read-after-exec.md) | The Python client ran a block twice if its `EXEC` was sent by hand and a later read on the same pipeline lost its connection. |
| [read-locks-expire](read-locks-expire.md) | The script that renews them cost the square of its length across shards, and was refused, and a long script now reads ahead. |
| [redisson-cluster-loses-node](redisson-cluster-loses-node.md) | A node came back from a short cut to lead wholly different shards, and Redisson in cluster mode never used it again. |
| [refused-block-id](refused-block-id.md) | A block with a malformed or forbidden `WATCH`, or with an overlong key in some commands, stored an abort under its ID, so the corrected block could never run under it. |
| [refused-watch-reads-as-final](refused-watch-reads-as-final.md) | `EXEC` answered `EXECABORT` after a `WATCH` that had only been refused as `UNAVAILABLE` or `OVERLOADED`, and now treats it as any other `WATCH` that failed. |
| [rounded-integer-reply](rounded-integer-reply.md) | An integer reply near or beyond 2^53 came out of the TypeScript client as another number, so the outcome of a block could show a balance that never was. |
| [routed-client-joins-stranger](routed-client-joins-stranger.md) | The packages resent to an address at which another cluster had come to answer, and reported its commits as their own cluster's. |
| [rust-block-abort-is-ok](rust-block-abort-is-ok.md) | `run_block` returned `Ok` when it resent a block whose watch had broken. |
| [rust-drops-atomic](rust-drops-atomic.md) | `insist_on_all` left out the `MULTI` and `EXEC` of a pipeline that was marked `atomic()`. |
| [rust-nested-error](rust-nested-error.md) | A transaction whose script returned an error among its values came out as `Error::Refused`, although it had committed. |
| [rust-routed-members-panics](rust-routed-members-panics.md) | The slot map held places in a list of hosts that each new connection replaced. |
| [script-error-is-resent](script-error-is-resent.md) | The Python and Rust packages resent a request whose final error was a word such as `UNKNOWN_ITEM`. |
| [single-connection-refuses-committed](single-connection-refuses-committed.md) | With `single_connection_client`, the package's parser was not used. |
| [slow-proxy-breaks-links](slow-proxy-breaks-links.md) | `cut_off_node_locks_clients_out` failed once in its set-up, on a machine that was also compiling. |
| [typescript-fences-other-id](typescript-fences-other-id.md) | An ID that held an escaped binary name was sent as one string of bytes by `run`, and as another by `outcome` and `peek`. |
| [typescript-merges-binary-fields](typescript-merges-binary-fields.md) | The package decoded every reply as UTF-8, and replaced any other bytes. |
| [unsubscribe-swaps-outcomes](unsubscribe-swaps-outcomes.md) | The TypeScript package sent `UNSUBSCRIBE` down its shared connection, where it gets a push and no reply. |
| [watch-disarmed](watch-disarmed.md) | A Python pipeline changed a connection's callbacks after it had given the connection back, so another thread's block could commit without its watch. |
| [watch-left-behind](watch-left-behind.md) | The Rust client's `call` took `WATCH`, and a later read could move to another connection, where the block then committed without its watch. |
| [watch-lost-in-read](watch-lost-in-read.md) | After a read that timed out or could not be decoded, the Python client sent a watched block on a new connection, where it committed without its watch. |
| [watch-lost-unseen](watch-lost-unseen.md) | The Python client still committed a block without its watch after a caught `WatchError` or a `close()`, and could run twice a block whose `EXEC` was sent by hand. |
| [watched-block-twice](watched-block-twice.md) | The Python client reported the lost reply to a watched block as a conflict, so a block that had committed was run again. |
