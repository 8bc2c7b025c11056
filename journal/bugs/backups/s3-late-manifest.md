# A late upload replaced a newer manifest

An upload that a gateway had held landed on top of the last manifest, so the manifest is now replaced only by compare-and-swap.

**How it showed.** In `tools/defects/s3_late_manifest.py`, a plain backup exited with 0 and was then unfinished. A continuous one was called whole, and had 0 of 100 commits.

**The cause.** The manifest was replaced by a PUT with no condition, which was sent again after a timeout. Nothing took the first copy back.

**The fix.** [`Store::replace`](../../../shell/cli/src/backup/store.rs) names the version that it replaces, with `If-Match`, or `If-None-Match` for the first. If that is refused, it reads the manifest, to tell its own earlier try from another run.
Each run first makes an upload that must be refused, so a server that ignores conditions is never trusted.
Data files needed no change. Each name has its run's random number and is only ever given one content, so a late copy changes nothing.

**The test.** `an_upload_that_arrives_late_does_not_replace_a_newer_file`, `an_upload_that_seemed_to_fail_is_not_taken_for_another_run` and `a_server_that_ignores_conditions_is_refused`.

**Wrong guesses.** Numbered manifests need no conditions. But the command never deletes an object, so a restore would list 86,400 more of them for each day, and two runs would still need something to choose between them.

**What it cost.** Storage without conditional writes can no longer be backed up to, though it can be restored from. Each run makes two more requests as it begins.
