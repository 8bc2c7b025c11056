# An exact copy kept keys that lapsed in a paused Redis

`import --replace --delete` now looks for extra keys again after its first round, which costs one more scan of the cluster.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** Under `CLIENT PAUSE ... WRITE`, the command exited with 0, and about 250 of 3,000 bans stayed in the cluster with no expiry.

**The cause.** It looked for extra keys only before the copy, when Redis still had these. A paused Redis then hides a lapsed key from `SCAN`, and neither deletes nor announces it.

**The test.** `tools/defects/import_keeps_keys_that_lapse_in_pause.py`.
