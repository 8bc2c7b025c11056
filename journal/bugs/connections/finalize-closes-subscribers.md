# Finalizing just after a stop closes subscribers

Rounds no longer wait for a cluster version, so this bug is gone. Its tests went with [the gates](../../decisions/stopped-upgrade.md).

If `upgrade finalize` runs within about four seconds of the planned stop of a node that had published, other nodes close their subscribers.

**Who found it.** An independent model's test of [the fix for planned stops](planned-stop-closes-subscribers.md).

**The cause.** A sender that stops before the gate opens sends no last round. `check_senders` counts its silence meanwhile, and asks whether the gate is open only at the last check.

**Why it is open.** No fix has been tried. To forget the senders as the gate opens would do, but must not happen when a node gets its first map.

**The test.** `tools/defects/finalize_closes_subscribers.py` is expected to fail, and needs the last release's binary in `DEFECTS_PREVIOUS`.
