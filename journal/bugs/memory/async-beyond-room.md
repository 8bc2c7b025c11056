# One connection was refused by an idle node with many workers

A connection could have more `ASYNC` commands in flight than its worker had room for, and the rest now wait their turn.

**How it showed.** With `--threads 32` and the default memory, a lone connection that sent 4,000 `ASYNC SET`s at a time had hundreds of them answered `OVERLOADED`. Before [a worker's requests were fitted to its memory](small-requests-wait.md), it had none.

**The cause.** A connection's limit and a worker's had both been 16,384, and only the worker's was lowered.

**The fix.** A connection is held to its worker's number.

**The test.** `a_connection_has_no_more_async_commands_in_flight_than_its_worker_has_room_for`.

**Wrong guesses.** None.

**The cost.** None. Several connections of one worker can still fill it between them, as they always could.
