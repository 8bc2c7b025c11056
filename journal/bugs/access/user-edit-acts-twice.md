# One change to a user acted twice

A node that passed over the edition which it had proposed made its edit again, and it now does so only if it knows that the edit lost.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/user_edit_acts_twice.py`, with no fault, a user came back after `ACL DELUSER` had answered 1, and emptied a wallet. It took about a thousand races.

**The cause.** `commit` knew that its table was taken only if it saw exactly that edition. It treated any later one as a lost race.

**The fix.** The shard map keeps a digest of each of the last 64 editions. An edit is made again only if another table is known to have taken its edition. Otherwise it answers `OK` if it is in force in the latest table, and `UNKNOWN` if not.

**The test.** The script, `concurrent_user_edits.py`, `an_edit_is_made_again_only_if_it_is_known_to_have_lost`, and the scenarios in `user_editions.rs`.

**Wrong guesses.** Answering `UNKNOWN` to every later edition would fail edits of different users that merely race. Remembering editions on the node is not enough, since maps can skip them. An equal digest is no proof of success, since a node that is behind may propose the very table of an earlier edit that has since been undone.

**The cost.** The map grows by up to about 800 bytes, behind the gate `RECENT_EDITIONS`. Until an upgrade is finalized, an edit that loses to two others at once answers `UNKNOWN`.
