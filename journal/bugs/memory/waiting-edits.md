# An admin's large commands took a node far beyond its memory

A large `ACL` or `TALLYPORT` command was not charged while it waited, and now takes its turn like any other large command.

**How it showed.** In `tools/defects/waiting_edits.py`, a node has lost its peers, and 60 connections each send it an `ACL DELUSER` of 7 MB. That took a node of 256 MiB to 966 MiB.

**The cause.** A large command was charged until its reply only if it became a request for the shards. Up to 64 changes to the users wait in a queue of their own.

**The fix.** Changes to the users and an operator's commands are charged in the same way.

**The test.** `an_admins_large_commands_wait_in_their_sockets_too`.

**Wrong guesses.** Every call cannot take the charge. A command that first asks the time would give it back before its request was made.

**The cost.** None for commands of under 32 KiB.
