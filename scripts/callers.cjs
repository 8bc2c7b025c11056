// Compares 64 callers on one stock node-redis connection with 64 callers on a connection each.
//
//     npm install --prefix target/node redis
//     NODE_PATH=target/node/node_modules node scripts/callers.cjs PORT [SECONDS]

const { randomUUID } = require("node:crypto");
const { createClient } = require("redis");

const [port, seconds = 4] = process.argv.slice(2).map(Number);
const CALLERS = 64;

const player = () => `{${Math.floor(Math.random() * 100_000)}}`;

async function trade(client, from, to, ...more) {
  const clauses = ["IF", `wallet:${from}`, "GE", "-1000000", "ADD", `wallet:${from}`, "-2", "ADD", `wallet:${to}`, "1"];
  const reply = await client.sendCommand(["TXN", from + randomUUID(), ...clauses, ...more]);
  if (reply[0] !== "committed") throw new Error(`a trade ended as ${reply}`);
}

const numbered = (client, a, b) => trade(client, a, b, "ADD", "sold", "1", "GET", "sold");
const patterns = {
  "TXN": { act: trade },
  "TXN with a fee": { act: (client, a, b) => trade(client, a, b, "ADD", "fees", "1") },
  "MGET, then TXN": {
    act: async (client, a, b) => {
      await client.mGet([`wallet:${a}`, `wallet:${b}`]);
      await trade(client, a, b);
    },
  },
  "SET EX, then TXN": {
    act: async (client, a, b) => {
      await client.sendCommand(["SET", `seen:${a}`, "1", "EX", "600"]);
      await trade(client, a, b);
    },
  },
  "numbered": { act: numbered },
  "numbered, unordered": { act: numbered, isUnordered: true },
};

async function rate({ act, isUnordered }, connections) {
  const connect = () => createClient({ url: `redis://127.0.0.1:${port}` }).connect();
  const clients = await Promise.all(Array.from({ length: connections }, connect));
  try {
    if (isUnordered) await clients[0].sendCommand(["CLIENT", "UNORDERED", "ON"]);
    const began = performance.now();
    let done = 0;
    const caller = async (_, number) => {
      for (; performance.now() - began < seconds * 1000; done++) {
        await act(clients[number % connections], player(), player());
      }
    };
    await Promise.all(Array.from({ length: CALLERS }, caller));
    return Math.round((done * 1000) / (performance.now() - began));
  } finally {
    clients.forEach((client) => client.destroy());
  }
}

(async () => {
  for (const [name, pattern] of Object.entries(patterns)) {
    const [shared, apart] = [await rate(pattern, 1), await rate(pattern, CALLERS)];
    console.log(`${name.padEnd(20)} ${shared} on one, ${apart} on ${CALLERS}: ${(shared / apart).toFixed(2)}`);
  }
})();
