# The Rust client reported a commit as refused

A transaction whose script returned an error among its values came out as `Error::Refused`, although it had committed.

**Who found it.** An independent model's reading of the Rust client.

**How it showed.** `TXN paid ADD n 1 EVAL "return {redis.pcall(...)}" ...` was refused with `WRONGTYPE`, and so was its `OUTCOME`.

**The cause.** `Cmd::query` of the `redis` crate fails a call for an error at any depth of its reply.

**The fix.** The client reads the reply itself, and only an error at the top is a refusal. In all four packages, `NOSCRIPT` or too much CPU time for a resend gives `Unsettled`, since those leave the ID unused and an earlier copy may yet commit.

**The test.** `rust_refuses_committed`, `a_commit_whose_script_returns_an_error_is_a_commit`, `nor_is_a_missing_script_a_refusal_once_a_copy_has_gone_out` and `test_a_missing_script_is_no_refusal_once_a_copy_has_gone_out`.

**Wrong guesses.** None.

**The cost.** None.
