# Pipelines whose replies are not being read

**Conclusion.** A node runs nothing for a client that is not taking its replies, and moves that client's further input to the disk. If the disk has no room, it refuses the rest and keeps only a count. When the clients hold too much memory, their replies move to the disk too. A user's connection is closed for memory only if the clients hold twice their budget after that.

**The problem.** Stock clients send a whole pipeline before they read, and send all of it again if the node hangs up or stops reading. [Both happened on a healthy node](../bugs/connections/pipelines-paid-twice.md). Redis holds every reply in memory, which `--memory` forbids.

## Options

| option | what became of it |
|---|---|
| Refuse all that lies beyond 32 MiB | Argued. It is safe, but a pipeline of 256 MB would not work. It is kept for when the disk has no room. |
| Go on running, and put the replies on the disk | Argued. Ten megabytes of `GET`s can ask for hundreds of gigabytes, so it has no bound that a client could know. |
| Compress the replies in memory | Argued. It does nothing for values, which are what fills the socket. |
| Stop running, and put the input on the disk | **Chosen.** It takes no more than the client sent, and the session needs no change: the spool is a longer socket. Few writes have committed by the time that the client has finished sending. |
| A file for each connection | Argued. Clients must never use up the descriptors that the engine needs, so all spools share one file of 16 KiB blocks. |

Three details were found by asking how a client could still be left waiting.

- A stall may end before the client has finished sending, as when its kernel grows its buffer. Reading only the spool would then starve its `send`. So for each byte that leaves the spool, half a byte is taken from the socket.
- Refusals may end at any command, and so in the middle of a block. A refused `MULTI` therefore opens a block that is already spoiled.
- Under TLS, bytes that have been encrypted had to be offered again in one piece. They may now be offered in several.

## Every place where a running node closes a connection

| cause | what became of it |
|---|---|
| Input read ahead overran the budget. | Removed. At most one buffer is read ahead, and less as memory runs short. |
| Unread replies overran it, or the replies of one turn. | Removed. They move to the disk, and at one and a half times the budget large reads are refused. |
| An unfinished large command, an open block or idle buffers overran it. | Removed. The first two are refused, and the buffers are given back. |
| A reader stalled on a large page of history. | Removed for pages of up to twice the budget. Such a reader repeats no write. |
| The clients hold twice the budget after all that. | Kept, since the bound on memory must hold. It takes a full disk, or very many stalled connections. By estimate, each with TLS keeps about 128 KiB that is already encrypted, so 500 would do it on the smallest node. |
| Descriptors ran short, and a connection was owed no reply at that instant. | Narrowed to connections that hold no input and have had no reply for a second. |
| The disk does not give a spool's bytes back unchanged. | New. Nothing else can be done without them. |
| A protocol error, `QUIT`, three failed logins, a revoked user, or a stranger that holds too much. | Kept. Redis does the same for the first two, and the others cannot log in to send anything again. |

## Figures

These are single runs of the `quick` profile, with three nodes and the clients on four cores of a busy machine.

| script | before | after |
|---|---|---|
| `pipelines_paid_twice` | 5,950 wallets overpaid | all 32,000 grants made once |
| `long_pipeline_stalls` | timed out and was sent again | 16,000 grants in 4 s |
| `huge_pipelines`: four of 256 MB at once, under TLS, in 512 MiB | not run | 43 s, within the memory |
