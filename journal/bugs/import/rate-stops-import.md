# An import under a low rate never finished

`insist_on_all` now resends from the first command that has no final reply.

**Who found it.** An independent model's test of connections.

**How it showed.** Under `rate=400`, an import of 3,000 keys failed after a minute. It now takes 9 seconds.

**The cause.** One refusal sent the whole pipeline of 500 reads again, and a user can save up only a second's worth.

The first form of the fix still gave up after a minute at `rate=5`, so the timeout now counts only while no command is answered.

**The tests.** `tools/defects/rate_stops_import.py` and `slow_rate_still_stops_import.py`.
