# The first password could make an admin after it had been replaced

A node with an empty disk let the first admin password queue edits of the users, and committed those that were still queued when it joined.

`tools/defects/first_password_returns.py` shows it. The cause and the main fix are those of [the deleted admin](deleted-admin-returns.md).
The same race was open to `decommission`, `recover` and `trust-disk`, so a secure node that has not joined now lets out only `status` and `init`, as its documents always said.
`a_node_that_has_not_joined_lets_out_no_change_to_a_cluster` shows that. It cost nothing in speed or format.
