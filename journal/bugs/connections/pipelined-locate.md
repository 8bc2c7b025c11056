# The waits of LOCATE added up

Sixty pipelined `LOCATE`s took 6 seconds during an outage, because only requests to the coordinator had their command's deadline.

**How it showed.** `tools/defects/pipelined_locate.py` stops two of three nodes, and sends a `PING` behind the `LOCATE`s.

**The cause.** `LOCATE`, `TALLYPORT`, logins and changes to the users each had a timeout that ran from when the call began.

**The fix.** The [session](../../../core/redis/src/session/calls.rs) answers `OVERLOADED` to a `LOCATE` or a `TALLYPORT` that has waited for 2 seconds, and to a change to the users that has waited for one.
The timeouts of logins and of those changes now run from when the command was read. A `LOCATE` that finds no leader, and any `TALLYPORT`, give the commands behind them no extra time.

**The test** is `the_waits_of_calls_that_are_not_requests_do_not_add_up`. It does not cover the timeouts of the threads that check passwords and change users.

**Wrong guesses.** There were none.

**The cost.** A long pipeline of `ACL SETUSER`s has all refused that have not begun within a second, and must send them again.
