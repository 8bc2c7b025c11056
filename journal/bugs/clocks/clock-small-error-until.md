# A clock that is a little wrong moves a restore's moment

A clock that is wrong by less than a reading can show misdates commits by that much, so a restore's time is defined as the feed's, and a cursor may be given in its place.

**How it shows.** In the simulator a leader's clock is 40 ms fast, and its commits are dated 39 ms after their acknowledgement. A restore to a time in between leaves them out. It is still a consistent state, and has exactly the commits before the first that the feed dates later.
The error is at most [150 ms](clock-cut-until.md), or about a round trip more if every link of the leader is slow. The expected failure is `expected_failure_a_restore_believes_no_date_from_a_clock_that_is_a_little_fast`.

**The attempt, which was undone.** With a margin of zero in place of 150 ms, the date was still 39 ms late, since no reading contradicts such a clock. And three scenarios failed, because no date was believed any more beside a leader whose clock was plainly wrong.

**Why the restore cannot mend it.** Two runs leave the same backup. In one all clocks are right, and a commit dated 20 ms after `TIME` was sent after `TIME`. In the other the leader's clock is 40 ms fast, and that commit was acknowledged before `TIME`.

- Going on for 150 ms past `TIME` gives the wrong answer in the first run, with no fault at all. It would restore the very transaction that an operator has looked up in the feed and wants to leave out.
- Refusing a time that has a commit within 150 ms refuses every time of a busy cluster.

**Why the leader cannot always do so.** A reading is only as exact as its round trip, since a fast clock looks just like a slow answer, and it loses a tenth of its age. Reading two other clocks afresh during every commit would give a date between its send and its acknowledgement. But each commit would wait for the slower of them, and with one node down nothing would settle which of two clocks is right. That was not tried.

**What avoids it.** Keep the clocks in step. To have a given transaction or leave it out, take `TIME` from its line in `tallyport changes`, and not from another clock.

## The resolution

The promise was wrong, and not the restore: no node can know the time by the operator's clock. `--until` takes the feed's `time` or a cursor, and names the last transaction kept and the first left out, so the operator sees where it ended.
The expected failure became `a_restore_to_a_time_in_the_feed_is_exact_beside_a_clock_that_is_a_little_fast`.

**A wrong guess.** That test first demanded every commit whose time is not later. But even one leader dates two commits a millisecond out of order, as its readings of the clocks change, and a restore must be a prefix. So a time ends before the first later commit, and only a cursor names one transaction.

**The cursors.** A cursor includes a fingerprint of every shard's leaders, without which the feed will not go on from it. So the manifest keeps those fingerprints, about 20 bytes for each election, and the cursors that a restore prints are the feed's own.
