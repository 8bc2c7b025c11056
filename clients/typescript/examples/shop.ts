// A game's shop: a trade between players, and a limited drop with serial numbers.
//
//     tallyport dev &
//     npm ci && npm run build && node dist/examples/shop.js 127.0.0.1:6379 127.0.0.1:6380
//
// Each action is one transaction, so no crash or race can make a coin or an item vanish or double.

import { randomUUID } from "node:crypto";

import { Client, type Outcome, Transaction } from "tallyport";

const client = new Client(process.argv.length > 2 ? process.argv.slice(2) : ["127.0.0.1:6379"]);

// A player's keys share a hash tag, and so a shard. The realm keeps each run's keys apart.
const realm = `shop-${randomUUID().slice(0, 8)}`;
const wallet = (player: string) => `${realm}:wallet:{${player}}`;
const inventory = (player: string) => `${realm}:inventory:{${player}}`;
const [treasury, drop] = [`${realm}:treasury`, `${realm}:drop`];

function welcome(player: string, item: string): Promise<Outcome> {
  // The guard makes it happen once. One fixed ID would not do: if OUTCOME fenced it, the gift would be lost.
  const welcomed = `${realm}:welcomed:{${player}}`;
  const gift = Transaction.near(welcomed).require(welcomed, "absent").set(welcomed, 1);
  return client.run(gift.add(wallet(player), 100).hadd(inventory(player), item, 1));
}

function paying(buyer: string, payee: string, price: number): Transaction {
  // No guard can do this: every wallet has at least -30, and a payment of -30 is a theft.
  if (!Number.isSafeInteger(price) || price <= 0) throw new RangeError(`${price} is not a price`);
  const from = wallet(buyer);
  return Transaction.near(from).require(from, ">=", price).add(from, -price).add(payee, price);
}

function trade(buyer: string, seller: string, item: string, price: number): Promise<Outcome> {
  return client.run(
    paying(buyer, wallet(seller), price)
      .requireField(inventory(seller), item, ">=", 1)
      .hadd(inventory(seller), item, -1)
      .hadd(inventory(buyer), item, 1),
  );
}

/** One for each player. The outcome's value is the item's serial number. */
function claimCrown(buyer: string): Promise<Outcome> {
  return client.run(
    paying(buyer, treasury, 25)
      .requireField(inventory(buyer), "crown", "absent")
      .requireField(drop, "sold", "<", 5)
      .hadd(drop, "sold", 1)
      .hget(drop, "sold")
      .hadd(inventory(buyer), "crown", 1),
  );
}

const crowd = Array.from({ length: 48 }, (_, number) => `player${number}`);
const everyone = ["ann", "bob", ...crowd];
await Promise.all(everyone.map((player) => welcome(player, player === "bob" ? "sword" : "stick")));
const again = await welcome("ann", "stick");
console.log(`Ann is welcomed again: ${again.committed ? "done" : `no, ${again.reason} at clause ${again.clause}`}`);

for (const attempt of ["Ann buys Bob's sword", "Ann buys it again"]) {
  const outcome = await trade("ann", "bob", "sword", 30);
  console.log(`${attempt}: ${outcome.committed ? "done" : `no, ${outcome.reason} at clause ${outcome.clause}`}`);
}

try {
  await trade("bob", "ann", "sword", -100);
} catch (error) {
  console.log(`Bob buys it back for -100: ${error}`);
}

const claims = await Promise.all(crowd.map(claimCrown));
const serials = claims.flatMap((claim) => (claim.committed ? claim.values : [])).sort();
console.log(`${crowd.length} players race for 5 crowns: serial numbers ${serials.join(", ")}`);

// One MGET is one snapshot, so the total is right even while trades go on.
const balances = await client.insist<(string | null)[]>("MGET", treasury, ...everyone.map(wallet));
console.log(`the players and the treasury hold ${balances.reduce((sum, it) => sum + BigInt(it ?? 0), 0n)} coins`);

await client.close();
