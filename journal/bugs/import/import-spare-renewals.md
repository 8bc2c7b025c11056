# A replica's reconnection hid another's promotion

The import compared two sums over all of Redis's replicas, so a link that had ended unseen explained one that it had seen end.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** A replica was moved under a server that could not be asked, and back. That server was then promoted and took a trade, and the import exited with 0.

**The cause.** Every new link of a replica counted as a renewal, wherever its old link had been.

**The fix.** A renewal is credited only to the server that listed the old link, and each server's ended links are compared with its own credit.

**The test.** `tools/defects/import_spare_renewals.py`.

**Wrong guesses.** That the two sums count the same links.

**The cost.** A replica that reconnects twice within a second fails the import.
