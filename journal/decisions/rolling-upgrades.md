# Rolling upgrades

**Conclusion.** The shard map holds one cluster version, and a new form is sent or stored only once that version has reached the form's gate. `tallyport upgrade finalize` raises it in two steps. A release speaks every version up to its newest, so one comparison decides whether a node may run. A test compares every encoding with the last release's. Nothing was added to a trade's path.

## The problem

Postcard encodes by position, so one unknown variant closes a link or makes a row unreadable. Each release had raised the wire's number, and the cluster had to stop for every upgrade. Three lines of work once raised that number to 15, each for a different change, and no test noticed. Golden bytes covered what is stored, but not what is sent, and they let any new variant through.

## Where the version lives

| option | verdict |
|---|---|
| Each link agrees on a version. | No. A relay decodes what it carries, and a follower stores rows unread and may come to lead them. |
| One version in the map, raised in one step. | No. A node that has yet to save that map can be sent new rows, and be rolled back. Its old release then opens a disk that it cannot read. |
| One version, raised in two steps. | Chosen. `required` rises first. Each node reports it only once it is durable, and `active` follows when all have. The planner ends an interrupted `finalize` by itself. |

The price is that `finalize` needs every member. One that is down must be started or decommissioned.

## How an old release is kept out

- **By its disk.** The first plan was to raise the format in `IDENTITY`. That needs a new request to the disk's threads, and a second durable write in order with the map's. Instead the node's record begins with the required version, in the same write as the map. An old release reads those two bytes even if it can read nothing after them. At version 1 they are left out.
- **By the handshake,** for an empty or old disk. Each greeting says what its sender speaks and requires. Checking only at the newer end is not enough, since a dialler sends messages right behind its greeting, and the old node would have read them. The handshake also keeps an old newcomer from becoming a member that never reports.
- **By a map,** for a node that was rolled back in the moment before `required` rose.

The first design also gave each release an oldest version. That needed rules for newcomers that are too new, and for stale maps, and the third release would have refused the first one's stored fixtures. It was dropped before it was built.

## The test of encodings

The sampler for golden bytes walked the whole of `Envelope` unchanged. When it was first recorded there were 258 types and 752 lines, in one file that is written once for each release. A line that changes fails. A new line fails unless a gate of an unreleased version names it. By hand, a new variant failed, passed with its gate, and a changed field failed in spite of the gate.

That trial also found a bug. `NodeId` has a second, fixed-width encoding in envelopes, so one name had two sets of lines, and the test failed against its own record. The second encoding has its own name, and the recording script checks what it has written.

The test sees that a gate exists, and not that the code asks it. It does not see a new meaning for old bytes either, or a new encoding by hand that nobody has declared.

## The second build

| option | cost | verdict |
|---|---|---|
| The last release, from git. | A whole build. | A plain clone has no history, and no release has had a cluster version. |
| One binary with a switch. | Nothing. | The "old" node could read the new forms, so a missing gate would pass. |
| A feature in the model crate. | Every crate again. | Not measured. |
| A feature in placement and the server. | 88 s of CPU, and 33 s on busy cores. | Chosen. It shares Cargo's build directory, and puts its binary elsewhere. |

That build sends a kind of frame and stores a form of record that today's cannot read. With either gate removed the process test fails: the upgraded node is never heard, or the rolled-back one cannot read its record.

The test restarts a node ten times under six clients. Its first run made 69,404 trades, and the longest wait was 79 ms against a limit of 2 s. Its clock counts at most 100 ms for a 20 ms sleep and one sync, so a stall of the whole machine is not blamed on the cluster.

## The simulator

Of the first 400 seeds, 101 upgraded. In 41 the version rose while a storm went on, in 41 a disk refused the older release, and in 6 a map stopped a node that had gone back just too late. None failed.
