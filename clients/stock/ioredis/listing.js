// ioredis's ways of going over all keys of a cluster. ../README.md explains what it does.
const { createInterface } = require("node:readline");
const { Cluster } = require("ioredis");

const seeds = process.argv.slice(2).map((host) => `redis://${host}`);
const cluster = new Cluster(seeds, { redisOptions: { connectionName: process.env.CLIENT_NAME } });
cluster.on("error", () => {});

/** Until it is ready, ioredis takes its seeds for the masters, or has none. */
async function askMasters(ask) {
  await cluster.ping();
  return Promise.all(cluster.nodes("master").map(ask));
}

const ways = {
  scan: async () => (await askMasters((node) => node.scanStream({ count: 20 }).toArray())).flat(2).join(" "),
  // This asks any one master.
  keys: async () => (await cluster.keys("*")).join(" "),
  dbsize: async () => (await askMasters((node) => node.dbsize())).reduce((sum, size) => sum + size, 0),
};

(async () => {
  for await (const way of createInterface({ input: process.stdin })) {
    console.log(await ways[way]().catch((error) => `error ${error.message}`));
  }
  cluster.disconnect();
})();
