# A cut-off node locked clients out after a change of password

The packages took one node's `WRONGPASS` for final, although that node could not have heard of the new password.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** All 40 payments failed while two nodes of three served.

**The cause.** A refused login neither tried another node nor changed the node in use.

**The fix.** All four packages try up to five nodes before they report a wrong login, and move to the one that serves. That also takes them past another cluster's node.

**The test.** `cut_off_node_locks_clients_out`, and Rust's `a_node_that_refuses_a_login_is_passed_over`.

**Wrong guesses.** None.

**The cost.** A wrong password costs up to five logins for each call. The node's own answer is unchanged, so a stock client still gets `WRONGPASS` there, and any client gets `NOPERM` for a right that was granted during the cut.

`tools/defects/cut_off_node_denies_password.py` shows the node's own answer, and is expected to fail.
