# Redisson's read locks lapsed while they were held

The script that renews them cost the square of its length across shards, and was refused, and a long script now reads ahead.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/read_locks_expire.py`, with no fault, a writer took all of 200 locks that readers still held.

**The cause, the fix and the cost** are those of [due jobs that never moved](../load/due-jobs-never-move.md).

**The tests** are the script, and that bug's.
