# A script that listed keys starved while keys were being made

No reservation held back a new key, so a script that called `KEYS` and wrote got `OVERLOADED`.

**Who found it.** An independent model's test of clients.

**How it showed.** Beside 1,700 new keys a second, a script that deleted `KEYS offer:*` ran once and was refused five times in 12 seconds.

**The cause.** Its commit checks which keys each shard has created since the scan. When that failed, it reserved only the made-up key that brings the step to its shard. `SCAN` and `DBSIZE` have such steps too.

**The fix.** Such a place stands for every key that the step covers. A script takes it on all of the shards at once, beyond its 32 places. A commit that waits at the gate wounds younger intents, since its own reservation may be holding them up elsewhere. No format has changed, and a leader of `f4bd482c` reserves only the key, as before.

**The test.** `tools/defects/listing_script_starves.py`, which depends on the machine's speed, `a_reserved_count_holds_back_new_keys_and_its_commit_wounds_their_writers` and `a_listing_that_a_new_key_has_outdated_is_reserved_on_every_shard`.

**Wrong guesses.** Sending the pattern to the shards was not built. It would need a gate, and would do nothing for a count or for new keys that match.

**The cost.** From its second try, such a script holds back all younger writers of the covered keys until it commits, for at most half a second. Its commit already refused them. Expiries are not held back.
