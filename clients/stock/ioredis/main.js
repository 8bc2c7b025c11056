// ioredis, with its default settings. ../README.md explains the lines.
const { Redis, ReplyError } = require("ioredis");

const flatten = (reply) => (Array.isArray(reply) ? `[${reply.map(flatten).join(" ")}]` : `${reply ?? "nil"}`);

async function run(client, how, rest) {
  if (how === "send") return client.call(...rest.split(" "));
  if (how === "hash") return Object.entries(await client.hgetall(rest)).map((pair) => pair.join("=")).sort();
  const batch = how === "block" ? client.multi() : client.pipeline();
  rest.split("; ").forEach((command) => batch.call(...command.split(" ")));
  return (await batch.exec()).map(([error, reply]) => error ?? reply);
}

async function main(port, ...lines) {
  const client = new Redis(Number(port), "127.0.0.1");
  const complain = (error) => (error instanceof ReplyError ? `error ${error.message.split(" ")[0]}` : "lost");
  for (const line of lines) {
    const [, how, rest] = line.match(/(\S+) (.*)/);
    console.log(await run(client, how, rest).then(flatten, complain));
  }
  await client.quit();
}

main(...process.argv.slice(2));
