# Four designs that were kept out of the tree for a while

**Conclusion.** All four have since been finished and merged: see [splits](splits.md), [leader-lines](leader-lines.md), [congestion-window](congestion-window.md) and [lists](lists.md). This is what kept each out at the commit that is named.

| commit | design | what kept it out |
|---|---|---|
| `621e7d0b` | Online splits, with a model of 21,168 states. | Two scenarios of the automatic policy fail, the process test under trades has never passed, and the pause is unmeasured. Its new excuses in the simulator are too wide: they should count only splits that were cut before the answer. |
| `187d5eba` | A congestion window for each worker, a packet rate that adapts, and cached `CLUSTER` replies. | Single seconds of a long backlog keep only 23 to 49% of capacity. The process tests and overload seeds have not been run. |
| `778a8a22` | Lists and blocking pops. | Blocked clients poll and are served in no order, and the simulator does not run them. |
