// Tests ordered batches, on the network of the ledgers a and b that test/e2e/typescript starts at rules version 3.
// Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, HopgateError } from "../src/index.js";
import { directory, runCommand } from "./commands.js";

test("a batch keeps the order of its channels with and without fences", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  const sendBatch = (...channels: string[]) =>
    client.sendBatch(
      "a",
      channels.map((channel) => ({ destination: "b", payload: "x", channel, ordered: true })),
    );
  const message = { destination: "b", payload: "x", channel: "orders", ordered: true };
  const expectFence = async () => {
    const results = await client.sendBatch("a", [{ ...message, timeoutMs: 1 }, message]);
    assert.deepEqual(
      results.map((result) => result instanceof HopgateError && result.code),
      ["deadline_too_short", "paused"],
    );
  };
  await expectFence();
  assert.deepEqual(await sendBatch("orders", "prices"), ["a/b/inbox/1", "a/b/inbox/2"]);
  assert.deepEqual(await sendBatch("orders", "orders", "prices"), ["a/b/inbox/3", "a/b/inbox/4", "a/b/inbox/5"]);
  await runCommand("registry activate-rules");
  await expectFence();
  assert.deepEqual(await sendBatch("orders", "orders"), ["a/b/inbox/6", "a/b/inbox/7"]);
});
