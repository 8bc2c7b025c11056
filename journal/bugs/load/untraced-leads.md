# Leads under load that nobody has traced

Independent models saw these while they tested the fixes to scripts, on a busy machine, and none has a known cause or a script of its own.

- `scripted_drop_livelocks` failed once, with four scripts on four cores. Thirty buyers got 309 sales a second, and 2,500 got 44. It holds when it runs alone. It may be [the bug of first tries](first-tries-swamp-order-book.md).
- A node that is paused twice within seconds refuses some `TXN`s for 6 to 17 seconds, as `f4bd482c` does.
- Beside 1,000 clients that pipeline scripts without keys, a `PING` waited 4.9 seconds, and 2.0 on `f4bd482c`.
- A script of 500 `GET`s on 192 shards takes 0.9 seconds, since it guesses only on shards that it has used.
- A block of 60 scripts that each make a string of 100 KB is refused after 2 seconds, as by `f4bd482c`, but its error speaks of too many replies.
