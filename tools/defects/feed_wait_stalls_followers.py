"""One TypeScript client has five followers of the change feed, each with its own MATCH and `BLOCK 10000`. Four wait for
keys that nobody writes. The fifth follows a wallet that changes ten times a second, and must hear of it within 3 seconds
each time. In the control each follower has a client of its own.

The packages must not stall other callers. It is what remains of feed_wait_stalls_trades.

Cause: all waits for the feed share one connection for each node (`#feedConnections` in clients/typescript/src/client.ts),
on which the node runs them in turn. So each idle follower delays every page of every other by 2 seconds."""

from game_programs import result, typescript
from recipes import enable_history
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
import { Client, Transaction } from "tallyport";
const shared = new Client([process.argv[2]]), waits = [];
async function follow(pattern, note) {
  const client = process.argv[3] === "own" ? new Client([process.argv[2]]) : shared;
  for (;;) {
    const start = Date.now();
    await client.insist("CHANGES", "NOW", "MATCH", pattern, "BLOCK", 10000);
    note?.(Date.now() - start);
  }
}
for (let n = 0; n < 4; n++) follow(`quiet${n}:*`);
follow("wallet", (wait) => waits.push(wait));
setInterval(() => shared.run(Transaction.near("wallet").add("wallet", 1)), 100);
setTimeout(() => { console.log(JSON.stringify(waits)); process.exit(0); }, 20000);
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        program = typescript(cluster.root, PROGRAM)
        cluster.settle()
        enable_history(cluster)
        waits = result(program, cluster.address(0), "own" if CONTROL else "shared")
        require(waits and sum(it > 3000 for it in waits) < 2, f"the busy follower got {len(waits)} pages in 20 s, after {waits[:4]} ms")


judge(check)
