# A healthy node made stock clients pay twice

A node hung up on long pipelines, or stopped reading them, and stock clients sent their committed writes again. It now [keeps them on its disk](../../decisions/unread-pipelines.md).

**How it showed.** In `tools/defects/pipelines_paid_twice.py`, eight redis-py jobs each pipeline 16 MB, and 5,950 of 32,000 wallets were overpaid with no error. In `long_pipeline_stalls.py`, one job of 64 MB timed out and was sent again up to ten times.

**The cause.** Most clients read no reply until they have sent everything. A session whose output was stuck read 32 MiB ahead, in memory, and then stopped. Several such sessions overran the clients' budget, and the node closed those that held most.

**The tests** are in `core/connections/src/clients/tests/unread.rs`, with those two scripts and `huge_pipelines.py`. The mutant is `refused_block_runs_in_part`.
