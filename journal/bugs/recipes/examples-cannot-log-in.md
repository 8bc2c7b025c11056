# The examples and recipes failed on the deployment guide's cluster

The Python examples had no way to use TLS or to log in, and `require-ids` refused two writes that the guides prescribe.

**Who found it.** An independent model that followed the manual as a game studio would.

**How it showed.** `undo.py`, `feed_to_sqlite.py` and `shop.py` could not connect. The market's first `MSET`, and the economy's `EXPIRE` of a leaderboard, got an `ERR`.

**The cause.** Each guide was tested by itself, and all but the deployment guide on an open cluster.

**The fix.** The examples take the variables of the `tallyport` command, through `tallyport.environment`. Both writes are now transactions with IDs.

**The cost.** The new examples need the new Python package.

**The tests.** `test_the_guide_leads_to_a_secure_cluster_that_survives_a_node` now runs the three examples on that cluster, with one node stopped. `test_the_recipes_need_no_write_without_an_id` follows both guides under `require-ids`.
