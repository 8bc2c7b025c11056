# After 32 more trusts, a witness gave up lost writes silently

A group forgot all but its last 32 forks, so a witness that stayed away for longer kept nothing, and the oldest fork that is remembered now stands for the earlier ones too.

**How it showed.** It was found by reading, and shown by a test. An old disk is trusted, and 39 more trusts follow while the [witness](late-witness.md) is away, as reboots under `--prefer-availability` would bring about. A snapshot then replaced its lost write, with neither `DIVERGED` nor `SET ASIDE`.

**The cause.** Each fork leaves out only what lies beyond its own place, and the witness's log ended before the place of every fork that was remembered.

**The fix.** When a fork is dropped, the oldest that is left takes over its place.

**The test** is `lost_writes_are_kept_however_often_a_disk_has_been_trusted_since`.

**Wrong guesses.** None. Keeping every fork would let records, offers and the shard map grow without limit.

**The cost.** A replica that has missed 32 or more trusts of one shard may say `DIVERGED` though nothing was lost, and its directory must then be emptied. No format changed.
