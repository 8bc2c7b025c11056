# Volumes that were copied at different moments made coins

Volumes that were copied at different moments started as a healthy cluster with parts of transactions, so a copied cluster now starts by itself only if its disks show that they form one cut.

**How it showed.** Six nodes' files were copied in turn between transfers, and restored as the runbook said. The wallets held 11,971 of 12,000 coins, and `status` said `HEALTHY`.

**The cause.** Each shard recovered rightly from its own replicas, and nothing compared one shard's moment with another's.

**The fix, its cost and the wrong guesses** are in [seals](../../decisions/seals.md#copies-of-a-whole-cluster).

**Seals left three cases:** snapshots at their old addresses, copies that start seconds apart with `--new-cluster`, and the files of `fd0a86f8`. A [vector clock](../../decisions/sync-clock.md) refuses them, [at any size](staggered-among-many.md). The design says [what is left](../../decisions/sync-clock.md#what-it-leaves).
Their tests are `staggered_in_place`, `staggered_latecomers` and the simulator's `staggered_disks.rs`. Without the clock the first made a healthy cluster of 7,782 of 8,000 coins, and the second a cluster that was neither healthy nor said why.

**The tests of seals** are `tools/defects/staggered_volumes.py`, `staggered_stops.py` and `frozen_together.py`, and those in [`cut.rs`](../../../core/placement/src/startup/cut.rs). The mutants are `cut_ran_again` and `cut_unsealed`.
The first form of the script waited for the copies to be healthy, which no fix can give them. It now accepts a refusal that says why, and also requires copies of a stopped cluster to serve.
