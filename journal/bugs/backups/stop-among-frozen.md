# A backup was slow to stop among frozen nodes

With all five nodes of a cluster frozen, `backup --follow` took 34 seconds to stop, where the manual says 5.

**Who found it.** The test of [a silent bucket](s3-silent.md) saw it, and an independent model's review of this journal listed it.

**The cause.** The command looked at the time only between tries, and one try waits five seconds for each node in turn.

**The fix.** The thread that takes the signal ends the process two seconds after the time has run out, with the status and the message that the command would have given. That is as safe as `kill -9`. Shorter waits for a node were not tried, since they would fail large pages on slow links.

**The cost.** None. A backup without `--follow` still finishes its try.

**The test** is `tools/defects/backup_stop_among_frozen.py`, which failed before the fix.
