// Usage: node driver.mjs SDK_DIRECTORY NETWORK_DIRECTORY. It executes one JSON request per input line.
import { createInterface } from "node:readline";
const { Client } = await import(`${process.argv[2]}/dist/src/index.js`);
const client = await Client.open(process.argv[3], { name: "shop", requestTimeoutMs: 3000 });
const formatResult = (result) => typeof result === "string" ? `saved ${result}` : `${result.code === "unknown_fate" ? "unknown" : "refused"} ${result.message}`;
const sendConcurrently = (count, sendMessage) => Promise.all(Array.from({ length: count }, (_, index) => sendMessage(index + 1).catch((error) => error)));
for await (const line of createInterface({ input: process.stdin })) {
  const { method, channel, key, count, payloads, destination = "b" } = JSON.parse(line);
  const pending = method === "reconcile" ? client.reconcileRestore("a", { channels: true }).then(() => [""])
    : method === "send_concurrent_keys" ? sendConcurrently(count, (number) =>
      client.send("a", { destination, ordered: true, channel, payload: `${channel} ${number}` }, { idempotencyKey: `${channel} ${number}` }))
    : method === "send_channels" ? sendConcurrently(count, (number) =>
      client.send("a", { destination, ordered: true, channel: channel + number, payload: `${channel}${number} 1` }))
    : client.sendBatch("a", payloads.map((payload) => ({ destination, ordered: true, channel, payload: `${channel} ${payload}` })), key ? { idempotencyKey: key } : {});
  console.log(JSON.stringify((await pending.catch((error) => [error])).map(formatResult)));
}
process.exit(0);
