# Requests that cost the session more than their size

**Conclusion.** Patterns are compiled and matched in linear time, and the few that have no linear search are refused. That cut the worst requests from seconds of CPU to milliseconds.

## The problem

A session runs on a worker's thread, so whatever it computes holds up that worker's other clients and the shards that it leads. An outside
check stalled bystanders for 3 to 12 seconds with patterns of legal length, given to `KEYS`, `SSCAN` and `CONFIG GET`, which needs no rights.
The matcher went back to the last `*` after every mismatch and parsed each class again for every byte, so it cost the pattern's length times the name's.

Reading the rest of `core/redis` for the same flaw found four more cases.

- A user's key patterns used the same matcher on every key of every request.
- `LCS` was limited to a million cells and to eight in a block, but 4,096 could be in flight with `ASYNC`.
- `COMMAND DOCS` compared every name that it was given with every command.
- A client that stops reading may build up 32 MiB of commands. If their replies were short, all of them ran in one turn.

## Options for patterns

| option | what became of it |
|---|---|
| Keep the matcher, and give up after a number of steps | Argued. Whether a command failed would depend on the data, and `SSCAN` in a block is matched after its transaction has committed. |
| Split the matching across turns | Argued. It keeps the quadratic cost, and every caller would have to become a state machine. |
| Translate to the `regex` crate | Argued. Its bound is also the pattern's size times the name's. |
| **Compile the pattern, and refuse the few that have no linear search** | Built. |

The stars divide a pattern into segments of fixed length. The first and last are compared in place. Each of the others is searched for once: with
`memchr`'s substring search if it is a literal, and otherwise with Shift-And, which keeps one bit for each position in a 128-bit word. So a pattern is
refused only if its inner segments that contain `?` or a class stand for more than 128 bytes in all. That is decided from the pattern alone, before
anything is asked of a shard. A property test compares the matcher with the plain recursive definition.

`LCS` now fills its table 64 cells at a time and keeps one bit for each cell, about 400 KiB at most with its bitmaps, where it took 2 to 4 MiB.
Its limits are unchanged. On 1,500 random pairs of strings it gave the same replies as before, ranges included.

A session runs at most 256 KiB of commands between two writes of its output.

## What it saved

These are the milliseconds of CPU that one node with one worker spent, in one run each on a busy machine. There were 200 keys or members of 4 KB.

| request | before | after |
|---|--:|--:|
| `KEYS`, with a class of 4,000 bytes after a star | 4,505 | 3 |
| `KEYS`, with a literal of 2,000 bytes that almost matches everywhere | 1,060 | 3 |
| `SSCAN`, with the same literal | 1,058 | 3 |
| `SSCAN`, with 127 positions of which 63 are `?` | 80 | 2 |
| `CONFIG GET`, with 1,792 patterns of 4 KiB | 562 | 8, refused |
| `MGET` of 20 keys, by a user with 31 patterns that almost match | 470 | 1 |
| 1,000 `ASYNC LCS` of two strings of 1 KiB | 4,617 | 80 |
| `COMMAND DOCS` with 200,000 names | 58 | 8 |

## What is left

The cost is linear, but the constant is not small everywhere. Compiling a pattern with many short literals between stars builds a searcher for each.
`SUNION` and its relatives sort what they read, and `KEYS` matches up to 50,000 names in one turn. Those are in proportion to the data that was fetched.
