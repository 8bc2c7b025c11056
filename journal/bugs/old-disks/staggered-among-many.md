# A large cluster served snapshots from different moments

The check of the disks took a count that it lacked for a write that was not lost, so more than 64 nodes served half a trade.

**Who found it.** It was a known limit of the design. An independent model's review of the open bugs found the other places.

**How it showed.** Among 66 real nodes, two wallets of 1,000 coins held 1,000 and 1,200.

**The cause, and the fix.** Six places took "cannot tell" for "nothing was lost".

| before | now |
|---|---|
| Above 64 members, a node kept only its neighbours' counts, and asked nobody else. | It keeps all, and asks all, a quarter of them in each round. |
| It kept no count of a node that its map did not yet name. | It keeps every count that it hears, until it sees the node leave. |
| The 257th node of a run silently got no slot. | There are 65,536 slots, and a link that would need more is closed. |
| A disk remembered the ends of 32 runs. | It remembers 1,024, and counts earlier runs as lost. |
| A lost run was missed if the wall clock was behind its start. | A count above the node's last is lost, and hearing of one makes a new gap. |
| A disk with no clock asked nothing about shards that it did not hold. | It refuses unless most of their nodes started with evidence. |

**The tests.** `tools/defects/staggered_among_many.py` runs real processes. The simulator had its own clock with no limit, and so missed all this. It now runs the same [code](../../../core/model/src/sync_clock/counts.rs), which has tests of its own.
`disks_that_have_no_clock_serve_no_part_of_the_one_transaction_between_them` used to fail.

**The cost** is [with the design](../../decisions/sync-clock.md#the-cost). A cluster of `fd0a86f8` whose machines are rebooted for the upgrade may need an operator's word once.
