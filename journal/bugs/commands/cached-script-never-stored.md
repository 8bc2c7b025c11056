# A cached script was never stored

A script that a node first met during an outage, or from a reader, stayed in that node's memory alone.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** `EVAL` succeeded, and `EVALSHA` through another node got `NOSCRIPT`.

**The cause.** `EVAL` took any script in the cache for a stored one.

**The fix.** The cache notes which scripts are not stored, and a writer's `EVAL` stores them.

**The test.** `tools/defects/eval_stores_cached_script.py` and `tools/defects/resend_gets_noscript.py`.

**Wrong guesses.** That every `EVAL` could try, since a lost shard is refused without a wait. One client then ran 200 scripts in ten seconds of an outage, and 3,100 with one try a second.

**The cost.** During such an outage, a script's `EVAL`s are held up for about 40 ms once a second.
