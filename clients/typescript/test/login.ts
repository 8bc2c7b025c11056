// Logs in over TLS, and prints what a transaction comes to. The arguments are HOST CA USER PASSWORD.

import { readFileSync } from "node:fs";

import { Client, Transaction } from "tallyport";

const [host, ca, username, password] = process.argv.slice(2);
const client = new Client([host], { tls: { ca: readFileSync(ca) }, username, password });
console.log(await client.run(Transaction.near("k").add("k", 1)).then(JSON.stringify, (error) => error.message));
await client.close();
