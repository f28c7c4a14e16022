// Tests the status of messages whose ends disagree after a restore, on the network of the ledgers a and b that
// test/e2e/typescript starts. Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Endpoint } from "../src/client/endpoint.js";
import { Client } from "../src/index.js";
import { copyData, directory, restoreLedger, runCommand } from "./commands.js";

const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
after(() => {
  client.close();
});

async function waitForOutput(line: string, expectedText: string, signal: AbortSignal): Promise<void> {
  while (!(await runCommand(line)).stdout.includes(expectedText)) await sleep(100, undefined, { signal });
}

test("the destination's decision comes with the source's resolution", { timeout: 120_000 }, async ({ signal }) => {
  const borrow = '{"method":"borrow","ledger":"b","collateral":300,"amount":200}';
  const id = "a/b/lending/1";
  await client.call("a", "lending", '{"method":"mint","account":"admin","amount":1000}');
  await runCommand("down b");
  await client.call("a", "lending", borrow); // b has no price, so its handler returns an error.
  await copyData("a", "data", "backup");
  await runCommand("up");
  await waitForOutput('query --ledger a --app lending --input {"method":"position","loan":"a/1"}', "refunded", signal);
  await client.call("a", "lending", borrow); // Its attempt lets b release the first result.
  await client.waitForOutcome("a/b/lending/2");
  await runCommand("ledger restore b"); // This drops the acknowledgement from b's outbox.
  await restoreLedger("a");
  await waitForOutput("messages --ledger a --unknown", id, signal);
  assert.equal((await client.waitForOutcome(id)).needsResolution, true);
  await runCommand(`resolve ${id} --as application_error`);
  const { resolved, resolvedVerdict } = await client.waitForOutcome(id);
  assert.deepEqual([resolved, resolvedVerdict], [true, "application_error"]);
});

test("an execution that a restore has lost has an unknown outcome", { timeout: 120_000 }, async ({ signal }) => {
  await copyData("b", "data", "backup");
  await runCommand("up");
  await runCommand("chaos halt b a --one-way");
  const id = (await runCommand("send --from a --to b --payload lost")).stdout.trim();
  await client.waitForOutcome(id);
  await restoreLedger("b");
  await waitForOutput(`status ${id}`, "cannot tell", signal);
  const status = await client.getStatus(id);
  assert.ok(status.state === "pending" && status.outcomeUnknown && status.late, JSON.stringify(status));
});

test("a send does not get the verdict of a later message with its ID", { timeout: 120_000 }, async (context) => {
  const id = await client.send("a", { destination: "b", payload: "lost" });
  await sleep(10); // The send must be older than the lower `maxAgeMs` below.
  // Both ends have pruned the digest.
  const status = { verdict: "executed", maxAgeMs: "3600000" };
  context.mock.method(Endpoint.prototype, "call", (method: string) => Promise.resolve(method === "GetSourceStatus" ? { status } : {}));
  assert.equal((await client.getStatus(id)).state, "executed");
  status.maxAgeMs = "1";
  await assert.rejects(client.getStatus(id), { code: "outcome_unknown", message: /after this client's send was confirmed/ });
});

test("a message that settles between the reads of its two ends has its result", { timeout: 120_000 }, async (context) => {
  const id = await client.send("a", { destination: "b", payload: "x" });
  const arrivals = [{}, { verdict: "executed", result: Buffer.from("result").toString("base64") }];
  const answers: Record<string, () => unknown> = {
    GetSourceStatus: () => ({ status: { verdict: "executed", maxAgeMs: "3600000" } }),
    GetDestinationStatus: () => arrivals.shift(),
  };
  context.mock.method(Endpoint.prototype, "call", (method: string) => Promise.resolve(answers[method]?.() ?? {}));
  const status = await client.getStatus(id);
  assert.ok(status.state === "executed", JSON.stringify(status));
  assert.deepEqual([status.resultUnknown, Buffer.from(status.result).toString()], [undefined, "result"]);
});

test("an execution that only the source reports has an unknown result", { timeout: 120_000 }, async (context) => {
  await runCommand("chaos heal");
  const reader = await Client.open(directory, { requestTimeoutMs: 1000 });
  context.after(() => {
    reader.close();
  });
  const id = await client.send("a", { destination: "b", payload: "x" });
  assert.equal((await client.waitForOutcome(id)).resultUnknown, undefined);
  while ((await runCommand("messages --ledger a")).stdout.includes(id)) await sleep(100, undefined, { signal: context.signal });
  await runCommand("down b");
  assert.equal((await reader.waitForOutcome(id)).resultUnknown, true);
  // The first test has resolved this message, and only b can prove it.
  await assert.rejects(reader.getProof("a/b/lending/1"), { code: "unavailable" });
});
