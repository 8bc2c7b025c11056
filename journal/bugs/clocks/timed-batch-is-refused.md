# A block of many short scripts that called `TIME` was refused

Each short run in a session was paced for the work of all the scripts before it in its block.

**Who found it.** An independent model's test of clients and of programs written for the last release.

**How it showed.** On an idle cluster, a block of 140 one-key scripts that each called `TIME` and made one read always got "script waited for too many replies". The last release served 390.

**The cause.** Such scripts [run in their session](time-runs-back-in-txn.md), where each waits for its own read. Once they had together done a sixteenth of the allowed work, every run waited for a turn, although the scripts that had ended did not run again.

**The fix.** Only the work since the last answer decides whether a run is paced. All the scripts still share the request's limit on work, and one that reaches it gets that error at once. This holds for every block in a session, with or without `TIME`.

**The test.** `short_scripts_of_one_block_are_not_paced_but_share_the_limit_on_work`, and `tools/defects/timed_batch_is_refused.py`.

**Wrong guesses.** At first a block that was over the limit was still given longer turns, and so got the error for too many replies.

**The cost.** None is known.

A `TXN` of 200 such scripts was still refused. It is one command, so all of its scripts ran again after each read, and that work had to be paced. Now it keeps the steps of each script that has ended, until it starts again. `tools/defects/timed_txn_is_refused.py` shows that.

## What is left

A block still takes two round trips for each script that reads. On one machine, 200 scripts took about 100 ms, against 10 ms in the last release. It is refused if the trips take two seconds.

In a session, the documented limit on work holds for the scripts of all shards together. So a block of these scripts ends at about 550, where the last release served 1,500.
