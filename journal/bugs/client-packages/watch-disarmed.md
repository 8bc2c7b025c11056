# One Python pipeline disarmed another

A Python pipeline changed a connection's callbacks after it had given the connection back, so another thread's block could commit without its watch.

**How it showed.** In an attack on [the fix that added the callback](watch-lost-unseen.md), against real nodes, and only with the threads' turns forced. One thread stood still just after it had released its connection. Another took the connection, watched a wallet of 100, and had its client closed. The first went on while the second was connecting again, and the block undid a payment of 50.

**The cause.** redis-py walks a connection's list of callbacks with no lock. The first thread removed its own entry in mid-walk, so the walk skipped the entry that would have refused the new connection.

**The fix.** A pipeline removes its callback before it releases its connection.

**The test** is `test_a_pipeline_that_ends_slowly_does_not_disarm_the_next_user_of_its_connection`, in `clients/tests/test_python.py`.

**Wrong guesses.** Twelve threads whose connections were dropped at random never met it.

**The cost.** An older redis-py may send one needless `UNWATCH` on a new connection, as it does by itself.
