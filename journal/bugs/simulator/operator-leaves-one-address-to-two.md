# The simulated operator ran `trust-disk` while two machines had one address

This was a fault of the simulator. In seed 1157 of `c0bb98d4`, `trust-disk` did not end.

**The cause.** A node and its copy both ran at one address. The copy led the shard map, and the trusted node's messages reached only the original, so the command waited for the map. No answer was wrong.
The operator wipes one of the two when the calm comes, but a restore runs through a storm, and there the operator could be called before the calm.

**The fix.** The operator ends the conflict first, as the runbook says of any broken link. The limits on the command and on recovery are unchanged, and it still trusts disks while a copy runs at another address.
