# When a command's time begins

**Conclusion.** A command's two seconds run from when the node read it. In a pipeline of more than 128, a command that has used them behind successes still has 1.1 seconds at the head. A failure ends that. A bulk load counts as unread while it is being served, as before.

**The problem.** The interface makes two promises. A command is answered within 3 seconds of being read, or as soon as the replies before it are taken. And it is answered within 3 seconds of reaching the head. The old rule gave a whole new deadline after each run of 128 successes. That was [too little for a slow pipeline](../bugs/connections/deep-pipelines.md), and [too much for a fast one](../bugs/connections/late-deep-in-pipeline.md).

| option | what became of it |
|---|---|
| Start every deadline at the head | Argued. A hundred commands for a lost shard would take 200 seconds, which breaks the first promise. And go-redis sends a pipeline again after 3 seconds, with its writes. |
| Never give more time | Argued. It keeps both promises to the letter, and refuses every pipeline that takes more than 2 seconds on an idle cluster. |
| Leave deep commands in the socket | [Tried twice before](../bugs/connections/deep-pipelines.md), and failed. A node cannot see a write without an ID that it has not read. |
| A short time at the head, behind successes only | **Chosen.** Replies keep coming at most that far apart, and there is at most one such wait that ends in a failure. |

A pipeline that may have a write without an ID gets that time only after 256 successes in a row, which is the pace that it needed before. So no pipeline that a resend would harm takes longer than it did.

**Wrong guess.** Half a second at the head looked ample. But with 32 connections on two keys, those of one node commit only 5 times a second and wait over half a second now and then, where the others commit 25 times.

**The cost.** A late command follows the one before it by up to 1.1 seconds, or 1.7 if a fault leaves its outcome unknown, and not at once. The simulator still demands 3 seconds from the read, which [one seed](../bugs/simulator/campaign-on-dea6a004.md) has exceeded.

## What is left

A command that reaches the head 2.5 seconds after it was read is in one of two runs, which its node cannot tell apart for another half a second. In one it commits after 0.6 seconds, as it must if a long pipeline is to be served on busy keys. In the other its shard is lost. So either the first is refused, or the second's refusal comes after 3 seconds.
Release 0.2.0 documents the first, so the late refusal stays. `so_is_one_that_reaches_the_head_with_less_than_a_second_left` is its expected failure.

A pipeline that has a write without an ID gets the other choice, because a client that gives up on it would repeat that write. So an idle cluster refuses the end of such a pipeline if it needs more than 2 seconds, at fewer than 128 commits a second. The interface requires that, and a test holds the node to it.
