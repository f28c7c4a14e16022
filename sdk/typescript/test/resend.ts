// Tests an ordered channel across an outage, on the network of the ledgers a and b that test/e2e/typescript starts.
// Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { test } from "node:test";
import { ReplicaSet } from "../src/client/failover.js";
import { LedgerClocks } from "../src/client/ledger-time.js";
import { Client } from "../src/index.js";
import { directory, runCommand } from "./commands.js";

test("an ordered channel does not skip a message whose resubmission is refused", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 8000 });
  context.after(() => {
    client.close();
  });
  const sendOrdered = (payload: string) => client.send("a", { destination: "b", channel: "orders", ordered: true, payload });
  assert.equal(await sendOrdered("1"), "a/b/inbox/1");
  await runCommand("chaos pause --ledger a");
  await assert.rejects(sendOrdered("2"), { code: "unknown_fate" });
  for (const command of ["chaos kill --ledger a", "up a", "ledger pause a"]) await runCommand(command);
  const submit = context.mock.method(ReplicaSet.prototype, "submit");
  for (let index = 0; index < 3; index++) await assert.rejects(sendOrdered("3"), { code: "paused" });
  // A transaction starts with its version, kind, ledger, the length and name of its sender, and its producer.
  const producerOffset = 4 + "admin".length;
  const producers = submit.mock.calls.map(({ arguments: [transaction] }) => transaction.subarray(producerOffset, producerOffset + 16).join());
  assert.equal(new Set(producers).size, 1, "only a transaction of the same producer releases a stored response");
  await runCommand("ledger resume a");
  assert.equal(await sendOrdered("3"), "a/b/inbox/3");
});

test("an ordered channel does not skip a message whose transaction has expired", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 8000 });
  context.after(() => {
    client.close();
  });
  const sendOrdered = (channel: string, payload: string, options = {}) =>
    client.send("b", { destination: "a", channel, ordered: true, payload }, options);
  assert.equal(await sendOrdered("unkeyed", "1"), "b/a/inbox/1");
  await runCommand("chaos pause --ledger b");
  // The transactions are signed as if the outage had started three hours ago.
  const clock = context.mock.method(LedgerClocks.prototype, "getSigningTime", () => Date.now() - 3 * 3_600_000);
  const key = { idempotencyKey: "expired" };
  const sends = [sendOrdered("unkeyed", "2"), sendOrdered("keyed", "1", key), sendOrdered("resumed", "1", { idempotencyKey: "resumed" })];
  await Promise.all(sends.map((sent) => assert.rejects(sent, { code: "unknown_fate" })));
  clock.mock.restore();
  for (const command of ["chaos kill --ledger b", "up b"]) await runCommand(command);
  assert.equal(await sendOrdered("unkeyed", "3"), "b/a/inbox/3");
  await assert.rejects(sendOrdered("keyed", "2"), { code: "transaction_expired", message: /may lack an earlier message/ });
  await assert.rejects(client.resumeChannel("b", { destination: "unknown", channel: "keyed" }), { code: "unknown_ledger" });
  await assert.rejects(sendOrdered("keyed", "2"), { code: "transaction_expired", message: /resumeChannel/ });
  assert.equal(await sendOrdered("keyed", "1", key), "b/a/inbox/4");
  assert.equal(await sendOrdered("keyed", "2"), "b/a/inbox/5");
  assert.equal(await sendOrdered("keyed", "1", key), "b/a/inbox/4");
  await assert.rejects(sendOrdered("resumed", "2"), { code: "transaction_expired" });
  await client.resumeChannel("b", { destination: "a", channel: "resumed" });
  assert.equal(await sendOrdered("resumed", "1"), "b/a/inbox/6");
});
