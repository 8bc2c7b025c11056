# A recovery gave a retried transaction a fate that it could not prove

`tallyport recover` could call a retried transaction half applied although an earlier attempt had filled the gap, since it doubted that only in the cases that had been seen.

**How it showed.** It was found by reading the fixes for [a revived attempt](recover-revived-attempt.md) and [a forgotten one](recover-forgotten-revival.md) together, and shown with scripted summaries and findings. No seed has shown it.

**The cause.** Two rules listed the reasons for doubt. An earlier attempt counted only if the survivor had anchored it, though the survivor may also hold its intent, or have applied that in an earlier recovery. And of two attempts, one in doubt gave way to the other's definite fate.

**The fix.** Both now ask for proof. A [scan](../../../core/shard/src/loss_scan.rs) calls a retry half applied only if the survivor has no trace of an earlier attempt but a refusal, and can have forgotten none. The [report](../../../core/placement/src/quorum_recovery/report.rs) has every transaction in doubt of which it shows two attempts.

**The tests** are `a_retry_is_half_applied_only_if_the_survivor_has_no_trace_of_an_earlier_attempt` and `no_two_attempts_together_have_a_definite_fate`. The mutants are `recover_trace_of_attempt` and `recover_two_attempts`.

**Wrong guesses.** To doubt every retry would be simpler still. But a survivor that fell behind before a transaction began is proof enough, and that is the usual case.

**The cost.** More retried transactions are listed as in doubt. Their parts are shown as before. No format changed.
