# Suspended containers confirmed each other's stale time

After their machine had been suspended with its clocks stopped, containers acknowledged lifetimes that had already run out.

**Who found it.** An independent model's test of [the fix for nameless clocks](nameless-clock-votes.md). The last release has the bug too.

**How it showed.** `SET` with `EX 6` got `OK` just after a suspension of eight seconds, and the key was gone within a second.

**The cause.** A coordinator took any node's answer as the word of another machine, and relied on its neighbours to stay silent. A neighbour knows the asker's kernel only if it has itself asked that node for the time.

**The fix.** Every answer names its kernel, and in a cluster of several the coordinator takes only one that names another than its own.

**The test.** `tools/defects/suspended_containers_confirm.py`. The simulator has no case for this.

**Wrong guesses.** None.

**The cost.** Each answer to a coordinator has nine more bytes. The fix needs a finalized upgrade, as does [all that rests on kernels](one-zone-outvotes.md).
