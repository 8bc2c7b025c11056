# Under TLS, a backlog passed for new writes

TLS hid from a node that its input had been cut in the middle of a command, so it took an abandoned backlog for new writes and ran it.

**How it showed.** In `tools/defects/late_under_tls.py`, a client on a slow link abandons its writes to a paused node, behind a balancer that passes on whatever arrives. Thousands of them were run, and the last replaced a newer value.

**The cause.** [Two kinds of evidence](late-huge-backlog.md) that a backlog has ended needed the input to end with a whole command. TLS hands on only whole records, and a client that writes each command by itself puts one in each. So its input always seemed to.
Any eight short segments then ended the backlog, and so did a second's silence after a lost one.

**The fix.** A tunnel follows the lengths of the records that arrive. Input that ends within one does not end with a command. The eight short segments have since [been removed](late-behind-proxy.md), so this now matters only for the silence.

**The tests** are `input_that_ends_within_a_record_does_not_end_with_a_command` and `it_is_known_where_records_end_however_they_are_cut`.

**Wrong guesses.** A limit on a socket's rate does not make loopback a slow link, since it still delivers 60 KB at a time. The script showed nothing until it limited that too.

**The cost.** A few instructions for each record. No format changed.
