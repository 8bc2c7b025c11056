# Bugs in the Python, TypeScript and Rust packages

| bug | |
|---|---|
| [pooled-block](pooled-block.md) | A pipeline of the Python client could put a connection back in mid-block, so that another thread's `GET` returned `QUEUED` as if it were the value. |
| [pooled-failed-watch](pooled-failed-watch.md) | The Python client put a connection back after its `WATCH` had failed, so the next block on it was aborted for a watch that it never had. |
| [pooled-snapshot](pooled-snapshot.md) | The Python client let one thread pin a connection that another thread then read stale values from. |
| [proto-field](proto-field.md) | `HGETALL` through the TypeScript client left out a field named `__proto__`, so an inventory could hold an item that its listing did not show. |
| [queued-without-watch](queued-without-watch.md) | The Python client sent commands that had been queued after a lost watch if a later `WATCH` came before the block's end, and it now refuses that block. |
| [read-after-exec](read-after-exec.md) | The Python client ran a block twice if its `EXEC` was sent by hand and a later read on the same pipeline lost its connection. |
| [refused-block-id](refused-block-id.md) | A block with a malformed or forbidden `WATCH`, or with an overlong key in some commands, stored an abort under its ID, so the corrected block could never run under it. |
| [refused-watch-reads-as-final](refused-watch-reads-as-final.md) | `EXEC` answered `EXECABORT` after a `WATCH` that had only been refused as `UNAVAILABLE` or `OVERLOADED`, and now treats it as any other `WATCH` that failed. |
| [rounded-integer-reply](rounded-integer-reply.md) | An integer reply near or beyond 2^53 came out of the TypeScript client as another number, so the outcome of a block could show a balance that never was. |
| [watch-disarmed](watch-disarmed.md) | A Python pipeline changed a connection's callbacks after it had given the connection back, so another thread's block could commit without its watch. |
| [watch-left-behind](watch-left-behind.md) | The Rust client's `call` took `WATCH`, and a later read could move to another connection, where the block then committed without its watch. |
| [watch-lost-in-read](watch-lost-in-read.md) | After a read that timed out or could not be decoded, the Python client sent a watched block on a new connection, where it committed without its watch. |
| [watch-lost-unseen](watch-lost-unseen.md) | The Python client still committed a block without its watch after a caught `WatchError` or a `close()`, and could run twice a block whose `EXEC` was sent by hand. |
| [watched-block-twice](watched-block-twice.md) | The Python client reported the lost reply to a watched block as a conflict, so a block that had committed was run again. |
