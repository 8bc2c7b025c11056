# Sealing a disk at a clean stop

**Conclusion.** A clean stop writes a seal, which says that the disk holds all that its run acknowledged, and which runs of its peers it had heard from. A seal stands in for evidence once something has shown that only one copy of the disk will use it.
That is [the shard map](witnessed-runs.md) from five nodes up, and otherwise a ticket in one peer's memory. The seals of a whole cluster show whether its copies form one cut. The vector clock that is rejected below was [built after all](sync-clock.md), for the cases that seals miss. [The manual](../../docs/internals/restarts.md) has the rules.

## The problems

- A machine that was rebooted on purpose [waited](../bugs/old-disks/planned-reboot.md) for an operator if another node of its shard was dead. Three nodes cannot rebuild, so they meet that whenever one has failed.
- Volumes that were copied at different moments [served a state that never existed](../bugs/old-disks/staggered-volumes.md).

## The seal

It is a small file, written after the disk's threads have ended, with the count of synced writes and the ID of the run's evidence. It counts only while the log is at that count, so a file that could not be replaced does no harm.
It covers only the replicas whose records name that evidence, which are those that the run had verified. Keeping it in the node's record was argued, but that would take a stop in two phases in every worker.

A sealed replica still claims if it can, and uses the seal only after half a second without enough witnesses. A claim also fences any original, so the seal is relied on only where the shard would otherwise be down.
The map's own replicas never go by the map's word, and a map that had no record of the node vouches for nothing.

## Tickets

[The first look](old-disks.md#a-last-mark-handed-to-the-peers) at this dropped it, since a node that gives up its evidence cannot restart beside the other peer. A node whose machine is shutting down is about to lose that anyway, so the unit says so with SIGUSR1.

| option | verdict |
|---|---|
| Take a ticket at any SIGTERM while a peer is dead. | Argued. The holder may then die and the dead node return, which serves today. |
| Let the node draw the ticket and send it to one peer. | Argued. A late copy of that message could bring a used ticket back, after the holder had restarted. |
| **Ask every peer to draw one, and seal the first that comes.** | Built. A late question draws a ticket that no disk has. |

## Copies of a whole cluster

| option | verdict |
|---|---|
| Roll every shard back to the earliest copy. | Not possible, since the engine keeps one version. |
| Compare the replicas of each shard. | Argued. It misses copysets that were each copied whole, at different moments. |
| Write a vector clock with every sync of the log. | Argued. It would pass frozen copies that do form a cut, but costs every trade, and a coordinator passes on causes without writing. |
| Compare wall clocks. | Argued. Snapshots that are a moment apart pass, and lose coins all the same. |
| **Require seals, and compare the runs that each had heard.** | Built. It costs one number in each greeting. |

A node that crashes forgets whom it heard in that run, so the last runs must also be linked by greetings. Disks whose machines all remember them as the latest need no seal, and one node is a cut by itself.

The word that overrides the check is `--accept-partial-transactions`. At first it was `--new-cluster`, but the last release's runbook advised that for every restore of volumes, and an independent check made 12,098 of 12,000 coins by following it.
That flag now checks the nodes that are present. One that starts seconds after the others is only required to be sealed. `recover` was the plan, but no shard lacks a majority, so it has nothing to rebuild and cannot list what is torn.

**The cost** is that a cluster which was killed, or lost power, and comes back on other machines or after a reboot with every address changed, needs the flag once. `tallyport dev` always gives it. Nothing tells it from snapshots of running nodes.
Directories of the last release have no record of runs, and are taken as they are, since its users were told that they could copy a stopped cluster.

## How it was checked

The [search among clones](clone-search.md) seals most stops in the stories whose runs the map records, and has a fourth kind of story with tickets. It finds a ticket that is honoured twice within 26 stories, and a seal that the map has not checked within 168. In the simulator a drained node is sealed, and may be copied and rebooted before it starts, and moves and unseen copies are sealed half the time.
No seed moves a whole cluster, so the check of a cut has only unit tests and real processes.
