# A restore to a moment took a cutoff from after it

`restore --until` could not undo a mistaken `RETENTION`, and it now takes the cutoff of the backup's first checkpoint.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/until_takes_later_cutoff.py`, the command said that it had restored 20 outcomes, and every one of those IDs got `EXPIRED`. `f4bd482c` does the same.

**The cause.** `choose` took the cutoff of the segment with the first change after the end, or else the latest. It supposed that outcomes which had expired by then might be missing, but each change carries its own outcome.

**The fix.** Only the pages can lack outcomes, and the first checkpoint is taken after the last page, so its cutoff is enough.

**The test** is the script.

**The cost.** With `--data-only`, an ID that expired between that checkpoint and the chosen moment has its outcome again. If it never ran, it can now run, once.
