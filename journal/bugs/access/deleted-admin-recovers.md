# A deleted admin can recover a node that never heard of the deletion

A node that missed an admin's deletion let that admin run `recover` or `trust-disk`, so a node that cannot confirm its users now asks for a key from its own directory.

**How it shows.** In `tools/defects/deleted_admin_recovers.py`, one node of three is down while an admin is deleted. The other two then go down, and the first comes back. The deleted admin declares them lost, and is an admin of what remains.
The listing does say that a change of users may be undone.

**The cause.** The node goes by the users that it last knew, and has nobody to ask. [Any node that it can reach](deleted-admin-trusts.md) would stop the command.

**Why no check can fix it.** Take two histories. In one, the other two nodes acknowledge the deletion and then fail. In the other, they fail first, and nobody is deleted. The survivor's disk, and all that it hears afterwards, are the same in both.
It must obey that admin in the second, or no cluster could be recovered from one node. So it obeys in the first.

**What could be given up instead.**

- A deletion could answer `UNKNOWN` until every member has saved it. That would make the `OK` true, but the admin could do exactly as much, and no admin could be seen to be revoked while any node is down.
- The two commands could demand access to the node's machine in place of a login. That is another interface, and whoever has that access can already read the node's files.

**The fix** is the second of those, but only where it is needed. A deletion is acknowledged once a majority of the map's group has saved it. So if that many answer from disks that are not in doubt, the login is enough, and a reboot beside one dead node asks for nothing.
Otherwise the command needs `--key-file`. Reading the file without being asked would defeat it on a shared machine. The key is new at each start, so an admin who once used it does not keep it.
`a_node_that_cannot_confirm_the_users_begins_a_recovery_only_with_its_key` fails without the check.
