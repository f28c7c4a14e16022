// Times keyed sends, waits and the outcome log on a running network with the ledgers a, b and c; see docs/reference/performance.md.
// Arguments: the network directory, the number of messages, and one of produce, keyed, outcomes, wait and idle.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";

const [directory = "", countText = "", mode = ""] = process.argv.slice(2);
const [client, messageCount, keyPrefix] = [await Client.open(directory), Number(countText), randomUUID()];

async function measureStep(run: () => Promise<unknown>): Promise<void> {
  const [startedAt, cpuBefore] = [performance.now(), process.cpuUsage()];
  await run();
  const { user, system } = process.cpuUsage(cpuBefore);
  console.log(`${mode}: ${((performance.now() - startedAt) / 1000).toFixed(3)} s, ${((user + system) / 1e6).toFixed(3)} s of CPU`);
}

/** Keeps 8 batches of 2,000 messages in flight. */
async function sendMessages(destination: string): Promise<string[]> {
  const ids: string[] = [];
  let sentCount = 0;
  const runWorker = async () => {
    while (sentCount < messageCount) {
      const messages = Array.from({ length: Math.min(2000, messageCount - sentCount) }, () => {
        const payload = String(sentCount++);
        return { destination, payload, idempotencyKey: mode === "keyed" ? keyPrefix + payload : undefined };
      });
      for (const result of await client.sendBatch("a", messages)) {
        if (typeof result !== "string") throw result;
        ids.push(result);
      }
    }
  };
  await Promise.all(Array.from({ length: 8 }, runWorker));
  return ids;
}

if (mode === "outcomes") {
  await measureStep(async () => {
    let count = 0;
    for await (const { outcomes } of client.followOutcomes("a")) if ((count += outcomes.length) >= messageCount) break;
  });
} else if (mode === "consume") {
  await measureStep(() => client.consume("b", "typescript", () => undefined, { stopAtEnd: true }));
} else if (mode === "wait") {
  const ids = await sendMessages("b");
  await measureStep(() => Promise.all(ids.map((id) => client.waitForOutcome(id))));
} else if (mode === "idle") {
  for (const id of await sendMessages("c")) client.waitForOutcome(id).catch(() => undefined);
  await sleep(3000);
  await measureStep(() => sleep(20_000));
  await measureStep(() => client.send("a", { destination: "b", payload: "" }));
} else {
  await measureStep(() => sendMessages("b"));
}
client.close();
