# A short second pause let the end of a backlog run

A node that stood still for one to two seconds while a stale backlog was arriving took that time for its client's silence, and the rest for new.

**How it showed.** In `tools/defects/late_after_stutter.py`, a resumed node is paused again for a second and a half, and an abandoned write replaced a value that was acknowledged over ten seconds before.

**The cause.** A large backlog was stale until a second after the last read of it.

**The fix.** Silence is [counted in looks at the socket](late-huge-backlog.md), and a pause of any length is only one look. That entry has the cost.

**The test** is `a_second_in_which_the_node_stood_still_again_is_not_a_quiet_one`.

**Wrong guesses.** One look after a second is not enough, since the pause may come between taking the time and reading the socket.
