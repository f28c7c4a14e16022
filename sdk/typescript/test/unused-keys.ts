// Tests idempotency keys after transient refusals, on the network of the ledgers a and b that test/e2e/typescript starts.
// Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, EarlierWriteUnknownError } from "../src/index.js";
import { directory, runCommand } from "./commands.js";

const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
const message = { destination: "b", payload: "x", channel: "orders", ordered: true };
const isUnusedKeyError = (code: string) => (error: unknown) => error instanceof EarlierWriteUnknownError && error.code === code;
test.after(() => {
  client.close();
});

test("a repeat saves the keyed messages that a pause has refused", { timeout: 180_000 }, async () => {
  const sendUnderOneKey = () => client.sendBatch("a", [message, message], { idempotencyKey: "batch" });
  const keyedMessages = ["first", "second"].map((idempotencyKey) => ({ ...message, idempotencyKey }));
  await runCommand("ledger pause a");
  await assert.rejects(sendUnderOneKey(), isUnusedKeyError("paused"));
  assert.deepEqual((await client.sendBatch("a", keyedMessages)).map(isUnusedKeyError("paused")), [true, true]);
  await runCommand("ledger resume a");
  for (let repeatCount = 0; repeatCount < 2; repeatCount++) {
    assert.deepEqual(await sendUnderOneKey(), ["a/b/inbox/1", "a/b/inbox/2"]);
    assert.deepEqual(await client.sendBatch("a", keyedMessages), ["a/b/inbox/3", "a/b/inbox/4"]);
  }
});

test("a repeat saves a keyed message that the source's rate limit has refused", { timeout: 180_000 }, async () => {
  await runCommand("ledger set a --rate-limit 1");
  const refusals = new Map<string, unknown>();
  const sendWithKey = (idempotencyKey: string) => client.send("a", { destination: "b", payload: "x" }, { idempotencyKey });
  for (let round = 0; refusals.size === 0; round++) {
    const keys = Array.from({ length: 10 }, (_, index) => `payment-${round}-${index}`);
    await Promise.all(keys.map((key) => sendWithKey(key).catch((error: unknown) => refusals.set(key, error))));
  }
  await runCommand("ledger set a --rate-limit 0");
  for (const [key, refusal] of refusals) {
    assert.ok(isUnusedKeyError("rate_limited")(refusal), String(refusal));
    assert.equal(await sendWithKey(key), await sendWithKey(key));
  }
});
