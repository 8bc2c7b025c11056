# Draws from a set of long members stalled its leader

A draw's effort was the number of names that it copied or passed over, and a long name now counts as several.

**How it showed.** In `tools/defects/long_members.py`, a block draws nothing from a set of 1,500 members of 4 KB, 690 times over. Each such block kept other clients waiting for 1.5 seconds. It takes only the right to read that key.

**The cause.** A draw that has no pool copies every name, and compares those that the request [has removed](removed-members.md). A request may pass over a million, which at 4 KB each is four gigabytes.

**The fix.** Each 256 bytes of names count as a field. The bytes are taken from the key's head and from the steps, so an intent's replay counts no more than its evaluation did.

**The test.** `a_request_may_pass_over_fewer_members_if_they_are_long`.

**Wrong guesses.** Deleting and refilling a small set again and again was suspected too, but a block has too few commands for that to take long.

**The cost.** A block may make up to 17 times fewer draws from a collection whose fields average more than 256 bytes. A hash's values count as names, up to 4 KiB for each.
