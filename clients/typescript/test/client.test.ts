// The package against a real cluster, whose addresses are in HOSTS, and against nodes that misbehave.
// scripts/test-clients runs this file.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { test, type TestContext } from "node:test";

import { Client, type ClientOptions, RetryBudget, Transaction, UnsettledError } from "tallyport";

const HOSTS = process.env.HOSTS!.split(",");

function open(context: TestContext, hosts: string[], options: ClientOptions = {}): Client {
  const client = new Client(hosts, { patienceMs: 120_000, connectTimeoutMs: 60_000, ...options });
  context.after(() => client.close());
  return client;
}

/** A node that passes the handshake to a real one. Each chunk that holds a TXN goes to `handle`. */
async function proxy(context: TestContext, handle: (chunk: Buffer, client: Socket, node: Socket) => void) {
  const server = createServer((client) => {
    const node = connect(Number(HOSTS[0].split(":")[1]), "127.0.0.1");
    node.on("error", () => {}).pipe(client);
    client.on("error", () => {}).on("close", () => node.destroy());
    client.on("data", (chunk) => (chunk.includes("TXN") ? handle(chunk, client, node) : node.write(chunk)));
  });
  context.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** A node that answers each TXN with an error, and counts them. */
async function refusing(context: TestContext, error: string) {
  const node = { host: "", copies: 0 };
  node.host = await proxy(context, (chunk, client) => {
    const copies = chunk.toString().split("TXN").length - 1;
    node.copies += copies;
    client.write(`-${error}\r\n`.repeat(copies));
  });
  return node;
}

/** A node that runs a TXN, and then calls `instead` of passing its reply on. */
function losingReplies(context: TestContext, instead: (client: Socket) => void) {
  return proxy(context, (chunk, client, node) => {
    node.unpipe(client).once("data", () => instead(client)).resume().write(chunk);
  });
}

const increment = (key: string) => Transaction.near(key).add(key, 1).get(key);
const FIRST = { committed: true, values: ["1"] };

test("an ID lives beside its key and fits the limit", () => {
  assert.match(Transaction.near("wallet:{ann}").id, /^\{ann\}[0-9a-f]{8}-[0-9a-f]{4}-7/);
  assert.match(Transaction.near("stock").id, /^\{stock\}/);
  assert.equal(Transaction.near("k".repeat(90)).id.length, 128);
  assert.equal(Transaction.near("é".repeat(46)).id.length, 36);
});

test("what would go wrong silently is refused", async (context) => {
  for (const amount of [0.5, 2 ** 53, NaN]) assert.throws(() => increment("k").add("k", amount), TypeError);
  for (const one of ["abc", Buffer.from("abc")] as never[]) {
    assert.throws(() => increment("k").eval("return 1", one), TypeError);
    assert.throws(() => increment("k").evalSha("0", [], one), TypeError);
  }
  await assert.rejects(open(context, HOSTS).insist("async", 1, "GET", "k"), TypeError);
});

test("every clause and every kind of ending", async (context) => {
  const [client, n, h] = [open(context, HOSTS), "ts:n", "ts:h"];
  const every = Transaction.near(n).set(n, 5).add(n, 2n).hset(h, "f", Buffer.from("x")).hadd(h, "g", 2n ** 60n)
    .require(n, ">", 6).require(n, ">=", 7).require(n, "<=", 7).require(n, "<", 8)
    .require(n, "==", "7").require(n, "!=", 8).require(n, "exists")
    .hdel(h, "f").requireField(h, "f", "absent").get(n).hget(h, "g").delete(n).delete(h).get(n);
  assert.equal(await client.peek(every.id), null);
  for (const outcome of [await client.run(every), await client.peek(every.id), await client.outcome(every.id)]) {
    assert.deepEqual(outcome, { committed: true, values: ["7", `${2n ** 60n}`, null] });
  }
  await assert.rejects(client.run(every.get(n)), /IDREUSED/);

  const refused = await client.run(Transaction.near(n).get(n).require(n, ">", 0));
  assert.deepEqual(refused, { committed: false, reason: "guard", clause: 2 });
  const late = increment(n);
  assert.deepEqual(await client.outcome(late.id), { committed: false, reason: "fenced", clause: 0 });
  assert.equal((await client.run(late)).committed, false);
});

test("a hash is listed whole, whatever its fields are called", async (context) => {
  const [client, h] = [open(context, HOSTS), "ts:inventory"];
  await client.run(Transaction.near(h).hset(h, "__proto__", "+1").hset(h, "sword", "+3"));
  const listing = await client.insist<Record<string, string>>("HGETALL", h);
  assert.deepEqual(Object.entries(listing), [["__proto__", "+1"], ["sword", "+3"]]);
});

test("bytes that are not text can be read and given back", async (context) => {
  const [client, h] = [open(context, HOSTS), "ts:packed"];
  const names = [Buffer.from([1, 200]), Buffer.from([1, 201]), "\x01\ufffd", "\u{1f4b0}"];
  await client.run(names.reduce((gift, name) => gift.hset(h, name, name), Transaction.near(h)));
  const listing = Object.entries(await client.insist<object>("HGETALL", h));
  assert.deepEqual(new Set(listing.map(([, value]) => value)), new Set(names));
  for (const [name, value] of listing) assert.deepEqual(await client.insist("HGET", h, name), value);
});

test("an integer reply is exact, however large", async (context) => {
  const client = open(context, HOSTS);
  for (const amount of [0, -7, Number.MAX_SAFE_INTEGER, 2n ** 60n + 1n, -(2n ** 63n)]) {
    await client.run(Transaction.near("ts:large").set("ts:large", amount));
    assert.equal(await client.insist("INCRBY", "ts:large", 0), amount);
    assert.equal(await client.insist("GET", "ts:large"), `${amount}`);
  }
  assert.equal(await client.insist("PING"), "PONG");
  assert.match(await client.insist<string>("INFO"), /^# Server/);
});

test("a reply that is lost, or never comes, is fetched from the next node", async (context) => {
  const failures = { cut: (client: Socket) => client.destroy(), silent: () => {} };
  for (const [name, instead] of Object.entries(failures)) {
    const client = open(context, [await losingReplies(context, instead), HOSTS[1]]);
    assert.deepEqual(await client.run(increment(`ts:${name}`)), FIRST);
    assert.equal(client.host, HOSTS[1]);
  }
});

test("being locked out after a lost reply is not taken for a refusal", async (context) => {
  const revoked = await refusing(context, "NOAUTH Authentication required.");
  const client = open(context, [await losingReplies(context, (it) => it.destroy()), revoked.host]);
  await assert.rejects(client.run(increment("ts:revoked")), UnsettledError);
  await assert.rejects(client.run(increment("ts:revoked")), { message: /^NOAUTH/ });
});

test("a node that serves nobody is left for one that does", async (context) => {
  const isolated = await refusing(context, "UNAVAILABLE no majority");
  const client = open(context, [isolated.host, HOSTS[1]]);
  assert.deepEqual(await client.run(increment("ts:isolated")), FIRST);
  assert.equal(client.host, HOSTS[1]);
});

test("callers resend no more than the budget allows", async (context) => {
  const [began, overloaded] = [performance.now(), await refusing(context, "OVERLOADED try later")];
  const client = open(context, [overloaded.host], { patienceMs: 2000 });
  await Promise.all(Array.from({ length: 200 }, () => assert.rejects(client.run(increment("k")), UnsettledError)));
  assert(overloaded.copies >= 200 && overloaded.copies <= 300 + (performance.now() - began) / 100);
});

test("a caller leaves a broken node although the budget is spent", async (context) => {
  const retryBudget = Object.assign(new RetryBudget(), { withdraw: () => false });
  const [broken, working] = [await proxy(context, (_, it) => it.destroy()), await refusing(context, "ERR final")];
  const client = open(context, [broken, working.host], { retryBudget, patienceMs: 30_000 });
  await assert.rejects(client.run(increment("k")), { message: "ERR final" });
});

test("a wait for the feed is short, and does not share the connection of trades", async (context) => {
  const sent = new Map<Socket, string>();
  const host = await proxy(context, (chunk, socket) => {
    sent.set(socket, chunk.toString());
    socket.write("-ERR final\r\n");
  });
  const client = open(context, [host]);
  await assert.rejects(client.insist("CHANGES", "NOW", "MATCH", "TXN", "BLOCK", 0));
  await assert.rejects(client.run(increment("k")));
  assert.equal(sent.size, 2);
  assert([...sent.values()][0].endsWith("\r\n2000\r\n"));
});

test("waits for the feed share no connection while they last, and reuse them afterwards", async (context) => {
  const sockets = new Set<Socket>();
  const host = await proxy(context, (chunk, socket) => {
    sockets.add(socket);
    socket.write("-ERR final\r\n".repeat(chunk.toString().split("CHANGES").length - 1));
  });
  const client = open(context, [host]);
  const wait = () => assert.rejects(client.insist("CHANGES", "NOW", "MATCH", "TXN", "BLOCK", 0));
  for (let round = 0; round < 2; round++) await Promise.all([wait(), wait(), wait()]);
  assert.equal(sockets.size, 3);
});

test("closing waits for the calls that are under way, and takes no more", async (context) => {
  const client = open(context, HOSTS);
  const [outcome] = await Promise.all([client.run(increment("ts:closing")), client.close()]);
  assert.deepEqual(outcome, FIRST);
  await assert.rejects(client.peek("any"), /closed/);
});

test("sets, sorted sets, lists, lifetimes, scripts and notes have their clauses", async (context) => {
  const client = open(context, HOSTS);
  const script = "return redis.call('LPOP', KEYS[1]) .. ARGV[1] .. redis.call('PEXPIRETIME', KEYS[2])";
  const sha = (await client.insist("SCRIPT", "LOAD", script)) as string;
  const every = Transaction.near("ts:s")
    .sadd("ts:s", "a").sadd("ts:s", "b").srem("ts:s", "b")
    .requireMember("ts:s", "a", "exists").requireMember("ts:s", "b", "absent")
    .zadd("ts:z", 1.5, "a").zincrby("ts:z", 2n, "a").zadd("ts:z", -Infinity, "b").zrem("ts:z", "b")
    .requireScore("ts:z", "a", ">", 3.25).requireScore("ts:z", "b", "absent").zscore("ts:z", "a")
    .rpush("ts:l", "x").rpush("ts:l", "y")
    .expire("ts:z", 99).pexpire("ts:z", 99_000).persist("ts:z").eval(script, ["ts:l", "ts:z"], [1])
    .expireAt("ts:s", 9e9).pexpireAt("ts:s", 9e12 + 1).evalSha(sha, ["ts:l", "ts:s"], [2])
    .note("why");
  assert.deepEqual(await client.run(every), { committed: true, values: ["3.5", "x1-1", "y29000000000001"] });
});
