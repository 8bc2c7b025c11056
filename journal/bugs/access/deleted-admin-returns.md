# A deleted admin could make itself again

An edit of the users was applied to the newest table without asking whether its sender was still an admin there, so a revocation could be undone for good.

**How it showed.** In `tools/defects/deleted_admin_returns.py`, a node is paused while an admin is deleted. The admin sends that node an `ACL SETUSER`, and five seconds later logs in everywhere.

**The cause.** The session checked the right against the node's old table. The thread that commits edits then met a newer table, and applied the edit to that.

**The fix.** An edit carries its sender's name, and the hash of the password that it proved. [Each attempt](../../../shell/server/src/auth/edit.rs) checks them against the table that it would replace.
The planner takes only the next edition, so the check and the change are one step.

**The tests.** `an_edit_is_refused_if_its_sender_has_been_deleted_since_it_was_let_through`, and with real nodes `a_revocation_holds_on_a_node_that_was_paused_while_it_was_acknowledged`.

**Wrong guesses.** Checking the name alone would not do, since a removed password leaves its user an admin.

**The cost.** None in speed or format.
