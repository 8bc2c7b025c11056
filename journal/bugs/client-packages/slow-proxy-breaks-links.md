# A test's proxy kept its cluster from becoming healthy

`cut_off_node_locks_clients_out` failed once in its set-up, on a machine that was also compiling.

**Who found it.** A run of `make test`.

**How it showed.** The cluster was not healthy after 40 seconds, before anything had been cut.

**The likely cause.** The proxy read `/proc/net/tcp` twice for each connection before it accepted the next. If that is slow, nodes give up and dial again faster than it accepts. The failed run left no logs.

**The fix.** It looks up node 0's ports only from the cut on. No limit, time or check has changed.

**The test.** With 600 ms added to each lookup, the old script failed in the same words, and the new one holds.
