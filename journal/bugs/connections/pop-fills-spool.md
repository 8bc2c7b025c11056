# Input behind a waiting pop is refused once the spool is full

A client that reads its replies, but sends more behind a waiting pop than the node can keep on its disk, has commands refused. This bug is open.

**Who found it.** An independent model's test of the fixes to connections.

**How it showed.** In `tools/defects/pop_fills_spool.py`, 250 MB of reads follow a `BLPOP` on a node with room for under 200 MB, and get `OVERLOADED`.

**The cause.** The node reads all the input behind a pop, since [a hang-up comes behind it](pop-after-hang-up.md), and refuses what it cannot keep.

**The fix.** There is none.

**The test.** The script is expected to fail.

**Wrong guesses.** Leaving the rest in the socket would serve this client. But the node could then not see a hang-up, and would pop an element for a client that had gone, which is worse than a refusal.

**The cost.** The refusals have no effect.
