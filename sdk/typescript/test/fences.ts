// Tests ordered batches, on the network of the ledgers a and b that test/e2e/typescript starts at rules version 3.
// Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { directory, runCommand } from "./commands.js";

test("a batch has several messages of an ordered channel only on a ledger with fences", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  const sendBatch = (...channels: string[]) =>
    client.sendBatch(
      "a",
      channels.map((channel) => ({ destination: "b", payload: "x", channel, ordered: true })),
    );
  await assert.rejects(sendBatch("orders", "orders"), { code: "invalid_argument", message: /activate-rules/ });
  assert.deepEqual(await sendBatch("orders", "prices"), ["a/b/inbox/1", "a/b/inbox/2"]);
  await runCommand("registry activate-rules");
  assert.deepEqual(await sendBatch("orders", "orders"), ["a/b/inbox/3", "a/b/inbox/4"]);
});
