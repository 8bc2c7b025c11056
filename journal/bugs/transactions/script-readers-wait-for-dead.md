# Scripts that only read waited for a dead coordinator

A script on one shard took read locks, and so waited until an orphaned intent was settled.

**Who found it.** An independent model's test of locks.

**How it showed.** `GET` took 0.013 s, and `EVAL_RO` of the same key 0.90 s.

**The cause.** A leader runs a script only as a transaction. A block of scripts in its session also ended with a transaction, for the sake of its checks.

**The fix.** A leader hands a script back to its session once it has waited for a lock for 20 ms, if it has no ID, writes nothing and has at most 128 steps. A session reads snapshots, and makes the checks of a block that writes nothing itself.

**The test.** `tools/defects/script_readers_wait_for_dead.py`, and in the simulator's `scenarios/scripts`, `scripts_that_only_read_pass_an_orphaned_intent`.

**Wrong guesses.** Running every read-only script in its session was rejected. It needs a round trip for each read there.

**The cost.** Such a reader still waits for 20 to 40 ms. A script of over about 60 reads waits for the intent, as a writer does.
