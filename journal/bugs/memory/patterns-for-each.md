# A user's key patterns were compiled for each of its connections

Each connection kept its own compiled copy of its user's key patterns, which nothing counted, and they now share one.

**How it showed.** In `tools/defects/patterns_for_each.py`, a user with thirty patterns of 64 bytes logs in on 4,000 connections. That took a node of 256 MiB to 557 MiB.

**The cause.** A compiled pattern takes 32 bytes for each of its own, once for reading and once for writing. Each login compiled them all, and so did every connection at each change to the users.

**The fix.** A policy keeps the compiled patterns of the users that have logged in under it. A change to the users makes a new policy, which begins with none.

**The test.** `the_connections_of_a_user_share_its_patterns_until_the_policy_changes`.

**Wrong guesses.** Charging each connection would close users for what they cannot give back.

**The cost.** A login takes a lock for a moment. The one copy is still not counted, and takes half a megabyte for a user with the most and longest patterns.
