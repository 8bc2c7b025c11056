// The TypeScript twin of clients/tests/traders.py, which describes what it does.

import { Client, Transaction } from "tallyport";

const routed = process.argv.includes("--routed");
const [count, ...hosts] = process.argv.slice(2).filter((word) => word !== "--routed");
const client = new Client(hosts, { patienceMs: 120_000, routed });
let isDone = false;
process.stdin.on("end", () => (isDone = true)).resume();

async function trade(_: unknown, caller: number): Promise<void> {
  const payer = `typescript:${caller}:payer:{p${caller}}`;
  const payee = `typescript:${caller}:payee:{p${caller + 1}}`;
  while (!isDone) {
    const outcome = await client.run(Transaction.near(payer).add(payer, -1).add(payee, 1));
    console.log(`${caller} ${outcome.committed ? "committed" : "aborted"} ${client.host}`);
    await new Promise((resolve) => setTimeout(resolve, 10));
  }
}

await Promise.all(Array.from({ length: Number(count) }, trade));
await client.close();
