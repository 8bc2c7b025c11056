# The Python package returned an interrupted call's outcome

A connection is now dropped if any exception but redis-py's own ends an exchange after its send.

**Who found it.** An independent model's test of the client packages. `46479ff47` has it too.

**How it showed.** In `tools/defects/python_timeout_takes_others_outcome.py`, a signal's handler raises during `run`, as a job's time limit does. The next purchase, which was aborted, was reported as committed.

**The cause.** redis-py drops a connection only for an exception inside its send or its read. Between the two, it puts the connection back with a reply owed, and its pool notices only a reply that has already come.

**The fix.** redis-py runs every command and pipeline through its connection's policy of retries, so the package guards that, and the handshake. Counting the replies that are owed would have broken subscribers and handshakes, which send ahead.

An independent model's test of that fix found two more such places, which are now guarded too: the `UNWATCH` of a pipeline's reset, and the moment between a new socket and its login.

**The tests.** The script, `python_interrupted_unwatch_shifts_replies`, `python_interrupted_login_runs_as_default`, and `test_a_call_that_is_interrupted_before_its_read_leaves_its_reply_to_nobody`.
