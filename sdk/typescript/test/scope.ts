// Tests scopes and generated keys, on the network of the ledgers a and b that test/e2e/typescript starts at rules version 3.
// Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { test } from "node:test";
import { UnknownFateError } from "../src/client/failover.js";
import { Client } from "../src/index.js";
import { copyData, directory, NO_FAILOVER_OPTIONS, restoreLedger, runCommand } from "./commands.js";

const message = { destination: "b", payload: "x" };

test("a client whose clock is behind saves each key once, across the activation and a restore", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, NO_FAILOVER_OPTIONS);
  context.after(() => {
    client.close();
  });
  await copyData("a", "data", "backup");
  await runCommand("up");
  const lostKey = { idempotencyKey: await client.newIdempotencyKey("a") };
  assert.equal(await client.send("a", message, lostKey), "a/b/inbox/1");
  assert.equal(await client.send("a", message), "a/b/inbox/2");
  await runCommand("registry activate-rules");
  assert.equal(await client.send("a", message, lostKey), "a/b/inbox/1");
  assert.equal(await client.send("a", message), "a/b/inbox/3");
  const lostText = { idempotencyKey: "lost", keyCreatedAt: await client.getKeyTime("a") };
  await client.send("a", message, lostText);

  await restoreLedger("a");
  const getCorrectTime = Date.now.bind(Date);
  context.mock.method(Date, "now", () => getCorrectTime() - 3 * 3_600_000);
  await client.send("a", message, { idempotencyKey: await client.newIdempotencyKey("a") });
  for (let index = 0; index < 2; index++) await client.send("a", message);
  context.mock.restoreAll();

  const keyCreatedAt = await client.getKeyTime("a");
  await client.send("a", message, { idempotencyKey: "new", keyCreatedAt });
  const copiedDate = { idempotencyKey: "copied", keyCreatedAt: new Date(keyCreatedAt) };
  for (const key of [lostKey, lostText, copiedDate]) await assert.rejects(client.send("a", message, key), { code: "rolled_back" });
  await client.reconcileRestore("a", { keys: true });
  for (const key of [lostText, copiedDate]) await client.send("a", message, key);
  await assert.rejects(client.send("a", message, lostKey), { code: "rolled_back" });
});

test("an expired key has an unknown fate, and a damaged one is refused", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  const idempotencyKey = `hk1.0.${Date.now() - 60_000}.${"A".repeat(26)}`;
  await assert.rejects(client.call("b", "inbox", "", { idempotencyKey }), UnknownFateError);
  await assert.rejects(client.call("b", "inbox", "", { idempotencyKey: idempotencyKey.slice(0, -1) }), { code: "invalid_argument", message: /hk1/ });
});
