# Bugs in pipelines, redirects and writes that arrive late

| bug | |
|---|---|
| [async-read-not-invalidated](async-read-not-invalidated.md) | A key that was read with `ASYNC` was never invalidated, so a client's cache stayed stale, and a reply that was to be skipped was sent. |
| [backlog-has-holes](backlog-has-holes.md) | A gap now also closes a subscriber that came after the missed message, if it is given one that may be as old. |
| [backlog-outlasts-refusal](backlog-outlasts-refusal.md) | A backlog expired nine seconds after a pause, so abandoned writes that took longer to arrive were run as if they were new. |
| [block-behind-moved](block-behind-moved.md) | A redirected connection was closed in the middle of a `MULTI` block, and the half that its client sent again ran by itself. |
| [callers-stay-on-cut-off-node](callers-stay-on-cut-off-node.md) | The new rule for hanging up kept most shared connections on a closed cluster-mode port, and the bug is still open for libraries that the node does not know. |
| [channel-listing-is-partial](channel-listing-is-partial.md) | Merging the nodes' names took so long that healthy nodes counted as silent, and their channels were left out with no error. |
| [closed-subscribers-keep-memory](closed-subscribers-keep-memory.md) | Slow subscribers lingered with their unsent messages, and other clients were refused for want of memory. |
| [edges-of-gaps](edges-of-gaps.md) | Five scripts show where the rules for gaps and held messages close the wrong subscribers. |
| [finalize-closes-subscribers](finalize-closes-subscribers.md) | Rounds no longer wait for a cluster version, so this bug is gone. |
| [closed-subscriber-pays-twice](closed-subscriber-pays-twice.md) | A subscriber was closed before it had the replies to its writes, so Lettuce made them twice. |
| [crowded-backlog](crowded-backlog.md) | In a crowd, a resumed node came back to an abandoned pipeline too late to know that its end was stale, and ran it. |
| [cut-off-node-calls-back](cut-off-node-calls-back.md) | A node that was cut off named itself in its map again ten seconds after its clients had left, and now leaves itself out for as long as its replica has no leader. |
| [deep-pipelines](deep-pipelines.md) | A connection that got fewer than 256 commits in two seconds had its whole pipeline refused, although its commands were succeeding. |
| [deleted-user-keeps-channels](deleted-user-keeps-channels.md) | A node that had missed a revocation still sent that user's messages, and gave it messages that were published later. |
| [deleted-user-keeps-snapshots](deleted-user-keeps-snapshots.md) | A revoked connection ended only once its replies had been taken, so a client that took none held its snapshot without limit. |
| [departure-cuts-pipeline](departure-cuts-pipeline.md) | A pipeline that looked like many callers was cut short by a node that was cut off, and one that the network interrupts for a second still is. |
| [dropped-while-waiting](dropped-while-waiting.md) | A leader with too many messages waiting dropped the rest without a word, so a write could end in `UNKNOWN` although no node or link had failed. |
| [fast-start-reorders](fast-start-reorders.md) | A node's hybrid clock no longer starts at its own wall time, but follows its peers or the time that several clocks agree on. |
| [first-write-times-out](first-write-times-out.md) | This bug is open: the hold that looks for a block's tail delays one write, and all behind it, by a second. |
| [full-socket-ends-refusals](full-socket-ends-refusals.md) | An overloaded shared connection whose socket had filled passed for a bulk load, and then served only stale commands. |
| [full-spool-answers-skipped](full-spool-answers-skipped.md) | A node whose spool was full refused `CLIENT REPLY` aloud, so its client took every later reply for another command's. |
| [full-spool-stops-reading](full-spool-stops-reading.md) | A node whose spool was full stopped reading after 65,536 gaps in the numbers, and each side then waited for the other. |
| [head-never-reached](head-never-reached.md) | A reply's `head` is now the newest commit and not the fastest clock, so `next` equals it once a consumer has caught up. |
| [held-write-dropped-at-close](held-write-dropped-at-close.md) | This bug is open: a write that was never awaited or acknowledged is not made, though `f4bd482c` nearly always made it. |
| [held-write-lands-late](held-write-lands-late.md) | An attempt to wait for a slow tail held a Lettuce connection's first write for as long as its link was full. |
| [killed-client-goes-on](killed-client-goes-on.md) | A killed connection ran all the rest of its pipeline if a blocking pop had been compiled behind it. |
| [large-between-waits](large-between-waits.md) | Waits for lost shards added up along a pipeline, to 8 seconds, when large commands kept the rest of it in the socket. |
| [large-blocks-stay-stale](large-blocks-stay-stale.md) | After a standstill, a connection that kept sending blocks of over 4 KiB was neither served nor closed. |
| [large-replies-renew-deadlines](large-replies-renew-deadlines.md) | A reply that filled the socket for an instant gave every command behind it a whole new deadline, so a short pipeline could be answered far later than 3 seconds after it was read. |
| [last-message-is-not-last-write](last-message-is-not-last-write.md) | Scripts at leaders are now announced for every slot, a script that only reads is ranked, and a new subscriber gets the messages that are held. |
| [late-after-stutter](late-after-stutter.md) | A node that stood still for one to two seconds while a stale backlog was arriving took that time for its client's silence, and the rest for new. |
| [late-backlog](late-backlog.md) | Writes that a paused node's closed window had kept in the client's kernel passed for new ones, and replaced values that had been acknowledged meanwhile. |
| [late-behind-proxy](late-behind-proxy.md) | A proxy that decrypted a slow client's abandoned backlog handed it to a resumed node in whole commands, which the node took for new and ran. |
| [late-bursts](late-bursts.md) | When 3,000 connections each sent a burst, the node read them all at once, and answered the last 14 seconds later. |
| [late-deep-in-pipeline](late-deep-in-pipeline.md) | A command deep in a pipeline was given a whole new deadline, and could be answered late. |
| [late-huge-backlog](late-huge-backlog.md) | A paused node judged by counts of bytes and seconds where a backlog ended, and now waits for evidence that its client has nothing left to send. |
| [late-on-the-wire](late-on-the-wire.md) | This bug is open: a write without an ID that is held up between its client and the node can replace a newer value long afterwards. |
| [late-refusal-behind-successes](late-refusal-behind-successes.md) | This bug is open: a command that has used most of its time behind successes can be refused over 3 seconds after it was read. |
| [late-slow-backlog](late-slow-backlog.md) | Only the first second of a backlog was taken for stale, so over a slow link an abandoned write still replaced a newer value. |
| [late-small-window](late-small-window.md) | If a paused node's sockets held less than 32 KiB, an abandoned write without an ID that came over a slow link could replace a newer value. |
| [late-under-tls](late-under-tls.md) | TLS hid from a node that its input had been cut in the middle of a command, so it took an abandoned backlog for new writes and ran it. |
| [late-write](late-write.md) | A node that was resumed after a pause ran the writes that had waited for it, over newer values that had been acknowledged meanwhile. |
| [lettuce-pauses-after-reset](lettuce-pauses-after-reset.md) | This is open: a tail that has lost its `TXID`, and whose caller pauses before `EXEC`, is taken for plain writes. |
| [leaver-escapes-gap](leaver-escapes-gap.md) | A gap now also closes a connection that has heard a message, and has unsubscribed in the last 30 seconds. |
| [lettuce-reorders-tail](lettuce-reorders-tail.md) | Lettuce can resend a tail in another order than its caller gave, and the node ran the writes that came after the `EXEC`. |
| [lettuce-replays-block-tail](lettuce-replays-block-tail.md) | After a broken connection Lettuce resent the unanswered part of a block, and the node ran each of its commands with no ID. |
| [lettuce-replays-long-tail](lettuce-replays-long-tail.md) | The node knew a tail with no `TXID` only if its `EXEC` came in the same read as its first command. |
| [lettuce-tail-loses-txid](lettuce-tail-loses-txid.md) | Lettuce drops its oldest unanswered command when its connection is reset, and that was the `TXID` by which the node knew a tail. |
| [linger-drops-replies](linger-drops-replies.md) | A node closed a socket that still held replies once its client had taken none for two seconds. |
| [lone-pipeline-refused](lone-pipeline-refused.md) | An idle cluster took its only client for many callers, and refused much of its pipeline. |
| [lost-node-stays-named](lost-node-stays-named.md) | This bug is partly open: while the shard map has no majority, a node with no replica of a healthy shard sends cluster-mode clients to that shard's old leader that has frozen or lost power. |
| [messages-lost-in-silence](messages-lost-in-silence.md) | A subscriber missed messages and was not closed if their publisher's node died, or if their transaction got `UNKNOWN` and then committed. |
| [messages-out-of-commit-order](messages-out-of-commit-order.md) | The messages of different connections could come in another order than their commits. |
| [moved-after-failure](moved-after-failure.md) | A `MOVED` could follow a write that had taken effect behind a failed command, so a client that resent its whole pipeline ran the two out of order. |
| [moved-after-setting](moved-after-setting.md) | A command was answered `MOVED` although its connection had changed a setting or a user, so a client that resends whole pipelines could make that change again, over a newer one. |
| [moved-pipeline](moved-pipeline.md) | A read in a pipeline that TCP had cut was answered `MOVED` although a write beside it ran, so a client that resends whole pipelines made that write twice. |
| [nameless-sets-are-repeated](nameless-sets-are-repeated.md) | The new rule for hanging up ended a slow pipeline of a client with no name, and it now spares one that fills its link. |
| [one-refusal-ends-slow-load](one-refusal-ends-slow-load.md) | After a command for a lost shard had been refused at once, most of a load for a healthy shard was refused too. |
| [one-success-renews-a-load](one-success-renews-a-load.md) | In a pipeline that was far ahead of its replies, each single success restarted the time of every command behind it, so the waits for a failing shard added up without limit. |
| [outcome-dates-a-message-late](outcome-dates-a-message-late.md) | A message whose commit was learnt by asking for its outcome came after a later one. |
| [overtaken-after-pause](overtaken-after-pause.md) | The two seconds for which a redirected connection stays open could pass before its client had seen the `MOVED`, so the write behind it was left unanswered, and was sent again first. |
| [overtaken-on-the-wire](overtaken-on-the-wire.md) | A write that was delayed for over two seconds behind a `MOVED` got no reply, and could be sent again and run first. |
| [overtaken-redirect](overtaken-redirect.md) | A write that was on its way behind a redirected read got no reply, so its client sent it again, and it could land before the read did. |
| [paused-bursts](paused-bursts.md) | After a standstill a node read every connection's burst at once, and answered some up to 15 seconds later. |
| [pipeline-gap](pipeline-gap.md) | When a disk that several shards shared stalled for 2.8 seconds, some writes of a batch were dropped and later ones took effect, though no shard was lost. |
| [pipeline-gap-in-outage](pipeline-gap-in-outage.md) | This bug is open, after three attempts: a shard drops its part of a batch, and the rest takes effect. |
| [pipelined-locate](pipelined-locate.md) | Sixty pipelined `LOCATE`s took 6 seconds during an outage, because only requests to the coordinator had their command's deadline. |
| [pipelines-paid-twice](pipelines-paid-twice.md) | A healthy node hung up on long pipelines, or stopped reading them, and stock clients sent their committed writes again. |
| [planned-stop-closes-subscribers](planned-stop-closes-subscribers.md) | A planned stop of a node that had published closed every subscriber of the cluster, although nothing was lost. |
| [planned-stop-refuses-listing](planned-stop-refuses-listing.md) | This bug is open: a listing of channels can be refused after a planned stop of another node. |
| [pop-after-hang-up](pop-after-hang-up.md) | A blocking pop with over 64 KiB of input behind it never noticed that its client had gone, and took an element that then reached nobody. |
| [pop-fills-spool](pop-fills-spool.md) | A client that reads its replies, but sends more behind a waiting pop than the node can keep on its disk, has commands refused. This bug is open. |
| [pop-skips-first-key](pop-skips-first-key.md) | A pop that was second in line for its first key took from its second key, although the first had enough for both waiters. |
| [prompt-failure-keeps-extra-time](prompt-failure-keeps-extra-time.md) | The commands behind a prompt failure kept the time that earlier successes had won, so one was answered after 3 seconds, and a failure now takes that time back. |
| [prompt-refusal-counts-as-slow](prompt-refusal-counts-as-slow.md) | Two commands for a lost shard ended a slow load, although one did not. |
| [proxied-pipeline-paid-twice](proxied-pipeline-paid-twice.md) | After a standstill, a proxy that ended TLS made one pipeline pass for many callers. |
| [proxied-wide-commands-paid-twice](proxied-wide-commands-paid-twice.md) | A pipeline whose every command was one TLS record passed for many callers after a standstill. |
| [publish-to-silent-zone-memory](publish-to-silent-zone-memory.md) | Every round went to every silent node too, and each link kept 8 MiB of copies. |
| [published-out-of-order](published-out-of-order.md) | The messages of one connection's scripts came in the order in which their shards answered. |
| [publisher-never-heard](publisher-never-heard.md) | This bug is open: a node publishes while it cannot reach another that is not expecting it, and then dies, so the other's subscribers are not closed. |
| [commit-after-subscribers-return](commit-after-subscribers-return.md) | A block that publishes got `UNKNOWN`, its subscribers were closed and returned, and it then committed with no message and no second close. |
| [quit-after-pause](quit-after-pause.md) | A node that had stood still kept the last byte of its replies, and the connection, for good if the client had sent `QUIT` and closed its sending side. |
| [read-before-moved](read-before-moved.md) | A `TXN` was answered `MOVED` although a read and then a write had run before it, so a client that resends whole pipelines got a read that saw the later write. |
| [redirect-after-unordered](redirect-after-unordered.md) | A read that was sent while its connection was `UNORDERED` did not stop a later `MOVED`, although the writes after `CLIENT UNORDERED OFF` are ordered behind it. |
| [redirected-for-good](redirected-for-good.md) | A client that sent commands faster than it read their replies was refused for ever after a `MOVED`, and its connection now ends two seconds after that reply is sent. |
| [redis-rs-pays-twice](redis-rs-pays-twice.md) | A node that was cut off ended a connection of redis-rs in mid-pipeline, and its cluster client sent the whole pipeline again. |
| [refused-read-before-moved](refused-read-before-moved.md) | A read that its session had refused for overload did not count as a read before a write, so a `MOVED` could follow the two. |
| [refused-write-before-moved](refused-write-before-moved.md) | A plain write that was refused before it was compiled, or any command that was dropped for want of memory, did not keep a `MOVED` from following. |
| [resent-after-hang-up](resent-after-hang-up.md) | A node that hung up on a long pipeline after a standstill made its client send the whole of it again, with the writes that had committed. |
| [resent-large-pipeline](resent-large-pipeline.md) | A pipeline that filled its queue with fewer than 1,024 commands went shard by shard to its end, so its client timed out and its writes were repeated. |
| [resent-pipeline](resent-pipeline.md) | Once batches were kept within a shard, a long pipeline of plain writes outlasted its client's timeout, so with no fault go-redis made each write up to four times. |
| [resent-short-lines](resent-short-lines.md) | A client that wrote its pipeline in batches of under 4 KiB was hung up on after a pause, and repeated its writes. |
| [resent-single-lines](resent-single-lines.md) | After a pause, a node hung up on a client that wrote one pipeline a few commands at a time, and that client made its writes twice. |
| [resent-whole-lines](resent-whole-lines.md) | A client that wrote its pipeline fifty commands at a time passed for a shared connection, was hung up on, and repeated its writes. |
| [restores-close-connections](restores-close-connections.md) | Commands that compiled to megabytes joined their pipelines unchecked, until the node closed connections to free memory. |
| [returned-node-stays-unused](returned-node-stays-unused.md) | This bug is open: with their default settings, redis-py, ioredis, Jedis and Lettuce may never again use a node that was down when they fetched their map. |
| [scripts-share-draws](scripts-share-draws.md) | Under `CLIENT UNORDERED ON`, scripts across shards shared a seed, and a place in the queue of a hot key. |
| [slow-failure-is-never-forgotten](slow-failure-is-never-forgotten.md) | Each later failure counted as slow, even after hundreds of successes. |
| [slow-refusal-ends-slow-load](slow-refusal-ends-slow-load.md) | After one command had waited for a lost shard, a load for a healthy shard was refused. |
| [slow-tail-runs-alone](slow-tail-runs-alone.md) | This bug is open: the hold on a Lettuce connection's first write ends after a second, even while a command is arriving. |
| [split-tears-batched-block](split-tears-batched-block.md) | Blocks that waited out the pause of a split were half applied, so each payee was paid and no payer was charged. |
| [split-tears-block](split-tears-block.md) | A split that parted the keys of a batched command left both halves loose, so one shard could drop its half while the other applied its own, and a sword was duplicated. |
| [stale-after-handshake](stale-after-handshake.md) | A healthy node refused the first writes of a client that had taken two seconds over its TLS handshake, and said that it had stood still. |
| [stale-among-many](stale-among-many.md) | After a pause, callers with more replies than the node could withhold had their writes refused without end. |
| [stale-for-callers](stale-for-callers.md) | After a node had stood still, a connection that was shared by a few callers with long pipelines had every write refused for as long as it was busy. |
| [stale-for-good](stale-for-good.md) | After a pause, a connection that streamed writes without IDs had them refused without end. |
| [stale-for-hours](stale-for-hours.md) | After one pause, a connection with twenty writes of 5 KB a second was neither served nor closed. |
| [stale-for-minutes](stale-for-minutes.md) | After a pause, a busy connection that was never quiet had its writes without IDs refused without end. |
| [stale-for-ticks](stale-for-ticks.md) | After a pause, a connection that sent 32 commands or more at once, over four times a second, was refused until it had taken 64 MiB of replies. |
| [stale-until-quiet](stale-until-quiet.md) | This bug is open: after a standstill, a connection that never falls quiet is refused until its client acts, if a hang-up could make it repeat a write. |
| [stalled-disk-hangs-pipeline](stalled-disk-hangs-pipeline.md) | Input that waited on the disk was not read back, or refused, while that disk hung on writes. |
| [stalled-disk-hides-subscribers](stalled-disk-hides-subscribers.md) | A node that could not save a shard map sent no message to the nodes that had joined since. |
| [stop-drops-replies](stop-drops-replies.md) | A node closed sockets that still had input, so its kernel reset them and dropped the replies that it had yet to send. |
| [stray-discard-stops-writes](stray-discard-stops-writes.md) | The fix for reordered tails took a `DISCARD` after plain reads for the end of a tail, and it no longer does. |
| [stray-txid-poisons-pool](stray-txid-poisons-pool.md) | The refusal of a block's tail began at any client's misplaced `TXID`, and lasted after the connection had gone back to its pool. |
| [stream-after-pause](stream-after-pause.md) | After a standstill a session ran further commands while it was streaming a long line of history, which ended the node, and a stream now always holds them back. |
| [stuck-on-cut-off-node](stuck-on-cut-off-node.md) | A stock cluster client that read and traded was never redirected, so it stayed with a node that was cut off. |
| [subscriber-before-joining](subscriber-before-joining.md) | A node confirmed subscriptions before it was a member, and it now closes those subscribers when it gets its first map. |
| [subscriber-sleeps-through](subscriber-sleeps-through.md) | A node whose clocks had stopped dated a missed message before its subscriptions, and so closed none of them. |
| [ticket-wraps-into-workers-own](ticket-wraps-into-workers-own.md) | A caller's tickets now wrap below those that a worker keeps for itself. |
| [tls-pipeline-paid-twice](tls-pipeline-paid-twice.md) | After a pause, the segments of a TLS record passed for the commands of many callers, so the node hung up and redis-py repeated its writes. |
| [unlisted-library-pays-twice](unlisted-library-pays-twice.md) | A node that was cut off trusted every library but two to resend only what was unanswered, and it now trusts only those that it knows. |
| [unheard-messages-close-others](unheard-messages-close-others.md) | They now have as much room as messages that have subscribers, and a plain one for which there is no room leaves nothing behind. |
| [unsubscribe-drops-messages](unsubscribe-drops-messages.md) | A subscriber that unsubscribed lost the messages that its worker had yet to deliver, although `PUBLISH` had counted it for each. |
| [unsubscribe-waits-for-dead-node](unsubscribe-waits-for-dead-node.md) | It now waits only for messages that have counted its connection, and for 2.5 seconds at most. |
| [vanished-clients-stay](vanished-clients-stay.md) | A client whose machine had vanished stayed for 16 minutes, since the keepalive's probes were left to the kernel. |
| [waiter-behind-lost-shard](waiter-behind-lost-shard.md) | Pops that also named a lost shard were refused one after another, so a pop behind 600 of them left a job on a healthy shard for 20 seconds. |
| [waiter-gets-wrong-type](waiter-gets-wrong-type.md) | A pop that waited for two lists got `WRONGTYPE` if the first became a string and the second got an element. |
| [waiters-overtaken](waiters-overtaken.md) | A pop of several keys, or one near its timeout, took an element for which another client of its node had waited longer. |
| [write-after-moved](write-after-moved.md) | A connection that had been answered `MOVED` had its next write refused with `OVERLOADED`, although nothing was wrong with the cluster. |
