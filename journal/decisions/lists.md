# Lists by position, and pops that poll

**Conclusion.** A list has a row for each element, named by a position, and a header with its two ends. A blocking pop waits in its session and polls its keys with ordinary reads while it is first in line on its node. The options were weighed by reading the code, and only the chosen ones were built.

| layout | why not |
|---|---|
| Elements packed in the leaves of a counted tree, as in a [sorted set](sorted-sets.md). | An insertion would be one path, but its search for the pivot is linear anyway. Every push would log a leaf and its counts, and the feed would have no row to show for an element. |
| Positions with gaps between them. | An index would need counts, and the gaps run out. |
| **Consecutive positions.** | Chosen. `LINSERT` and `LREM` move the shorter side, which is near an end in a queue. |

| waiting | why not |
|---|---|
| A queue of waiters at the key's leader. | It would be fair and prompt. But elections, moves and splits would each have to carry or end it, and a pop of several keys waits at several leaders. |
| Trying the pop again on a timer. | Each try is a transaction. |
| **Reading on a timer, and popping once a key exists.** | Chosen. The pause is an eighth of the wait so far, from 2 to 50 ms, and at least 0.5 ms for each key that the thread polls. |

At first every waiter polled. That failed three of Redis's own tests, which expect waiters to be served in order, and 2,000 waiters on a thread each looked only once a second. So each node keeps a queue for each key, in memory that its workers share. Only the head polls, and when it leaves, the next looks at once. An order across nodes would need the queue at the leader.

Polling still costs three of Redis's tests, which expect a waiter to be served before the push is answered. A hint from the leader could later cut the delay, with the poll as its safety net.

In one run on two busy cores, with 256 callers, `RPUSH` made 13,850 a second and `LPOP` 13,175, beside 14,870 for `HSET`. Redis made 37,594, 22,297 and 40,000.

**What is left.** The simulator runs lists and blocking pops under faults, and checks that no job is lost or doubled. The fault harness runs neither. Nobody has timed a long list, or `LMOVE` on a busy one.
