# `recover` brought a deleted admin back

A recovery restarted the shard map from a survivor that had missed a deletion, and only warned of it.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** A deleted admin logged in after the recovery, and raised a wallet.

**The cause.** The map's new group took the survivor's users as they were.

**The fix.** `recover` shares the rule of `trust-disk`: unless the survivors must have seen every change, each user but the one who runs the command is switched off. The listing says so before anything is accepted.

**The test.** `tools/defects/recover_revives_user.py` runs real processes. In Rust: `other_users_are_switched_off_only_if_no_survivor_can_vouch_for_them`.

**Wrong guesses.** None.

**The cost.** After a recovery from the loss of the map's majority, programs cannot log in until an admin switches their users on. The JSON listing gains `suspends_users`.
