# A forbidden script used up its ID

A script that lacked a right aborted its ID for good, with a reply that named no right.

**Who found it.** An independent model's test of rights.

**How it showed.** The same `TXN` was still aborted after the right had been granted, and the audit log had no line for it.

**The cause.** A call's `NOPERM` was an error like any other, and only a lone script had its declared keys screened.

**The fix.** In a block or a `TXN`, a script that fails after any denial ends its request with that `NOPERM`, and so does one that declares a key on which its user has no right. Before any final error that leaves an ID unused, the session looks up the ID, so a resend still gets its first reply. A session may also try a write with the rights that making it needs, so `DEL` of a key that may only be written works on both routes.

**The test.** `tools/defects/forbidden_script_uses_id.py`, and in the simulator's `scenarios/scripts`, `a_forbidden_call_leaves_its_id_unused_and_hides_no_outcome` and `a_key_that_may_only_be_written_is_the_same_on_both_routes`.

**Wrong guesses.** None.

**The cost.** One more round trip before such an error. A script in a block may not declare a key on which its user has no right, as in Redis.

A script that has looked at a reply [uses up its ID again](../commands/stock-client-told-forbidden.md), since another copy might commit.
