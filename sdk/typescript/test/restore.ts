// Tests the client across restores of both ends, on the network of the ledgers a and b that
// test/e2e/typescript starts. Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { copyData, directory, NO_FAILOVER_OPTIONS, restoreLedger, runCommand } from "./commands.js";

test("a message that one end has lost has an unknown outcome", { timeout: 180_000 }, async (context) => {
  const sender = await Client.open(directory, NO_FAILOVER_OPTIONS);
  const reader = await Client.open(directory, { requestTimeoutMs: 8000 });
  context.after(() => {
    sender.close();
    reader.close();
  });
  await copyData("a", "data", "backup");
  await runCommand("up");
  const lostKey = { idempotencyKey: "lost", keyCreatedAt: new Date() };
  const lostMessage = { destination: "b", payload: "lost" };
  const lostId = await sender.send("a", lostMessage, lostKey);
  await sender.waitForOutcome(lostId);
  const digest = sender.getSentDigest(lostId);
  const expectUnconfirmed = async (blockedBy: string) => {
    const [status, { report }] = await Promise.all([reader.getStatus(lostId), reader.getProof(lostId)]);
    assert.ok(status.state === "pending" && status.outcomeUnknown);
    assert.deepEqual(status.unconfirmed, { verdict: "executed", digest });
    assert.deepEqual([status.blockedBy, report.digest], [blockedBy, digest]);
    assert.equal((await sender.getStatus(lostId)).state, "executed");
  };
  await runCommand("down a");
  await expectUnconfirmed("ledger_unreachable");
  await copyData("a", "backup", "data");
  await runCommand("up a --timeout 8s").catch(() => undefined); // It can fail for a ledger that stops as rolled back.
  await assert.rejects(reader.getStatus(lostId), { code: "rolled_back" });
  await restoreLedger("a");
  await assert.rejects(sender.getStatus("a/b/inbox/2"), { code: "unknown_message" });
  await expectUnconfirmed("operator");

  const ordered = { destination: "b", payload: "ordered", channel: "orders", ordered: true };
  await assert.rejects(sender.send("a", lostMessage, lostKey), { code: "rolled_back" });
  await assert.rejects(sender.send("a", lostMessage, { idempotencyKey: "lost" }), { code: "rolled_back" });
  await sender.waitForOutcome(await sender.send("a", lostMessage, { idempotencyKey: "new", keyCreatedAt: await sender.getKeyTime("a") }));
  await assert.rejects(reader.send("a", ordered), { code: "rolled_back", message: /ordered channel/ });
  await reader.reconcileRestore("a", { channels: true });
  await reader.waitForOutcome(await reader.send("a", ordered));

  await copyData("b", "data", "backup");
  const id = await reader.send("a", { destination: "b", payload: "sent during the outage" });
  await restoreLedger("b");
  await assert.rejects(reader.waitForOutcome(id), { code: "outcome_unknown" });
  await runCommand(`resolve ${id} --as failed`);
  const resolved = await reader.waitForOutcome(id);
  assert.deepEqual([resolved.verdict, resolved.resolved], ["cancelled", true]);
  await assert.rejects(reader.getProof(id), { code: "outcome_unknown" });
});
