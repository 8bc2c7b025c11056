# A deleted user kept its connections and their snapshots

A revoked connection ended only once its replies had been taken, so a client that took none held its snapshot without limit.

**Who found it.** An independent model's test of access control.

**How it showed.** In `tools/defects/deleted_user_keeps_snapshots.py`, eight connections were still open 20 seconds after their user was deleted, and nobody else could begin a snapshot.

**The cause.** A revocation only marked the session as closing.

**The fix.** A connection that has been revoked or killed is closed after 3 seconds in which it takes nothing, and after 10 in any case. A [node that stops](stop-drops-replies.md) has the same rule.

**The test.** The script, and `a_client_that_takes_no_replies_holds_up_neither_a_stop_nor_its_users_deletion`.

**Wrong guesses.** Closing it at once would drop the replies to writes that had committed.

**The cost.** Such a client may lose replies that it has left untaken. No format changed.
