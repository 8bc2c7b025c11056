# A command of one release tore transactions on the nodes of another

Each order now names its backup format, and a node refuses any other.

**Who found it.** An independent model's test of a studio's work by the manual.

**How it showed.** In `tools/defects/old_command_backs_up_torn_sales.py`, the command of `b6749427` backed up an upgraded cluster. The restore exited with 0, and had 5,978 sales and 5,922 events. The new `restore` did the same to old nodes.

**The cause.** Orders carry stored rows, and named no format. A release that does not know a list's tail keeps those rows and never reads them.

**The fix.** An order begins `ARCHIVE FORMAT 5`. A node refuses one that names another format or none, and an earlier node cannot decode one that names any. Jobs follow a command's first order, so they need no check of their own.

**The cost.** The command of `46479ff47` is refused too, so the command must be upgraded with the nodes. Five scripts and five tests that spell out orders gained the two words.

**The tests.** `a_node_refuses_the_orders_of_a_command_that_names_no_format_or_another`, and `tools/defects/upgrade_there_and_back.py`, which crosses the commands and nodes of three releases.
