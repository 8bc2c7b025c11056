# A script across shards failed with another error than in Redis

A call whose reply a script ignored failed only at the commit, which knew neither the command nor its line.

**Who found it.** The seeded comparison with Redis, on its first 200 seeds.

**How it showed.** `redis.call('RESTORE', ...)` on an existing key gave `ERR no such key`, where Redis gives `BUSYKEY`. Other errors lacked the script's SHA and line.

**The cause.** A session does not wait for such a call. The commit's failure has only a reason, which was put into the words of the commonest command that has it.

**The fix.** If such a commit fails and has no ID, the session reads what its calls would return and runs the script once more, so that the script meets the error itself.

**What it costs.** A script that fails in this way takes one more read. Under an ID the failure is final at once, so `EXECABORT` still gives only its kind.

**The test.** `clients/tests/test_same_as_redis.py`. Of its first 60 seeds, 12 failed on `f4bd482c`: seven in this way, four with a request that is `OVERLOADED` every time, and one with a listing that misses a key.
