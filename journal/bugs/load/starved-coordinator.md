# One node's callers were starved of two hot keys

With no fault, one node's callers got a small share of the commits on two hot keys.

**How it showed.** In `tools/defects/starved_coordinator.py`, 33 callers on three nodes overwrite the same two keys. One node's callers got about a tenth of the others' commits.

**The cause.** Each coordinator sized its own window for the key from the reports that its own requests drew. Nothing compared one coordinator's waits with another's, and a window of less than one request paused for a multiple of its own latency.

**The fix.** Those windows are gone, and the key's leader [keeps one line](../../decisions/leader-lines.md) in order of age.

**The tests** are that script and `the_requests_of_all_coordinators_are_served_in_order_and_few_hold_anything_meanwhile`.

**The cost.** A request that waits in a line takes two more messages. One that was turned away has already begun, so it may pass the two that wait in the lock.
