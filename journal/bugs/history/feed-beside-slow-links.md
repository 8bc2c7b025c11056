# Slow links kept a large transaction from consumers on fast ones

Pages that could no longer arrive in time held a node's whole budget for huge pages, and a link now gives them up.

**How it showed.** In `tools/defects/feed_beside_slow_links.py`, four consumers ask for a transaction of 7 MiB over links of 2 Mbit/s, and its leader has 256 MiB. A fifth consumer, on fast links, got `OVERLOADED` for 25 seconds of every 28.

**The cause.** [The budget for huge pages](feed-leader-memory.md) had room for four of these. A page was dropped for its age only if none of it had been sent, so each slow link kept its room until the last byte had crossed.

**The fix.** When a huge page has waited for three seconds, [its link drops all that it has](../../../core/transport/src/queue.rs), and takes no other for three more. An empty last fragment tells the receiver to discard the part that has come.

**The tests** are `slow_links_leave_room_for_the_page_of_another` and `a_message_that_its_sender_gives_up_is_dropped_and_its_link_goes_on`.

**Wrong guesses.** Closing the link would have freed the room too, but it would lose the messages of every group that shares it.

**The cost.** The peer protocol has the empty last fragment, within format 13. A link that has stalled for three seconds under a huge page refuses such pages for three more.
A consumer on fast links can still be refused while slow ones have their turn, and more of those make that likelier.
