# Clones of a machine passed for the machine itself

Cloned machines share `/etc/machine-id`, so their leftovers could serve an old state; a machine's network card and firmware UUID now count too.

**How it showed.** As in [a move that keeps its addresses](old-machines-same-address.md), but onto clones of the two virtual machines. In `tools/defects/old_machines_own_cards.py` a read missed 200 of 200 acknowledged keys.

**The cause.** A machine was known only by its ID, which is a file and is cloned with the disk. The two clones passed for rebooted, and so vouched for each other.

**The fix.** The [fingerprint](../../../shell/storage/src/fingerprint.rs) also covers the permanent address of the first real network card, and the firmware's UUID if the node can read it. A host gives each clone its own. As before, a change can only add a wait, and an unchanged fingerprint proves nothing.

**The tests** are that script, and two in `fingerprint.rs`. They use made-up entries of `/sys`. No real hypervisor was tried.

**The wrong guesses.** The UUID alone would not do, since only root can read it. Nor would the set of all interfaces, since bridges, tunnels and cards that are plugged in later differ from one boot to the next.

**The cost.** A node whose network card or main board was replaced has moved. So has one that starts or stops running as root on a machine with such a UUID. If another node of its shard has rebooted at the same time, [the shard waits](power-cut-new-address.md) for `trust-disk`.

**What is left.** Clones that are given the same hardware addresses, and containers that do not run as root and have no machine ID mounted, still look alike. That is `old_machines_cloned`.
