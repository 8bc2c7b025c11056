# A busy connection that could repeat a write stays refused

This bug is open: after a standstill, a connection that never falls quiet is refused until its client acts, if a hang-up could make it repeat a write.

**Who found it.** The developer who replaced [the rule for hanging up](../../decisions/hanging-up.md).

**How it showed.** In a test, a client that gives no library's name has made an `INCR`, and goes on sending twenty writes a second. All are refused, with an error that says how to get out.

**The cause.** [No rule can serve it safely](../../decisions/hanging-up.md#why-some-connection-must-stay-refused).

**The fix.** There is none. If a nameless client has only set values, the node does hang up. One that then resends its whole pipeline sets those values again, perhaps over another client's.

**The tests** are `expected_failure_callers_of_an_unknown_library_are_served_again_whatever_they_have_written` and `expected_failure_a_nameless_client_is_not_made_to_repeat_even_a_plain_set`.
