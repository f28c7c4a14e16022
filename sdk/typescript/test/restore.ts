// Tests the client across restores of both ends, on the network of the ledgers a and b that
// internal/crosscheck starts. Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { Client } from "../src/index.js";

const [directory = "", executable = ""] = process.argv.slice(2);
const runCommand = (line: string) => promisify(execFile)(executable, ["--dir", directory, ...line.split(" ")]);

/** Stops `ledger`, and replaces its replicas' directories under `target` by those under `source`. */
async function copyData(ledger: string, source: string, target: string): Promise<void> {
  await runCommand(`down ${ledger}`);
  for (const replica of [1, 2, 3, 4].map((number) => `${ledger}-r${number}`)) {
    await rm(join(directory, target, replica), { recursive: true, force: true });
    await cp(join(directory, source, replica), join(directory, target, replica), { recursive: true });
  }
}

async function restoreLedger(ledger: string, sequencer: string): Promise<void> {
  await copyData(ledger, "backup", "data");
  await runCommand(`ledger restore ${ledger} --sequencer ${sequencer}`);
  await runCommand("up");
}

test("a message that one end has lost has an unknown outcome", { timeout: 180_000 }, async (context) => {
  const sender = await Client.open(directory, { requestTimeoutMs: 60_000 });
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
  await restoreLedger("a", "b");
  await assert.rejects(sender.getStatus("a/b/inbox/2"), { code: "unknown_message" });
  await expectUnconfirmed("operator");

  const ordered = { destination: "b", payload: "ordered", channel: "orders", ordered: true };
  await assert.rejects(sender.send("a", lostMessage, lostKey), { code: "rolled_back" });
  await assert.rejects(sender.send("a", lostMessage, { idempotencyKey: "lost" }), { code: "rolled_back" });
  await sender.waitForOutcome(await sender.send("a", lostMessage, { idempotencyKey: "new", keyCreatedAt: new Date() }));
  await assert.rejects(reader.send("a", ordered), { code: "rolled_back", message: /ordered channel/ });
  await reader.reconcileRestore("a", { channels: true });
  await reader.waitForOutcome(await reader.send("a", ordered));

  await copyData("b", "data", "backup");
  const id = await reader.send("a", { destination: "b", payload: "sent during the outage" });
  await restoreLedger("b", "a");
  await assert.rejects(reader.waitForOutcome(id), { code: "outcome_unknown" });
  await runCommand(`resolve ${id} --as failed`);
  const resolved = await reader.waitForOutcome(id);
  assert.deepEqual([resolved.verdict, resolved.resolved], ["cancelled", true]);
  await assert.rejects(reader.getProof(id), { code: "outcome_unknown" });
});
