# Commands believed a node that was cut off

Commands took a cut-off node's view for the cluster's, and they now ask the other members before they believe that a majority is lost.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/commands_stay_on_cut_off_node.py`, the first node in `--host` was cut off while every shard served. No backup began, and `maintenance` and `decommission` pointed to `recover`.

**The cause.** A client leaves a node only after an error, and a cut-off node answers `STATUS` and `OVERVIEW` without one.

**The fix.** If its node reaches no majority of the nodes, or of some group, `Admin::among` asks the known members that this node cannot reach. It goes on through the one that reaches most. Every command that takes several hosts uses it for those two questions.

**The test.** The script.

**Wrong guesses.** Choosing a node once, at the start, would miss a cut that comes while the command runs.

**The cost.** When a majority really is lost, each status also waits for the nodes that are down, which are asked side by side. Commands that take one `--host` still give that node's view.
