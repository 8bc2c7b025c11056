# Publishing beside a silent zone filled a node's memory

Every round went to every silent node too, and each link kept 8 MiB of copies.

**Who found it.** An independent model's test of a large fleet.

**How it showed.** In `tools/defects/publish_to_silent_zone_memory.py`, one publisher took a node of 256 MiB to 417 MiB while 45 of 135 nodes were paused.

**The cause.** Nothing limited what a worker sent to a node that was not answering.

**The fix.** A silent node is sent 64 KiB of rounds, and after that only probes, which go ahead of waiting messages when they are due. A round is not sent again to a node that has left 512 KiB unanswered.

**The test.** `a_silent_node_is_sent_little_but_probes_however_much_is_published`.

**Wrong guesses.** Sending a silent node each round without its messages would let it confirm a round that it had missed. Sending it nothing but probes would lose the first messages after each restart.

**The cost.** A node that returns under heavy publishing misses up to a quarter of a second more, and closes the subscribers that it had then. One large message is still copied once for each node, and the links have no budget in common. No format changed.
