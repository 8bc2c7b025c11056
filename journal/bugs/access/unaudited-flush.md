# A flush beside a publication was not audited

A transaction that both flushed and published left no `flush` line, and the audit log now looks inside it.

**Who found it.** An independent model's test of rights.

**How it showed.** In `tools/defects/unaudited_flush.py`, `MULTI`, `FLUSHALL`, `PUBLISH` and `EXEC` emptied the cluster without a line.

**The cause.** `describe_request` did not unwrap `Request::Publishing`, and a wildcard hid that from the compiler.

**The fix.** It unwraps that too, looks at merged writes, and names every kind of request.

**The test.** The script.

**Wrong guesses.** None.

**The cost.** None.
