# Security

**Conclusion.** Users live in the shard map, rights are checked on a request's steps, and a secure cluster is never open, even before `init`.
TLS cost about 16% more CPU on `swap`, measured on a very busy machine. While unused, none of this has [a measurable cost](cost-when-unused.md).

**The problem.** A studio must be able to lock the cluster down, with the Redis clients that it has, and
whoever does not use any of it must pay nothing. [docs/operate/security.md](../../docs/operate/security.md) says what was built.
Options are argued and not built, unless they have numbers.

## What it costs

`scripts/bench`, with and without `SECURE=1`: 3 nodes of 2 threads on 8 cores, 10,000 players, 10 s a run, the three
variants in turn, six times over. *Secure* is TLS on every client and peer link, with the generator logged in as the admin.

**The machine was badly overloaded**: a load average of 95 to 146 on 32 cores, so that the servers got about one core between them.
Every run was over its latency budget or void. Only CPU for each commit means anything, and that roughly.

| workload | variant | µs of CPU a commit, run by run | median |
|---|---|---|---|
| swap | before this work | 520, 504, 481, 502, 462, 481 | 492 |
| swap | open | 455, 504, 469, 559, 471, 473 | 472 |
| swap | secure | 549, 581, 510, 656, 546, 552 | 550 |
| peak | before this work | 321, 257, 339, 318, 279, 318 | 318 |
| peak | open | 332, 231, 282, 234, 263, 320 | 272 |
| peak | secure | 361, 319, 302, 192, 225, 302 | 302 |

- **On swap, which moves the most bytes, TLS cost 9% to 21% more CPU than the open run beside it; the median is 16 to 17%.**
- **On peak (3,000 a second) the cost is lost in the noise.** Secure runs 2, 4 and 5 should be ignored: the starved generator fell seconds
  behind, and a backlog changes how much a turn holds. The other three differ from their neighbours by +9%, +7% and -6%.
- **Unused, no cost in CPU shows**, but these runs cannot resolve 3%. The open build committed less swap a second than the old one in five
  rounds of six, so four more pairs were run in mixed order. Before: 480, 479, 441, 498 µs at 2,142, 2,190, 2,372, 2,119 a second.
  After: 455, 489, 425, 566 µs at 2,189, 1,947, 2,226, 2,090. That does not settle it either; [counting instructions](cost-when-unused.md) later found no cost. What an open node
  added to its hot path is a branch for each socket read and write, two for each command, and one for each call.
- A handshake takes 0.6 ms of the server's CPU, and a password hash 19 to 25 ms. Checking a restricted user's key patterns was not measured.

## Where the users live

| option | verdict |
|---|---|
| A file on each node, as Redis has | 400 copies drift, and revoking is a deployment |
| Keys in an ordinary shard | one lost shard would lock everybody out of all the others, against promise 4 |
| **In the shard map** | chosen: it is already replicated, pushed to every node and kept on every disk |

The table travels whole, and the planner takes only its next *edition*. A node applies an edit to its own copy, proposes the
result, and tries again if another got there first. So the planner knows nothing of rules or hashes, and a late copy of a proposal
cannot undo a revocation. The price is a cap of 256 users.

The first draft enforced a new table at once and saved it just after. Writing the restart test showed that it could then promise
nothing: a crash in between would bring a revoked password back. A node now saves first, as it does for its own duties. It also acts on its saved
map before it lets any client in, since until then the only users it knows are those of a new cluster.

## The first admin

Redis's way, open until somebody sets a password, is a race with whoever finds the port. A password given to `init` leaves `init`
itself unguarded. Instead `tallyport certs` makes a random password and puts its hash beside each node's key, and a node accepts
it for as long as the cluster's table has no admin.

## Checking rights

Redis checks a command's name, and finds its keys by a table of positions. That is a second description of every command, and a wrong entry
is a hole. Here every command already becomes steps on named keys, so the check is on the request as it leaves the session. A new
command is covered without doing anything, and a new kind of request does not compile until it has a rule. That was borne out at once: the set, expiry and scan
commands were written alongside, and needed rules for two requests and none for any command. The price is that
`MULTI` hears `NOPERM` at `EXEC`, and that there are no rights for single commands.

An ID counts as a key. The first draft asked only for the right to write it, but a resend is answered with the receipt, and a
fingerprint is no secret, so it takes both rights.

## Passwords

Redis stores a bare SHA-256. Argon2id at 20 ms would make a pool of 512 connections wait 10 s, so a password that has matched once is
remembered as a keyed digest, and only the first of a crowd is hashed. That memory lets a guesser skip the slow hash as well, which
is why three failures close a connection. Refusing known passwords during a flood would close that gap, but hand anyone a way to stop all logins.
So each address now has [a budget of misses](../bugs/access/cached-password-guesses.md).

**A wrong guess: that hashing on another thread was enough.** With 500 connections guessing, one client's median trade went from
0.2 ms to between 0.3 and 77 ms. The scheduler's own figures showed why: the worker was never blocked, but the log's thread spent 2.6 to 3.0 s of
every 3 waiting for a core, most likely the hasher's. The hashing and handshake threads now run at a lower priority. On the same overloaded
machine, with the flood in a scheduling group of its own, two runs each:

| | trades in 3 s | median | p99 |
|---|---|---|---|
| equal priority | 736, 232 | 0.24, 9.2 ms | 21, 39 ms |
| **lower priority** | 1,165, 1,287 | 0.28, 0.24 ms | 12, 9 ms |
| the flood aimed at another node | 1,617, 1,626 | 0.22, 0.23 ms | 3.6, 3.1 ms |

## TLS

- rustls with aws-lc, because rustls has deprecated its `ring` provider.
- One authority, and a name that only nodes' certificates bear. Two authorities would do the same with twice the files. Peers are not checked by
  host name, since nodes move, and are known by their IDs.
- A write counts as done only when its ciphertext has left. So the back-pressure and closing logic of clients and links needed no change.
- `tiny_http` went, as it is tied to an old rustls and starts threads without limit. What replaces it is about 120 lines over `httparse`.

## Can the tests fail?

Six faults were planted. Four were caught by the real-process tests: a client's certificate taken for a peer's, a table enforced before it
was saved, `OUTCOME` unchecked, and admin pages open to any user. Two were not. A planner that took stale editions slipped through a race of
three editors, so placement has a story that forces it. Hashing on the worker made the flood test hang and not fail, so that test now asks
which threads used the CPU.

## Memory that anyone could take

Eighty connections that never logged in stopped every large write on a secure node. Each announced an argument of 1 MiB and then sent a byte every 40 ms.
Memory was set aside for the length that was announced, while the limit on such a connection counted only the bytes that had arrived. Now the announced length counts,
and such a connection never joins the queue of large requests. Reading the code for the same mistake found two more: such a connection could have 32 MiB of input read ahead
by not taking its replies, and enough small ones could push a node over its budget, which then closed the *largest* connection, a user's.

On the peer port, the fragments of a message were gathered without a bound, and one connection took a node to four times its `--memory`.

| option | verdict |
|---|---|
| A largest message for each link | More links defeat it. |
| A budget for the node, closing the largest holder | Large messages that really compete would each be cut off just before their end, and the small messages on their links with them. |
| **A budget for the node, dropping the message that does not fit** | Chosen. The link stays, senders already resend what a full queue drops, and the last message standing always fits. |

Unfinished frames have a budget of their own, so that large messages cannot keep a heartbeat out ([`budget.rs`](../../core/transport/src/budget.rs)).
