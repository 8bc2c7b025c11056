# `HISTORY KEY` escaped a user's rate

It is now counted like any command that names a key.

**Who found it.** An independent model's test of connections.

**How it showed.** 300 were served in a second under `rate=20`.

**The cause.** Commands that run alone must charge for themselves. The only other one that names a key and does not is `LOCATE`, which reads no data and is still free.

**The test.** `tools/defects/history_escapes_rate.py`.
