# An acknowledged trade blocked keys on its ID's shard

An acknowledged trade blocked its keys on healthy shards, even on its ID's, if its coordinator died together with the majority of an anchor that was another shard.

**How it showed.** The first form of the scenario *keys-in-use* took a transaction's anchor to be its ID's shard, as P101 of the [list of promises](../../../tools/PROMISES.md) does. It found 11 of 684 keys blocked, all by transactions that had no final answer.
`tools/defects/acked_far_anchor.py` then showed the same for one that was acknowledged. No answer was wrong, and the keys served once the anchor was back.

**The cause.** The anchor is the shard with a hot key, or else the one that would have most to log. The client was answered as soon as the anchor had logged the commit, when no participant need have heard.
A participant [asks the coordinator too](../recovery/lost-anchor.md), but that had died. To the healthy shards, this run looked just like one in which the anchor logged an abort.

**The fix.** Once an ID has a receipt, its shard alone can settle every attempt of that transaction. Nothing changes if that shard is the anchor. Otherwise:

- The coordinator answers only when the ID's shard reports that it has logged the receipt. It waits for no other participant, and gives its permits back at the commit, so no hot key is held any longer.
- With the receipt, that shard logs a copy of the transaction record, which it keeps until the other participants have resolved. It sends them `Resolve`s as an anchor does.
- Those participants log the ID in their intents, and ask its shard with each push. If the ID has a receipt and the attempt has no record there, the attempt will never commit.
  That frees the keys of an abort, of an earlier attempt and of a resent copy, whose `Release`s were lost.
- If `tallyport recover` rebuilds an anchor that lacks a record of which a copy survives, the anchor is given the copy. Otherwise the two would race to settle an intent in opposite ways, and the listing could be untrue.

**Wrong guesses.** These were argued, and not built.

| design | why not |
|---|---|
| Make the ID's shard the anchor. | A hot key elsewhere would be locked across a round of consensus. |
| Wait for every participant. | Any lost participant would hold up the answer. A resend or `OUTCOME` is answered from the receipt, and so would still acknowledge a commit of which a third shard had not heard. |
| Wait for a bounded time, and then answer `committed`. | The ID's shard may come back after the anchor and the coordinator have gone. The transaction is then acknowledged, its ID's shard is healthy, and nobody knows its outcome. |

**The tests.** The script passes. So do the stories from `an_acknowledged_commit_blocks_no_key_when_its_coordinator_and_a_far_anchor_are_lost` onwards in [`lost_shards.rs`](../../../core/shard/tests/protocol/lost_shards.rs), and the last in [`loss_scans.rs`](../../../core/shard/tests/protocol/loss_scans.rs).
The simulator's lost majority now takes the coordinators and anchors of trades that have just been answered, and whose `Resolve`s and `Release`s were lost. Without the fix, 19 of 400 seeds failed.
Neither it nor *keys-in-use* now excuses a transaction that has a final answer and an ID on a healthy shard. That scenario's payments are nearly all anchored beside their IDs, so it passed without the fix too.

**The cost.** A transaction that is anchored away from its ID takes three rounds, where it took two. If its ID's shard loses its majority in the third, it gets `UNKNOWN` although the coordinator knows that it committed. The same loss already did that to one that is anchored beside its ID, and a resend gets the receipt.
The third round must also fit into the 600 ms that a reply is given after the deadline. With three or more shards, each further participant logs the ID, and gets one more `Resolve`. The formats on disk and between nodes have changed.

Three nodes and the generator shared three cores of a busy machine, for two alternating runs of 5 seconds. Differences of a tenth are within the noise.

| | before | after |
|---|---|---|
| `peak --trades-only` at 2,000/s, median | 2.0 and 2.3 ms | 2.4 and 1.9 ms |
| the same with 128 clients in a closed loop | 11,600 and 16,000/s | 11,300 and 14,600/s |
| `drop --numbered` at 2,000/s, median | 2.8 and 2.3 ms | 4.7 and 3.7 ms |
| its p99 | 12 and 9 ms | 18 and 13 ms |
| the same in a closed loop | 13,600 and 9,900/s | 12,600 and 10,600/s |
| `mix` on one hot key, in a closed loop | 10,400 and 6,600/s | 10,600 and 5,700/s |

The simulator's overload tests pass unchanged. Of 58 of its first overload seeds, 13 fall short of their goodput, and none gave `UNKNOWN` with no fault. Twelve of those were run without the fix too, and eight fell short then as well.
Seeds 29, 37 and 53 are now less prompt afterwards, and seed 46, a drop on nodes that are 3 ms apart, has a capacity of 1,543 a second against a floor of 1,800.
None of the four is a livelock or a collapse, and each serves every client in the end. Seeds 29 and 53 keep up with their load, with a p99 just above the 100 ms that counts as prompt. Seed 37 drains its backlog steadily, at 3,900 requests a second where it served 4,200 before, and seed 46 has lost 15% of its capacity.
Over 58 further seeds, the median capacity is 4% below that of an earlier build without the fix.

**Later.** The copy and the receipt could [contradict a recovery](../recovery/recover-record-copies.md). And the story in which a commit keeps its outputs had begun to let the receipt be logged before the leaders failed,
so `so_does_one_whose_receipt_has_yet_to_be_logged` again checks that the anchor's record has them.
