# Telling a copy from a move

**Conclusion.** A node that starts at a new address runs under a temporary name until its `--join` addresses show whether it was moved or copied. That decides only which node gets a name.
Safety does not depend on it, and comes from [evidence and incarnations](old-disks.md). A whole cluster that has moved must also show that its disks [form one cut](seals.md#copies-of-a-whole-cluster).

## The problem

A node's name and its cluster's ID are in its files, so a copy has them too. A staging cluster that was made by copying three directories dialled the
addresses in its stored map, was believed, found its disks old, and joined the original. A copy of one running node took over that node's address and
its links. Yet a node must be able to move to a new address, and so must a whole cluster, and the files cannot say which has happened.

## Options

These were argued, and only the last was built.

| option | verdict |
|---|---|
| Refuse a greeting while the node of that name is connected. | It does nothing while the original is restarting, and each worker knows only its own links. |
| Refuse every change of address without a flag. | Safe, but a node whose address changes at each restart could not run. |
| Dial only `--join` until the map has the node's new address. | The copy's own map soon has it, and still holds the original's addresses for the rest. |
| Give each cluster a name that the operator must change for a copy. | A copied configuration file defeats it. |
| **Run under a temporary name until `--join` has shown which it is.** | Built. |

## What a node does at a new address

Its record holds the peer address at which it last ran. If that has changed, it greets as a stranger, runs no replica, and asks only its `--join`. So it
can take nobody's links, and the handshake needed no new rule.

- **A member answers.** The member passes the question on to the node of that name, and the newcomer also asks its former address. If that node answers,
  the newcomer records that it is a duplicate, and exits. The record matters, since a supervisor would restart it until the original happened to be down.
  If nobody claims the name for 2 seconds, it has moved.
- **All the members have moved.** The cluster takes a new ID, which every frame carries, so it and any original refuse each other for ever. The ID is a
  hash of the old ID and one member's new address, so that nodes which decide at the same time agree.
- **Only some have moved.** They wait. A majority would be enough for the copy to work, but then a rolling move could split from its last node.
  `--new-cluster NAME` is the operator's word that there are no more.

A clone that advertises its original's address has not moved at all. So before a node opens its port it greets its own advertised address, unless that is
the port itself, and it exits if a node answers.

## What went wrong

- A cluster made with `--new-cluster` never served. Its files were copies, so they waited for the missing member to vouch for them. The flag now vouches.
- Its planner went on inviting the missing member, at the original's address, where an empty replacement might have accepted. A member that is left
  behind now has no address.
- An old copy that is let in while its original is down announces its address before it is found old, and peers would have gone on dialling that. They
  now go back to the map's address when a dial fails.

## What running the runbook found

Each of these procedures was written down before any test ran it.

- **A move could make two clusters.** Each node derived the new ID from its own map, and a node that had been stopped early had an older one. Deriving it from the oldest member was argued, but
  that member can leave between two maps. Letting the newest map's holder decide fails when the only node that the others name has the old map. So the nodes pass the newest map around,
  and one decides only when every member says that it holds the same version.
- **A move just after a decommission waited for ever,** for the node that had left, because that change was saved at leisure. It is now saved at once.
- **Copies that were taken seconds apart were found old,** since the last copy's planner remembered how far the other originals had synced. A mark is now stored with its cluster's ID, and counts in no other.
- **A newer copy that started late undid acknowledged writes.** With `--new-cluster`, two copies of three had begun to serve. The third had seen more elections in the original, so its logs won, the other two
  diverged, and 2 of 6 shards stopped. Shutting latecomers out was argued, but then two nodes that start a few seconds apart have no majority. Instead a replica that goes on without the others [skips many terms](old-disks.md#what-a-hostile-reading-found).
  The latecomer is then the one that diverges, and it is replaced.
- **A secure node that moved kept a certificate for its old host.** Peers check no host, so the cluster was healthy while clients refused the node. It now warns as it starts. It does not refuse to,
  since clients may know it by another name than the one that it advertises.

## What is not solved

A copy whose `--join` names the original cluster, while its own original is silent and has written nothing since, is a move by all the evidence. It takes
the node's place, and the original rejoins as a new node.

All of the above decides only who gets a name and its links. It rests on two seconds of silence, and across a partition that gave a clone its original's name and a
second majority. Safety now comes from [evidence and incarnations](old-disks.md) alone, and holds whatever is decided here.
