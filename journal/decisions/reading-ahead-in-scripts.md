# Reading ahead in scripts

**Conclusion.** A long script that lacks a reply is given a guess and goes on, so that one run shows many of its reads. A chain of reads that could not end in time gets an error that names the limit.

## The problem

A script runs again from the top for each reply that it has had to wait for, and a long run waits for up to 90 ms for its turn. So [a script of 400 reads never ended](../bugs/load/due-jobs-never-move.md).

## The options

| option | verdict |
|---|---|
| Suspend the script at each read | The work would be linear, even for chains. But each waiting script would keep up to 8 MiB in its thread's interpreter, its connection could not move, and each read would still take a round trip. Not built. |
| Let a leader run scripts that publish | It does nothing for keys on two shards, or for cold keys. Not built. |
| Go on from a guess | Chosen. A script of 900 `GET`s on four shards takes under 40 requests. A leader loads cold keys in the same way. |

The guess is the latest reply to the same command. Guesses begin at the 16th call, and go on until the calls have tripled, which bounds the waste of a loop that a wrong guess keeps going.
Such a run can only end by waiting, and a session reads only the shards that the run used before its first guess. If the read that it asks for is too large, or names a lost shard, the script goes on without guesses.

## What is left

A guess cannot show a key that the last reply names. Such a chain ends with an error if it is refused after its runs have been paced for so long that even an idle worker would need 1.4 seconds, or once that worker would need more than the command has. A chain of 150 `GET`s fits. The error is an `OVERLOADED`, since [an `ERR` passed for final](../bugs/commands/stock-client-told-no-effect.md).

`tools/defects/long_chain_of_reads_refused.py` shows the limit on dependent reads, and is expected to fail.
