// ioredis in cluster mode, with its default settings. ../README.md explains what it does.
const { setTimeout: sleep } = require("node:timers/promises");
const { Cluster, Command, ReplyError } = require("ioredis");

const [name, callers, host] = process.argv.slice(2);
// No node says that a map is stale, so only a client that refreshes it follows the leaders.
const refresh = process.env.REFRESH_SECONDS;
const cluster = new Cluster([`redis://${host}`], refresh ? { slotsRefreshInterval: 1000 * refresh } : {});
let isDone = false;
process.stdin.on("end", () => (isDone = true)).resume();

// ioredis never asks the server where a command's keys are, so `call` sends TXN to any node.
function txn(id, ...clauses) {
  if (name === "ioredis-call") return cluster.call("TXN", id, ...clauses);
  const command = new Command("TXN", [id, ...clauses], { replyEncoding: "utf8" });
  command.getKeys = () => [id];
  return cluster.sendCommand(command);
}

/** Sends a command until its answer is final. */
async function insist(send) {
  for (; ; await sleep(50)) {
    try {
      return await send();
    } catch (error) {
      if (error instanceof ReplyError && !/^(UNAVAILABLE|OVERLOADED|UNKNOWN) /.test(error.message)) throw error;
    }
  }
}

async function trade(_, caller) {
  const payer = `${name}:${caller}:payer:{p${caller}}`;
  const payee = `${name}:${caller}:payee:{p${caller + 1}}`;
  for (let count = 1; !isDone; count++) {
    const [ending] = await insist(() => txn(`{p${caller}}${name}:${count}`, "ADD", payer, -1, "ADD", payee, 1));
    const isSeen = (await insist(() => cluster.get(payee))) === `${count}`;
    await cluster.append(`${payer}:log`, `${count},`).catch(() => {});
    console.log(`${caller} ${isSeen ? ending : "misread"} -`);
    await sleep(10);
  }
}

Promise.all(Array.from({ length: Number(callers) }, trade)).then(() => cluster.disconnect());
