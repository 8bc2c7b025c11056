# Unread replies passed the bound beside full caches

Thousands of copies of a transaction were each given its large reply in one turn, and now those for which there is no memory are refused.

**Who found it.** An independent model's test of clients.

**How it showed.** In `tools/defects/copies_beside_full_caches.py`, a node of 256 MiB has full caches. Four connections each send 16,000 copies of a `TXN` that reads 60 KB, and are a second late to read. The node reached 277 to 300 MiB.

**The cause.** Copies that join a running call hold no steps, so thousands may wait, and all are answered in one turn. Their replies could reach twice the clients' share before anybody was closed, and those on their way to the disk counted beside that. The caches cannot give up so much so fast.

**The fix.** A joined copy has no effect of its own, so it can be refused as late as a read can. The coordinator says which answers are to such copies. [One of over 1 KiB becomes `OVERLOADED`](../../../core/connections/src/clients/memory.rs) while the clients hold more than their share, counting what is on its way to the disk.
The request that ran the transaction always gets its reply, and so does the first that waited for it. In single runs on a busy machine, the script then peaked at 221 MiB, and `replies_to_copies` at 118 MiB.

**Ways that were weighed.** A fixed limit in the coordinator would refuse copies while memory is ample, and many calls would each get the whole limit. Answering `UNKNOWN` to any write with an ID would put doubt on fresh commits. Closing connections sooner would repeat pipelines.

**The cost.** While a node's clients are over their budget, such a copy must be sent again. The same resend then gets the stored outcome.

**The tests** are the script, and `joined_copies_are_refused_once_their_answers_fill_the_memory_but_the_first_is_not`.
