# Large writes beside a backup take a node past its memory

**Open.** No fix has been tried.

**Who found it.** An independent model's test of the fixes to backups, with `large_writes_beside_backup_pass_memory`.

**How it showed.** Two clients sent `MSET`s of up to six values of 1 MiB under `backup --follow`. A node of 256 MiB and its jobs took 260 to 281 MiB, where `46479ff47` took 254 to 302. They took about 205 with no backup, 236 with single values, and 252 to 257 if the node did not use the bucket itself.

**The cause,** by reading. The node holds a large record several times as it serves it, while its caches are already at their least, and the job's process comes on top of that.

**The test.** That script is expected to fail.
