# The parts of a Raft replica

**Conclusion.** A replica is a set of parts with private state, and `Group` only connects them. The change altered no behaviour, and it made the crate longer.

## The problem

`Group` had about 150 methods in 15 files, and every one of them could change every field. To learn who could end a replica's silence after a restart, a reader had to read the whole crate. That is the code which keeps an old disk from voting.

## The options

Only the second was built.

1. **Each part sends its own messages.** Every message reports the health of the whole replica, which depends on the applier, the writer, recovery and the peers. Each part would need to see the others, or the health would have to be filled in later, which changes what peers are told.
2. **Each part decides, and `Group` sends.** A part is lent a [`Context`](../../core/replication/src/context.rs) with raft-rs, the clock and the effects, and returns what should happen next. [`Recovery::next_step`](../../core/replication/src/disk_verification.rs) is the clearest example. The files under [`group/`](../../core/replication/src/group) hold no state.

## How we know that nothing changed

The simulator is deterministic, so its whole trace of messages was compared before and after:

```sh
cargo run --profile simulation -p tallyport-simulator -- replay 42 | md5sum
```

The traces were identical for seeds 1 to 60, for seeds 1 to 16 with `--disaster`, and for seeds 1 to 4 with `--overload`. That covers only the paths that those seeds reach. The 104 Raft scenarios also pass unchanged.

The simulator and the scenarios now call `Group::verify` after every turn. It found nothing in those seeds or in 400 more.

## What it cost

The aim was a smaller crate, and that was missed. Without comments and blank lines, it grew from 2,971 lines to 3,757. The `verify` methods are a small share of that. Most is the imports, accessors and signatures of the new boundaries. `Group` still has about 120 methods, most of which are a few lines that route an input to a part. The effect on speed was not measured.
