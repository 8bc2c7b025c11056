# A script is forbidden, and then commits

This bug is open: a resend can get an error that leaves its ID unused, which a stock client takes for final while another copy can still commit.

**Who found it.** A search for others of the kind of [a similar bug](stock-client-told-no-effect.md).

**How it shows.** A script pays to the wallet that a key names, and a frozen node holds its first copy. The resend gets `NOPERM`. The key changes, the node wakes, and the first copy pays. `f4bd482c` made the failure the ID's outcome.

**The cause.** These errors leave an ID unused, and two copies need not both meet them. Only the first was tried with a stock client.

- A script's `NOPERM` can depend on what it read.
- The limits on CPU time depend on timing, as in `f4bd482c`.
- The refusal to list keys depends on the node.
- During an upgrade, the errors about compiling and about the size of scripts depend on the node's release.

**Why it is open.** No fix has been tried. Recording a denial would bring back [an earlier bug](../access/forbidden-script-uses-id.md), and a transient error would hide a missing right. The packages give up with `Unsettled` on all of these.

**The test.** `tools/defects/stock_client_told_forbidden.py` is expected to fail.
