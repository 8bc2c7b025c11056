# Late writes made a log entry too large

A script that pushed thousands of elements to a borrowed list with a long name was acknowledged, and then stopped every leader of that shard.

**Who found it.** An independent model's test of limits.

**How it showed.** Each leader aborted with `an entry of 61769358 bytes`.

**The cause.** The anchor bounded late writes as steps, which name their key once. The log names it for each row. A split's cut also copied the late writes of every unresolved record into one entry, with no bound.

**The fix.** The anchor measures the rows that late writes would log and record, and sends a script back to its session beyond 1 MiB. Each lender keeps that much of its own limit. A cut waits while it would copy over 4 MiB of late writes.
A commit that `46479ff47` has decided may still be too large. Its entry is logged in a compact form, in which each row's name leaves out what it shares with the last, and is expanded as it is applied. So it stays one atomic entry. To apply it in several would have needed a successor to finish it, and history to take one key twice at one position.

**The test.** `a_script_whose_late_writes_would_log_too_much_runs_in_its_session` among the simulator's scenarios, `a_cut_waits_while_it_would_copy_too_many_late_writes`, and `tools/defects/late_rows_pass_entry_limit.py`. `shell/cli/tests/processes/upgrades/wrecks.rs` opens a cluster that `46479ff47` left in this state. Some of the simulator's seeds compact every entry of over 900 bytes.

**The cost.** Such scripts run more slowly, in their sessions. A split waits for a lost shard that is owed so many late writes. The log has a new form of entry.
