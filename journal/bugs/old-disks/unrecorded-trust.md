# A crash just after a trust made a sound disk look old

A trusted replica spoke under its new incarnation before it had recorded it, so after a crash it took that number for another copy's, and its messages now wait for the record.

**How it showed.** With one node dead, another reboots under `--prefer-availability`, takes part, and is killed before its next sync. On its next start its peer told it of the incarnation that it had announced.
It recorded that it was [known to be old](old-machines-in-turn.md), so the flag no longer covered it, and its shards waited for an operator who was told that the disk was old. `trust-disk` had the same window.

**The cause.** A claim is recorded before it is made, but a trusted disk takes its number without a claim.

**The fix.** A trusted replica writes its record at once, and holds back every message until that write is durable.

**The test.** `a_crash_just_after_a_trust_does_not_make_a_sound_disk_look_old` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `unrecorded_trust`.

**The wrong guess** was to record the number when the trust is given. That was argued, and not built. A leftover would record the very number that its successor has, and so never learn that it is old.

**The cost.** The first messages after a trust wait for one sync, as its votes always did.
