# A slow TLS handshake passed for a standstill

A healthy node refused the first writes of a client that had taken two seconds over its TLS handshake, and said that it had stood still.

**How it showed.** In `tools/defects/stale_after_handshake.py`, a client sends its login and a `SET` with the end of a handshake that took it three seconds. The `SET` got `OVERLOADED`.

**The cause.** A new connection's input [is stale](late-write.md) if it may have waited for two seconds, and that was counted from when it connected.

**The fix.** While a handshake is unfinished and its socket is empty, no command can be waiting, so the count begins again. That is checked twice a second.

**The test** is `a_wait_for_the_clients_part_of_a_handshake_is_no_standstill`.

**Wrong guesses.** Counting from the end of every handshake would be unsafe. A client may queue a write behind its handshake with a paused node, and give up on it. So a count that has reached two seconds is kept.

**The cost** is two system calls a second for each slow handshake. No format changed.
