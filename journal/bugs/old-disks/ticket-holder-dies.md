# The holder of a reboot ticket died before it was redeemed

**Open.** Among fewer than five nodes, a node that shuts down keeps a ticket from just one peer. If that peer dies before the node is back, the node's replicas wait for it.

**How it showed.** Seed 8300332 broke `MajorityServes` at `8ef13f52`. A node had its ticket, and was still handing over its leaders when `status` called the cluster healthy. The simulator took the storm to be over, and killed the holder as a single fault. The first node stopped 0.6 seconds later, and came back to wait.

So the seed had two faults where its check allows one. The simulator ought to wait for a node that is shutting down. That has not been changed.

Tickets from several peers would not do, since two copies of the disk could each redeem one. B shuts down beside A and C.

1. A dies. B reboots, and meets C.
2. C is cut off. B reboots, meets A, and they commit. A dies, B is put back to the disk with which it shut down, and it meets C.

B and C see the same in both. A design that serves whichever peer is missing gets through the first half of the second run, and must then serve in its second half, without those commits. So only one peer can hold a ticket.

**The test.** `a_planned_reboot_serves_whichever_peer_dies_meanwhile` is expected to fail. It first shows that the death of the other peer stops nothing.
