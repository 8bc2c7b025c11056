# A deleted admin could turn history off through another worker

A request that one worker passed to another went on under the newer users, and it is now refused unless both go by the same edition.

**How it showed.** In `tools/defects/revoked_between_workers.py`, a node with four workers is paused while an admin is deleted. After the `OK`, the admin's connections to that node send `HISTORY DISABLE`, and history was turned off in the first round.
`CHANGES` and `HISTORY KEY` took the same way.

**The cause.** [Requests about history are passed to a few workers](../history/feed-crowd-memory.md). Each worker takes up new users in its own turn, and then revokes the requests that it has.
One that was still in its turn let a request in under the old users, and passed it to one that had finished. That one never revoked it, and its messages named the new edition, so the shards served them.

**The fix.** A [forwarded request](../../../shell/server/src/mail.rs) names the edition under which it was let in. A worker with any other edition answers `OVERLOADED`.

**The test.** `a_worker_coordinates_nothing_that_was_let_in_under_other_users`.

**Wrong guesses.** None.

**The cost.** A request about history may get `OVERLOADED` in the instant at which the users change, as it already could.
