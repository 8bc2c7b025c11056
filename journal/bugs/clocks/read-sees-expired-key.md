# A read saw a key after its time

While an intent held up a key's expiry, reads still found that key, and they now wait for the intent.

**Who found it.** Two independent models' checks of recorded runs under faults, as a lead. Two more runs of that load, of 75,000 requests in all, did not show it, so the cause was found in the code.

**How it showed.** In `tools/defects/read_sees_expired_key.py`, a coordinator dies with an intent on a lease just before that expires. A third of a second after its time, `GET`, `MGET`, `EXISTS`, `PTTL` and a script all found the lease.
The reference admitted this for a read of one key, but the page on time promised that it never happens.

**The cause.** The deletion is a write, so it waits for every intent on its key. A read waited only until it knew that no intent would commit below its snapshot.
The same mistake had been fixed for [writes](overtaken-expiry.md), for [guards](guard-judges-expired-key.md), and for reads behind a closed gate.

**The fix.** A [read's first pass](../../../core/shard/src/txn/read.rs) waits while any of its keys has a time that had passed when it came. It is refused if an intent on that key is stuck.
It cannot say that the key is gone, since the intent may yet commit and give it a new life.

**The tests** are the script and `no_read_sees_a_key_whose_expiry_waits_for_an_intent`. Both failed without the fix. `a_read_waits_for_a_key_that_is_held_past_the_expiry_of_its_twin` required the wrong answer, and now requires the wait.

**The cost.** Such a read waits as a write does, which can be about a second if the coordinator is dead. While the intent's anchor is lost, it gets `UNAVAILABLE`. Reads of other keys are unchanged, and so are the formats.
