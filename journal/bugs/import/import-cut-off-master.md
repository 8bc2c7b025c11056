# An import missed the failover of a master that was cut off

The import asked each master of a Redis Cluster only about itself, and it now compares each one's view of all slots.

**Who found it.** An independent model's test of moving in from Redis.

**How it showed.** In `tools/defects/import_cut_off_master.py`, 200 wallets lacked a write that was made on the promoted replica, and the exit code was 0.

**The cause.** A master that is cut off goes on claiming its slots.

**The fix.** After each round, every master must give the same owner for every slot as at the start. The [replicas must also answer](import-sentinel-failover.md), which covers a takeover of which no master has heard.

**The test.** The script.

**Wrong guesses.** `cluster_state` is not enough, since it depends on `cluster-require-full-coverage`, and asking for it needs another right.

**The cost.** Nothing more.
