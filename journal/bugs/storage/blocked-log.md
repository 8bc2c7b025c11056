# A log that nobody read hung the node

The thread that accepts connections and acts on signals also wrote log lines, and waited for ever on a full pipe.

**How it showed.** In `tools/defects/blocked_log.py`, no new connection is answered and SIGTERM has no effect, while `status` says HEALTHY.

**The cause.** Every thread wrote straight to standard error. Workers passed their events to the main thread so as not to block, which only moved the problem.

**The fix.** All lines go through [a bounded queue](../../../shell/cli/src/log_queue.rs) to a thread of their own.

**The test.** `a_node_whose_log_nobody_reads_still_answers_and_stops`.

**Wrong guesses.** Making standard error non-blocking would change it for every process that shares the pipe, and would tear lines.

**The cost.** Lines beyond 4,096 are dropped and counted, and a `kill -9` loses any that are queued. An error waits for half a second at most, so that the last line before an abort is written.
