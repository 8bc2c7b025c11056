# A node hangs up by what a client could repeat

**Conclusion.** After a standstill, a node ends a connection that it is still refusing only if that client would repeat no write. It judges that by the client's library and by what the connection has written. There is one exception, for nameless clients that have only set values.

**The problem.** Three things are wanted, in this order. An abandoned write must not land over a newer value. No choice of the node's may make a stock client repeat a write. And a live connection should soon be served again, or be told what to do.
The first holds because [only silence ends a backlog](../bugs/connections/late-huge-backlog.md). For the other two, the node guessed from the size and pace of the input whether it was one pipeline. That took six thresholds, and was wrong twice in each direction.

## Why some connection must stay refused

Take three clients with the same handshake, each of which has made an `INCR` before the standstill. The first is live, and reads its replies. The second has abandoned its writes, which a slow proxy is still handing on. The third is sending one long pipeline, and repeats it if its connection ends.
A proxy can give the node the same bytes from all three, at the same times, and take all their replies. If the node ever runs a write, it wrongs the second. If it ever hangs up, it wrongs the third. So it must refuse the first for as long as that one is busy.

That argument fails only if the handshakes differ, or if nothing has been written. Those are therefore the facts that the rule uses.

## The rule

After nine seconds of refusals, a connection is ended in these cases.

| connection | what its client repeats |
|---|---|
| It has begun no write without an ID. | It has nothing to repeat. |
| Its library is Lettuce, ioredis or node-redis. | These never resend a command that has had a reply, and the node answers all that it has read. |
| It names no library, and its writes without IDs have only set keys or fields to given values. | At worst it sets the same values again. |

The last row is a compromise, since a repeated `SET` can replace another client's value. It keeps serving the simple programs of `stale_for_good`, `stale_for_minutes` and `stale_for_hours`. redis-py and go-redis, which repeat whole pipelines, give their names by default, and so never meet it. Old releases of them that give no name can, so the row [does not apply while the input fills its link](../bugs/connections/nameless-sets-are-repeated.md).

Two observations can put off a hang-up, and neither can cause one. One is that the client has no room for its replies.
The other is that one of the three libraries is still filling its link, since it would send the rest of an abandoned backlog on its next connection, where that passes for new. A proxy that hands on whole commands hides this, so a program must still not let its library resend writes that it has given up.

## Options

| option | verdict |
|---|---|
| Judge by the shape of the input | It was built and tuned three times. [A proxy makes any shape](../bugs/connections/proxied-wide-commands-paid-twice.md). |
| Never hang up | Argued. It is the simplest, but one pause would stop a busy Lettuce or ioredis server's writes for good. |
| Close only the sending side, so that only a client that reads notices | Argued. A pipeline's client notices at its end, lacks replies, and repeats it. |
| Run a stale write if its keys are unchanged since the standstill began | Argued. It needs no hang-up, but a key that two connections write would be refused for ever. |
| Judge by the library and by what was written | **Chosen.** |

**The cost.** Busy shared connections of other libraries, which were mostly closed after nine seconds, [stay refused](../bugs/connections/stale-until-quiet.md) until they pause or connect again. No format changed.
