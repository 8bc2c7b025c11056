# A planned reboot while another node is dead

A planned reboot beside a dead node serves on [a seal](../../decisions/seals.md), from five nodes up or after SIGUSR1, and the bug stays open only for a bare SIGTERM in a smaller cluster.

**How it shows.** In `tools/defects/planned_reboot.py`, A is dead. B is stopped with SIGTERM, reboots, and starts on its own disk beside C. Two of three replicas are up, and no shard serves. `status` names the command that ends the wait.

**The cause.** B's [evidence](../../decisions/old-disks.md#evidence) is in memory, so only A could confirm that B has forgotten nothing.

**The best design that was found.** As B stops, it asks C to hold a token. It then writes the token to its record, gives up its evidence in the same write, and falls silent. C later accepts a disk that shows the token, once.
Take the disk *D* with which B stops, and these three futures.

1. B reboots, and starts on *D* beside C. It should serve.
2. C dies and A returns. B's process starts on *D* beside A. That serves today, and is promised.
3. As in 2, but C is only cut off, and A and B commit. B is then put back to *D* and reboots, A dies, and C is reachable again. That is refused today, and must be, since A alone has those commits.

In the last step of 3, B's disk and memory are as in 1, and C has seen nothing that it could not see in 1. So a design that serves in 1 and 2 also serves in 3, and loses commits.
The token avoids that only by giving up 2. Even then an operator would end the wait in 2 with `trust-disk`, rightly, and 3 would follow with a disk that is refused today.

**So the wait stays after SIGTERM.** The proof assumes that the node cannot know that future 2 is ruled out, and that there is nobody else to ask. Otherwise serving in 1 needs something on B's machine that outlives a reboot and that no restore brings back, such as a hardware counter. No test fails for a wrong answer here. `tools/defects/reboot_beside_dead_node.py` has the cases that serve.

## In containers

The Helm chart sends no SIGUSR1, because a pod that is told to stop cannot know whether its machine will reboot. To send it at every stop would give up future 2 in each rolling restart. So three or four pods can meet this wait, and five cannot.
The nodes of `deploy/compose.yaml` share one machine, so a reboot takes every ticket with it, and all three come back together.
