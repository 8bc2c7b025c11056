# The feed as one stream from each shard

**Conclusion.** A coordinator keeps a *merger* for each consumer, which holds a stream of encoded records from every shard. Each shard sends each record once, and is asked again only when its stream runs low.
On 768 shards a line costs the nodes 11 µs where it cost 152, and one consumer gets 0.8 of its rate on 12 shards where it got 0.2. The cursor is still all of a consumer's state, and leaders still remember nothing.
It has not run on real machines, and the gain from parts has been measured only as CPU time.

## The problem

Every page asked every shard, and threw away all beyond the lowest answer. With 768 shards a page had 325 lines and cost 2,600 messages. A shard decoded each record twice and encoded it again.
A part opened an iterator for every 8 rows, so six parts were slower than one.

## The options

| option | verdict |
|---|---|
| Leaders push to subscribed mergers | Not built. Elections, moves and splits would each have to carry a list of subscribers, and a push needs credit so as not to flood a slow consumer. A request that names where its stream ends is that credit, and needs no list. |
| Larger pages, and no state | Not built. A page is one turn's work on a worker that trades are waiting for, and a busy shard would still cut every page short. |
| Divide parts by a hash of the transaction | Not built. Consumers of an earlier release stand at different cursors, so another division would give them gaps and repeats. Parts still take turns by bucket, and the engine now passes over the others' pages where they lie. |
| A merger that is only a cache, found by its cursor | Chosen. Whatever goes wrong with one, it is dropped, and the next is checked against the cursor as every page used to be. |

**The head was the hard part.** A reply promises that its head is above every commit that was acknowledged before the request, and only asking every shard can show that. A stale head would break a program that writes, and then reads up to the next head.
A head that is never reached would hang the loop in our own guide. So a request still asks every shard for its status unless it says `NOHEAD`, as `tallyport changes` and a `BLOCK` that is behind now do.

## What each step gained

Three nodes of one worker shared three cores with the consumers, on a machine whose load was 30 to 55. The build was `quick`. Each figure is one run over 100,000 to 400,000 trades of `peak`, so rates are rough, and CPU times vary by a quarter.

| lines a second, and the nodes' µs for each | 12 shards | 768 shards | six parts, 12 shards | six parts, 768 shards |
|---|---|---|---|---|
| before | 61,000, 16.9 | 12,000, 152 | 59,000, 23.8 | 7,400, 322 |
| mergers, encoded runs, and the engine's filter | 110,000, 8.9 | 100,000, 11.5 | 195,000, 8.6 | 114,000, 14.6 |
| and plain text copied in one piece, and streams continued between pages | 160,000, 6.5 | 127,000, 11.3 | 138,000, 8.6 | 129,000, 13.1 |
| the `timing` build, without streams continued between pages | 183,000, 5.1 | 108,000, 8.0 | 200,000, 6.3 | 93,000, 13.4 |

The first three changes were made together. The history readers' part of a line shows the filter's own gain: in six parts it fell from 5.2 to 1.0 µs on 12 shards. Continuing streams between pages raised the ratio of 768 shards to 12 from 0.6 to 0.8 in these runs, and saves no CPU.
Six parts cannot be faster than one on three cores. They cost 1.2 to 1.7 times as much for each line, since every part decompresses all of a shard's chunks.

Four followers kept up with 2,400 shards on the same three cores, at 2,000 trades a second, with no line repeated, also while a node was killed and started again. The cores were saturated without them, and they were 3 s behind at the median and 11 s at worst, or 21 s around the kill.
That run shows only that the design works with so many shards, and nothing of its lag in a fleet.

## Sizing a window

A window begins at one page, and grows fourfold after each prompt round in which some shard had more. It is at most 3 MiB for each node that leads a shard, since a link drops requests behind 8 MiB. The mergers of a worker together hold a sixty-fourth of `--memory`, up to 48 MiB.
Half of a window is shared evenly and half by each shard's rate, so one busy shard does not cut every page short.

**A wrong guess.** The first version timed a round by its last answer, and dropped all answers if one never came. Among 2,400 shards one is nearly always late, so the window would have shrunk just when it needed to be wide.
A merger now takes each run as it comes, and times a round by fifteen sixteenths of its shards. `a_late_shard_makes_no_other_send_less_or_send_again` holds it to that.

**A bug.** A shard that was asked only for its status [was asked for a piece of it](../bugs/history/head-in-pieces.md). The simulator met that in one seed of 300, once its consumers mostly stayed with one worker.

## A fleet, by arithmetic

600,000 trades a second are about 200 MB/s of records. Eight parts each merge 75,000 lines a second, which is about a third of a worker. A window of 24 MiB, which `--memory 2GiB` allows, is one second of such a part, so a round may take over half a second.
A follower that has caught up scans every shard about once a second, which logs one seal there. Eight parts thus add 8 entries a second to a shard that logs several hundred.

## What stands in the way

- The profile of a line is flat: no function has more than 2%, and `memmove` has 7%. A record is decoded into a dozen allocations and then written as JSON. Writing JSON straight from the encoded records might halve the 4 µs that one worker spends, but would be a second reader of their form.
- A node merges on only two or three workers, since any page may turn out to be huge. Parts on one node can therefore share a worker.
- The feed waits for its slowest shard and its oldest intent, whatever the design. So an election anywhere delays all parts by its length.
