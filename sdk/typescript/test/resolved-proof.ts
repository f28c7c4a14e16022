// Tests the proof of a resolved message, on the network of the ledgers a and b that
// test/e2e/typescript starts. Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";
import { directory, runCommand } from "./commands.js";

test("the proof of a resolved message to a retired ledger fails with outcome_unknown", { timeout: 180_000 }, async (context) => {
  const sender = await Client.open(directory, { requestTimeoutMs: 60_000 });
  const reader = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    sender.close();
    reader.close();
  });
  await runCommand("link pause a b");
  const id = await sender.send("a", { destination: "b", payload: "unsent" });
  await assert.rejects(sender.getProof(id), { code: "unknown_message" });
  await runCommand("down b");
  await runCommand("ledger retire b --force");
  await runCommand("up b");
  while (!(await sender.getProof(id).then(() => "", String)).includes("gets none after the retirement")) await sleep(100);
  await runCommand(`resolve ${id} --as failed`);
  // Only sender has the digest.
  for (const client of [sender, reader]) await assert.rejects(client.getProof(id), { code: "outcome_unknown" });
});
