# A node that had failed never ended if nobody read its log

The error with which a node ends was written straight to standard error, and waited for ever on a full pipe.

**How it showed.** In `tools/defects/blocked_last_words.py`, a sync fails and the node stops serving. The process stays, so no supervisor restarts it, and SIGTERM has no effect.

**The cause.** [The log's queue](blocked-log.md) takes the node's lines, but not the last words of the command that runs it.

**The fix.** A node that has failed [ends after a second](../../../shell/cli/src/node.rs), whether or not the error has been written.

**The test.** `a_node_whose_log_nobody_reads_still_ends_when_it_fails`.

**Wrong guesses.** There were none.

**The cost.** The error is lost if the log's reader takes over a second to make room for it.
