"""A TypeScript game lists a guild whose members have binary IDs, and pays each with `Transaction.near` on the member's
wallet. It then asks `outcome` for each transaction's ID, as docs/clients.md says to after a crash or `Unsettled`,
and pays again under a new ID if that says `fenced`. Each member must be paid once. The control's IDs are text.

P4: a transaction has one final outcome, which its ID returns. docs/clients.md: "If that says `fenced`, the transaction
never ran". The package's README says of an escaped name that "The package takes such a name back as those bytes".

Cause: since 7db85ef2 `outcome` and `peek` pass the ID through `unescapeName`, but `Transaction.command()`
(clients/typescript/src/transaction.ts) does not. So the TXN commits under an ID with U+FFFD, and OUTCOME fences another."""

from game_programs import result, typescript
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
import { Client, Transaction } from "tallyport";
const client = new Client([process.argv[2]]), told = [];
for (const member of Object.keys(await client.insist("HGETALL", "guild"))) {
  const payment = () => Transaction.near(`wallet:{${member}}`).add(`wallet:{${member}}`, 10).add("mint", -10);
  const first = payment();
  const [ran, asked] = [await client.run(first), await client.outcome(first.id)];
  if (asked.reason === "fenced") await client.run(payment());
  told.push([ran.committed, asked.committed]);
}
console.log(JSON.stringify(told));
await client.close();
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        client = cluster.client()
        for n in range(4):
            client.insist("HSET", "guild", (b"p" if CONTROL else b"\xf0\x9a") + b"%d" % n, "member")
        told = result(typescript(cluster.root, PROGRAM), cluster.address(0))
        wrong, paid = told.count([True, False]), -int(client.insist("GET", "mint"))
        require(not wrong and paid == 40, f"`outcome` called {wrong} of 4 commits fenced, so {paid} coins were paid for 40")


judge(check)
