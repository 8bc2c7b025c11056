# A reboot beside a hanging disk left shards down

This bug is open: a restarted replica gives up its evidence before a sick witness has granted its claim, and then waits even after that node is switched off.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/claim_spends_evidence.py`, one node's disk hangs, and another has a planned reboot. Two of ten shards stayed `UNAVAILABLE`. A plain restart does the same if the shard map pauses for two seconds.

**The cause,** as read from the code. The sick voter answers the first question, which needs no write. `Recovery::claim` then discards the seal and the evidence, and the grant, which needs a write, never comes.

**No fix has been tried.** A witness could answer only after a write of its own has finished. That narrows the window, and only a claim that can be taken back would close it.

**The test** is the script, which is expected to fail.
