// Tests a client whose clock is ahead, on the network of the ledgers a and b that test/e2e/typescript starts at rules version 3.
// Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { ReplicaSet, UnknownFateError } from "../src/client/failover.js";
import { LedgerClocks } from "../src/client/ledger-time.js";
import { Client, HopgateError } from "../src/index.js";
import { copyData, directory, NO_FAILOVER_OPTIONS, restoreLedger, runCommand } from "./commands.js";

const CLOCK_LEAD_MS = 3 * 3_600_000;

test("a client whose clock is ahead writes, and saves no lost key again", { timeout: 180_000 }, async (context) => {
  const getCorrectTime = Date.now.bind(Date);
  let leadMs = CLOCK_LEAD_MS;
  context.mock.method(Date, "now", () => getCorrectTime() + leadMs);
  const client = await Client.open(directory, NO_FAILOVER_OPTIONS);
  context.after(() => {
    client.close();
  });
  const message = { destination: "b", payload: "x" };
  await copyData("a", "data", "backup");
  assert.ok(+(await client.getKeyTime("a")) > getCorrectTime(), "the poll of a stopped ledger gets no time");
  const [firstId] = await Promise.all([client.send("a", message), runCommand("up")]);
  assert.equal(firstId, "a/b/inbox/1");

  const localKey = { idempotencyKey: "local", keyCreatedAt: new Date(Date.now()) };
  await assert.rejects(client.send("a", message, localKey), { code: "invalid_argument", message: /clock/ });
  const delayedKey = { idempotencyKey: "delayed", keyCreatedAt: new Date(getCorrectTime() + 1000) };
  await client.send("a", message, delayedKey);
  const ledgerKey = { idempotencyKey: "ledger", keyCreatedAt: await client.getKeyTime("a") };
  await client.send("a", message, ledgerKey);

  await restoreLedger("a");
  for (const lostKey of [delayedKey, ledgerKey]) await assert.rejects(client.send("a", message, lostKey), { code: "rolled_back" });
  await client.send("a", message);
  await client.send("a", message, { idempotencyKey: "new", keyCreatedAt: await client.getKeyTime("a") });

  // This lead exceeds the maximum validity of a transaction.
  leadMs = 30 * 3_600_000;
  for (let index = 0; index < 3; index++) await client.send("a", message);
});

test("a write without a key that starts before a restore is saved", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  await copyData("a", "data", "backup");
  const [id] = await Promise.all([client.send("a", { destination: "b", payload: "x" }), restoreLedger("a")]);
  assert.equal((await client.waitForOutcome(id)).verdict, "executed");
});

/** Runs `callback` between the signing of the next transaction and its transmission. */
function delayNextSubmission(context: TestContext, callback: () => unknown): void {
  const { mock } = context.mock.method(ReplicaSet.prototype, "submit", async function (this: ReplicaSet, transaction: Uint8Array, delayMs: number) {
    mock.restore();
    await callback();
    return this.submit(transaction, delayMs);
  });
}

test("a new producer's write is signed again if its machine was suspended during a restore", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, NO_FAILOVER_OPTIONS);
  context.after(() => {
    client.close();
  });
  const getCorrectTime = performance.now.bind(performance);
  delayNextSubmission(context, async () => {
    const suspendedAt = getCorrectTime();
    await copyData("a", "data", "backup");
    await restoreLedger("a");
    context.mock.method(performance, "now", () => suspendedAt);
  });
  assert.match(await client.send("a", { destination: "b", payload: "x" }), /^a\/b\/inbox\//);
});

test("the refusal of a key renews an incarnation from before a restore", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, NO_FAILOVER_OPTIONS);
  context.after(() => {
    client.close();
  });
  const sendNewKey = async () => client.send("a", { destination: "b", payload: "x" }, { idempotencyKey: await client.newIdempotencyKey("a") });
  // The machine is suspended during the restore, so its last poll seems recent.
  const suspendedAt = performance.now();
  context.mock.method(performance, "now", () => suspendedAt);
  await sendNewKey();
  await copyData("a", "data", "backup");
  await restoreLedger("a");
  await assert.rejects(sendNewKey(), { code: "rolled_back" });
  await sendNewKey();
});

test("a reused producer's write is signed again if it expired before its transmission", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  const message = { destination: "a", payload: "x" };
  assert.equal(await client.send("b", message), "b/a/inbox/1");
  const getCorrectTime = Date.now.bind(Date);
  let lagMs = 3 * 3_600_000;
  context.mock.method(Date, "now", () => getCorrectTime() - lagMs);
  delayNextSubmission(context, () => (lagMs = 0));
  assert.equal(await client.send("b", message), "b/a/inbox/2");
});

test("a write with a key is not signed again after its expiry", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  context.mock.method(LedgerClocks.prototype, "getSigningTime", () => Date.now() - 4 * 3_600_000, { times: 1 });
  await assert.rejects(client.send("b", { destination: "a", payload: "x" }, { idempotencyKey: "expired" }), { code: "transaction_expired" });
});

test("a reconciliation saves no unknown fate before the lost messages", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, NO_FAILOVER_OPTIONS);
  context.after(() => {
    client.close();
  });
  const sendOrdered = (payload: string) => client.send("a", { destination: "b", ordered: true, payload });
  const getSequence = (id: string) => BigInt(id.slice(id.lastIndexOf("/") + 1));
  // The earlier tests have restored a.
  await assert.rejects(sendOrdered("later"), { code: "rolled_back" });
  const lastId = await client.send("a", { destination: "b", payload: "x" });
  delayNextSubmission(context, () => Promise.reject(new UnknownFateError(new HopgateError("unavailable", "no answer"))));
  await assert.rejects(sendOrdered("later"), UnknownFateError);
  await client.reconcileRestore("a", { channels: true });
  assert.equal(getSequence(await sendOrdered("lost")), getSequence(lastId) + 1n);
});

test("a reconciliation overtakes no ordered send in progress", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  const completed: string[] = [];
  let reconciliation: Promise<unknown> | undefined;
  // An earlier test has restored a. Two sequential writes outlast a reconciliation that does not wait.
  delayNextSubmission(context, async () => {
    reconciliation = client.reconcileRestore("a", { channels: true }).then(() => completed.push("reconciliation"));
    for (let index = 0; index < 2; index++) await client.send("a", { destination: "b", payload: "x" });
  });
  await client.send("a", { destination: "b", ordered: true, payload: "earlier" });
  completed.push("send");
  await reconciliation;
  assert.deepEqual(completed, ["send", "reconciliation"]);
});

test("a reconciliation ends a refused resend only of an unreconciled client", { timeout: 180_000 }, async (context) => {
  await copyData("a", "data", "backup");
  await restoreLedger("a");
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  const sendMessage = async (ordered: boolean) =>
    BigInt((await client.send("a", { destination: "b", ordered, channel: "paused", payload: "x" })).replace(/.*\//, ""));
  for (const isReconciled of [false, true]) {
    const lastSequence = await sendMessage(false);
    await runCommand("ledger pause a");
    delayNextSubmission(context, () => Promise.reject(new UnknownFateError(new HopgateError("unavailable", "no answer"))));
    await assert.rejects(sendMessage(true), UnknownFateError);
    const reconciliation = client.reconcileRestore("a", { channels: true });
    await (isReconciled ? assert.rejects(reconciliation, { code: "paused" }) : reconciliation);
    await runCommand("ledger resume a");
    assert.equal(await sendMessage(true), lastSequence + (isReconciled ? 2n : 1n));
  }
});

test("a batch does not change with its caller's array", { timeout: 180_000 }, async (context) => {
  const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  const message = { destination: "b", ordered: true, channel: "cleared", payload: "x" };
  const sendAndClear = (options = {}) => {
    const payload = Buffer.from(message.payload);
    const buffer = [{ ...message, payload }];
    const pending = client.sendBatch("a", buffer, options);
    payload.fill(0);
    buffer.length = 0;
    return pending;
  };
  await context.test("during a refresh of the registry", async () => {
    const options = { idempotencyKey: await client.newIdempotencyKey("a") };
    const failLookup = () => {
      throw new HopgateError("unknown_ledger", "the registry is outdated");
    };
    context.mock.method(client.registry, "resolveLedger", failLookup, { times: 1 });
    assert.deepEqual(await sendAndClear(options), [await client.send("a", message, options)]);
  });
  await context.test("before an unknown fate", async () => {
    await runCommand("ledger pause a");
    delayNextSubmission(context, () => Promise.reject(new UnknownFateError(new HopgateError("unavailable", "no answer"))));
    await assert.rejects(sendAndClear(), UnknownFateError);
    await assert.rejects(client.send("a", message), { code: "paused", message: /has an unknown fate/ });
  });
  await runCommand("ledger resume a");
});
