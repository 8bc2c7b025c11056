# A parent's new leader forgot which intents its cut had carried

After a failover just behind a split's cut, the parent passed on no `Release`, so an intent on the new shard held its keys until it asked.

**Who found it.** An independent model's review of the code and of this journal.

**How it showed.** The successor refused a second copy of a `Prepare` that had been granted. A coordinator sends no `Release` to a shard that has refused, and the successor would have passed none on. No answer was wrong.

**The cause.** The list of carried intents was only in the memory of the leader that cut.

**The fix** deletes that list. A `Release` is true whoever hears it, so a parent passes on any that is for an attempt from before its cut, unless it has the intent. To refuse a `Prepare` is always safe, so long as the shard is then released, and a coordinator now releases one that answers `Wounded`.

**The cost.** A few more messages, and a second copy of a `Prepare` can cost its transaction one attempt. No format changed.

**The test.** `a_child_is_told_to_release_a_carried_intent_whichever_leader_its_parent_has`. It replaces an expected failure which required that the copy go unanswered, and which so tested the list and not the keys.
