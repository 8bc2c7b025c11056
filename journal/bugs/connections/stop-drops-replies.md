# A planned stop dropped the replies of committed writes

A node closed sockets that still had input, so its kernel reset them and dropped the replies that it had yet to send.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/stop_drops_replies.py`, a client keeps 400 commands under way while its node gets SIGTERM. Between 43 and 192 `INCR`s committed and were never answered.

**The cause.** Only a connection that was sent away from the cluster-mode port drained its input before it was closed. `QUIT`, a protocol error and a revoked user lost replies in the same way as a stop.

**The fix.** Every orderly ending [lingers](../../../core/connections/src/clients/linger.rs). The node discards further input, and ends its output behind the last reply. It closes the socket once the client has closed its side, or has received everything and is not sending, or has taken nothing for two seconds.

**The test.** The script, and `a_socket_stays_open_and_is_read_for_as_long_as_its_client_is_taking_its_last_replies`.

**Wrong guesses.** It is not enough to empty the socket before closing it, since input that comes afterwards resets it too. Draining every connection for a fixed time would make each idle pool delay a restart.

**The cost.** A stop waits for up to 10 seconds for clients that are still taking replies, where it waited for 3.2. A client that needs longer can still lose some. No format changed.
