// Sends two messages of one ordered channel from alpha to beta in one batch, and prints their results or the error.
// Arguments: the network directory, the hopgate binary and, optionally, an idempotency key.
import { Client } from "../src/index.js";
import { directory } from "./commands.js";

const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
const idempotencyKey = process.argv[4];
const message = { destination: "beta", payload: "x", channel: "orders", ordered: true };
console.log(await client.sendBatch("alpha", [message, message], idempotencyKey ? { idempotencyKey } : {}).then(String, String));
client.close();
