# A redirected connection that streamed commands was never closed

A client that sent commands faster than it read their replies was refused for ever after a `MOVED`, and its connection now ends two seconds after that reply is sent.

**How it showed.** In `tools/defects/redirected_for_good.py`, such a client still got `UNAVAILABLE` for every write 20 seconds after its node could serve again.

**The cause.** The two seconds [ran only while no reply was left to send](overtaken-after-pause.md), and such a client always has some.

**The fix.** The session follows the `MOVED` itself out of the pipeline and the output. From then on the time runs, unless replies are waiting and the socket takes none of them.

**The test** is `a_redirected_connection_ends_although_its_client_never_catches_up_with_its_replies`.

**Wrong guesses.** Counting whenever the socket takes something is not enough, since large replies from before the `MOVED` may take over two seconds to send.

**The cost.** None. A client that reads nothing at all keeps its connection, as it does without a `MOVED`.
