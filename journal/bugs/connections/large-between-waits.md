# Waits added up behind large commands

Waits for lost shards added up along a pipeline, to 8 seconds, when large commands kept the rest of it in the socket.

**How it showed.** `tools/defects/large_between_waits.py` pipelines a `GET` for each lost shard, with a `SET` of 33 KB after each.

**The cause.** A command's time runs from when the node reads it, and the node reads only 64 KiB ahead. So every few commands began with a fresh 2 seconds, and spent them on another lost shard.

**The fix.** If a request fails after 100 ms or more while the node is leaving input in the socket, [that wait is charged](../../../core/redis/src/session/arrivals.rs) to the input that is read next.
The charge ends when the socket is found empty, when the client pauses, or after 8 MiB, which is about the most that two sockets hold.

**The test** is `waits_do_not_add_up_for_input_that_large_commands_keep_in_the_socket`.

**Wrong guesses.** Reading further ahead would take the memory that large commands wait in their sockets to save. Dating the input from the last read would charge it for successes too, and one refusal could then end a bulk load.

**The cost.** The node cannot tell when bytes entered a socket. A command that joins such a backlog late is charged the whole wait, and may get `OVERLOADED` although its shard is healthy.
The waits of requests that succeed, as after an election, are not charged.
