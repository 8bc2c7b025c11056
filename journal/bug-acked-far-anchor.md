# An acknowledged trade blocks keys on its ID's shard

This bug is open: an acknowledged trade blocks its keys on healthy shards, even on its ID's, if its coordinator dies together with the majority of an anchor that is another shard.

**How it showed.** The first form of the scenario *keys-in-use* took a transaction's anchor to be its ID's shard, as P101 of the [list of promises](../tools/PROMISES.md) does. It found 11 of 684 keys blocked, all by transactions that had no final answer.
`tools/defects/acked_far_anchor.py` then showed the same for one that was acknowledged. No answer is wrong, and the keys serve once the anchor is back.

**The cause.** The anchor is the shard with a hot key, or else the one that would have most to log. The client is answered as soon as the anchor has logged the commit, when no participant need have heard.
A participant [asks the coordinator too](bug-lost-anchor.md), but that has died. To the healthy shards, this run looks just like one in which the anchor logged an abort, so they can neither apply the intent nor drop it.
The README's fifth promise allows that, since a majority that the transaction touched is out of reach. P101 does not.

**What would fix it.** Neither has been tried.

- Make the ID's shard the anchor of every transaction that has an ID. A hot key elsewhere would then be locked across a round of consensus, which choosing the anchor exists to avoid.
- Answer the client only once every participant has logged the outcome, if the anchor is not the ID's shard. That is a third round for those transactions, and a participant that is lost would turn a known commit into `UNKNOWN`.

**The tests.** The script is expected to fail. Its control makes the ID's shard the anchor, and passes. *keys-in-use* excuses a key only if its transaction touched a lost shard, and its coordinator died or said `UNKNOWN`.
