# EXPIRE used up the reserve of full disks

Writes that add no data still add history and rows of expiry, and a full shard now rations those as it does receipts.

**Who found it.** An independent model's test of disks.

**How it showed.** In `tools/defects/expiries_eat_the_reserve.py`, history is on and an application renews its sessions on full disks. After 150,000 `EXPIRE`s, reads, deletes and `HISTORY DISABLE` all got `OVERLOADED`.

**The cause.** A full shard judged a write by the kind of its steps, and rationed only receipts. Three more things grow: the record of each write in history, which a small delete also leaves; the index row of a key's first lifetime; and a receipt's reply, of up to 64 KiB, which cost the same one token as an empty one.

**The fix.** The [allowance](../../../core/shard/src/limits/full_disk.rs) counts bytes. What a write leaves behind, less the values that it frees, comes from a second bucket, so that renewals cannot take the tokens of a cure's receipts.
Expiries were at first exempt, and [have a ration of their own](expired-keys-eat-the-reserve.md).

**The tests** are the script, `full_disks_ration_the_history_of_writes_that_free_nothing` and `full_disks_ration_new_lifetimes_and_large_receipts_by_their_size`.

**Wrong guesses.** A bucket of a fixed size [refused a cure's deletes](full-disks-refuse-deletes.md), and [missed the values that are written again](lifetimes-rewrite-values.md).

**What is left.** The buckets are each leader's own. A tiny disk with very many shards, or many elections, can still give out more than it has.

**The cost.** Once half of the reserve has gone, a shard takes a few thousand lifetimes, or small deletes while history is on, and then very few.
