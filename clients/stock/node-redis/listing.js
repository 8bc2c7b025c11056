// node-redis's ways of going over all keys of a cluster. ../README.md explains what it does.
const { createInterface } = require("node:readline");
const { createCluster } = require("@redis/client");

const rootNodes = process.argv.slice(2).map((host) => ({ url: `redis://${host}` }));
const cluster = createCluster({ rootNodes, defaults: { name: process.env.CLIENT_NAME } });
cluster.on("error", () => {});

async function run(way) {
  const found = [];
  for (const master of cluster.masters) {
    const node = await cluster.nodeClient(master);
    if (way === "scan") for await (const page of node.scanIterator({ COUNT: 20 })) found.push(page);
    else found.push(await (way === "keys" ? node.keys("*") : node.dbSize()));
  }
  return way === "dbsize" ? found.reduce((sum, size) => sum + size, 0) : found.flat().join(" ");
}

cluster.connect().then(async () => {
  for await (const way of createInterface({ input: process.stdin })) {
    console.log(await run(way).catch((error) => `error ${error.message}`));
  }
  cluster.destroy();
});
