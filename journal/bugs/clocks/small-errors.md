# A clock that is only a little wrong is believed

This bug is open: an error that is within the allowance for reading another clock misdates commits, and shortens or lengthens lifetimes.

**Who found it.** An independent model's review of the code and of this journal.

**How it shows.** Each case repeats in the simulator, and is an expected failure in [small_errors.rs](../../../tools/simulator/src/scenarios/wrong_clocks/small_errors.rs). None was tried on real processes.

| fault | effect |
|---|---|
| A leader's clock is 40 ms fast. | Commits are dated after their replies, so a restore to a time in between leaves them out. |
| A node is suspended for 200 ms with its clocks stopped. | A key that it then gives a second to live is gone after 850 ms. |
| A leader is suspended so for 90 ms. | It serves a key whose time passed meanwhile. |

**The cause.** Another clock must be 100 ms ahead to raise a doubt, and 250 ms ahead to refuse a lifetime. A date may be 150 ms ahead of what other clocks have shown.

**Why it is open.** With one node of three down, take two runs. In one, the leader's clock is right and the other is 90 ms fast. In the other, the leader's is 90 ms slow and the other is right. Both nodes see the same in both.
A key whose time lies between the clocks is alive in the first and gone in the second, so only a refusal is right in both. No date is right in both, and a commit must go on there.
So exact dates are impossible, and [a margin of zero was tried](clock-small-error-until.md) for them.

The same holds for a suspension. In one run the leader sleeps for 90 ms with its clocks stopped, and in the other both clocks of the only other node leap by 90 ms. Every message is the same in both, and the shard has its majority, so it must serve.

**An attempt that was undone.** While all three nodes run, the third clock could tell those runs apart. `9d18f2b6` cut the margins for a doubt and for a new lifetime to 20 ms. Both expected failures about suspensions then passed, and no other scenario of wrong clocks failed.
But a clock that is merely a little fast then looks like a suspension. These are one client's requests on three real nodes, with another node's clock 50 ms fast.

| | margins of 100 and 250 ms | margins of 20 ms |
|---|---|---|
| `GET`s of a key with a lifetime, in two seconds | 8,705 | 653 |
| `SET EX`, in four seconds | 2,159 | 681 |
| the same with the third node down | 2,901 | 393, and two that waited two seconds for `UNAVAILABLE` |

Any margin leaves the suspensions that are shorter, and a narrower one refuses a shard that has its majority at a skew that ordinary machines have. So the margins stay.
