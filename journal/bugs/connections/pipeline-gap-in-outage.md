# A lost shard leaves a gap in a pipeline

This bug is open, after three attempts: a shard drops its part of a batch, and the rest takes effect.

**Who found it.** An independent model's test of disks and restarts.

**How it showed.** In `tools/defects/pipeline_gap_in_outage.py`, two followers of a batch's anchor are paused for six seconds. 255 writes took effect without the one before them. All had got `UNKNOWN`.

**The cause.** A participant [drops its loose keys](../transactions/long-hostage.md) when the anchor is silent and somebody wants them, and the anchor commits its own part when it returns.

**What was tried.** Three ways of closing the gap were built and reverted. The first two passed the script.

| attempt | what broke |
|---|---|
| Every batch stays within one shard (`79093c70`). | With no fault, a client's timeout resends the pipeline. In `resent_pipeline.py`, 1,496 of 10,000 keys were incremented two to four times, and `resent_large_pipeline.py` failed too. |
| Every batch is one whole transaction, and nothing is dropped (`344beb12`). | The fourth promise. `long_hostage.py` found 185 keys on healthy shards that could not be read, though each was written alone, and `mixed_hostage.py` 272. |
| Only pipelines of up to 128 commands stay within one shard (`af0b6038`). | Scattered writes ran one at a time, which the interface forbids, and where a commit takes over 20 ms the end of such a pipeline would be refused with no fault. Seed 245 got a reply after 3.17 seconds. The script still failed, and clients gained no guarantee, since a pipeline goes on after an `UNKNOWN`. |

**Why no design has all three.** Let the writes go to shards A and B in turn, and cut the two off from each other and from the coordinator at any moment. Each has its majority, so the fourth promise has each serve from its own log, and neither can tell how far the other's has got.
If what they show must always be a prefix, no entry may make a shard show write n + 1 before the other's log shows write n. That is a round of consensus for each write, which is the first attempt.

**What is left to try.** If a batch were committed by the prepares of all its shards, with no anchor, a living coordinator could settle it whole whichever shard was lost. The choice between a gap and held keys would then arise only when the coordinator is lost too. That is a second commit protocol, and was not built.

**The tests** that are expected to fail are the script, which is a race, and `a_batch_has_no_gap_after_its_anchor_has_returned`, which is not.
