# Idle connections took a node beyond its memory

Only the limit on open files bounded a user's idle connections, and `--memory` now limits their number too.

**How it showed.** An idle connection with TLS takes about 10 KiB. In `tools/defects/idle_users.py`, 14,000 of them from a user with no rights took a node of 160 MiB to 173 MiB.
That is less memory than a node should have, because the test may open only 20,000 files. At 256 MiB they reached 209, and the systemd unit allows a million.

**The cause.** A user's connection is [not charged for being open](stranger-memory.md), since it would then be closed for what it cannot give back.

**The fix.** A node takes one client for each 32 KiB of `--memory`, or each 8 KiB without TLS, and turns further ones away as it does when descriptors run short.

**The test.** `memory_limits_the_clients_however_many_files_may_be_open`.

**Wrong guesses.** A connection's names are not counted either. But a long name leaves a buffer behind that is, so names did not get past the bound.

**The cost.** A secure node takes at most 8,192 clients at 256 MiB, and 65,536 at the default of 2 GiB. Strangers can use those up, as they could the descriptors.
