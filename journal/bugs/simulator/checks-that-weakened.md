# Checks that had become weaker

All but one of these faults of the tests are fixed: several checks asked less than at `fd0a86f8`, although no line of some of them had changed.
They were found by reading every changed test, and by planting 50 of the new or moved bugs of `scripts/mutants.d`.

| check | what it had stopped asking | how it asks again |
|---|---|---|
| The fault scenarios *lost-majority* and *keys-in-use* | They kill two nodes of five, which was a majority of the shard map's three voters. With five voters the map survives. | *lost-map* and *keys-without-map* kill three. Both held at once. |
| The simulator's snapshots | A read or a pin could include any later expiry, so a key that was hidden before its time, or came back, passed. | The expiry must have begun before the answer, and no later read may miss it. |
| The simulator's exits | A node with a good disk could never give up its files. As a fenced one it could, for any reason. | That needs `trust-disk` or `--prefer-availability`. |
| A crash while a lost write is set aside | The scenario went with the mechanism that it was written for. | It crashes the fenced node. |
| `scripts/mutants` | It ran only the tests of the changed crate, and seeds. Most rules of fencing name a scenario of the simulator. | It runs the tests of the crate that has the named test. |

Three planted bugs passed the tests that they name. One was caught by two other tests. The tests of the other two used `Run::pass_until` to stop at a
moment, and that looks at its condition only when a call ends or an action is due. So they cut the network ten seconds after all was over.

A first rule for pins was a wrong guess. It let a pin include expiries only up to a time with which some key had expired, and failed dozens of
seeds, because a pin takes that time from the shards' clocks. The rule that stayed is about each key that the pin leaves out.

The script `called_off_move` was mended only later, by killing the fifth node before the newcomer joins. It waited for a holder of the moving shard that is outside the map's group, and among five nodes there
was none, so it ended with a failed set-up. Its mark, `timing`, kept that out of `make test`. A version with six nodes, which paused the two that must keep
an old map, failed too: the map's majority then needs a live node without the shard, and the planner sends the move there instead of calling it off.
It does so even if that node shares a zone with another holder, while the replica that was to leave is alive in a zone of its own.
The rule still has a deterministic test, which catches the planted bug `released_by_generation`.
