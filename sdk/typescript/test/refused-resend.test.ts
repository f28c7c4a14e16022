import assert from "node:assert/strict";
import { test } from "node:test";
import { UnknownFateError } from "../src/client/failover.js";
import { KeyFates } from "../src/client/key-fates.js";
import { createResubmission, type Submission } from "../src/client/resend.js";
import { UnknownFates } from "../src/client/unknown-fates.js";
import { HopgateError } from "../src/verifier/errors.js";

const HOUR_MS = 3_600_000;
const TIMEOUT_MS = 20_000;
const refusal = new HopgateError("backlog_full", "b is down");

/** Returns a transaction that cannot be renewed. `answer` has its results, or the code with which the ledger refuses it. */
function createSubmission(answer: unknown[] | string): Submission {
  return {
    submit: () => (typeof answer === "string" ? Promise.reject(new HopgateError(answer, "refused")) : Promise.resolve(answer)),
    renew: () => Promise.resolve(undefined),
  };
}

/** Gives `submission`, whose operation at each index is encoded as that index, an unknown fate. */
async function abandonTransaction(channels: (string | undefined)[], submission: Submission, createResend?: () => Submission) {
  const fates = new UnknownFates(TIMEOUT_MS);
  const operations = channels.map((channel, index) => ({ channel, encoded: Uint8Array.of(index) }));
  const loseResponse = () => Promise.reject(new UnknownFateError(new HopgateError("unavailable", "no answer")));
  await assert.rejects(
    fates.submitInOrder(new Set(channels.flatMap((channel) => channel ?? [])), undefined, loseResponse, () =>
      createResubmission(operations, submission, createResend),
    ),
    UnknownFateError,
  );
  return {
    fates,
    sendOrdered: (channel: string) => fates.submitInOrder(new Set([channel]), undefined, () => Promise.resolve("saved"), forbidResend),
  };
}

const forbidResend = () => assert.fail("a resend under a new sequence could save the message twice");

/** Requires that every write of `channel` fails with `code` until the channel is resumed. */
async function expectGap(fates: UnknownFates, channel: string, code: string) {
  const sendOrdered = () => fates.submitInOrder(new Set([channel]), undefined, () => Promise.resolve("saved"), forbidResend);
  for (let index = 0; index < 3; index++) await assert.rejects(sendOrdered(), { code, message: /may lack an earlier message/ });
  fates.resumeChannel(channel);
  assert.equal(await sendOrdered(), "saved");
}

test("a gap does not end the resend of another channel", async (context) => {
  const createResend = context.mock.fn(() => createSubmission(["saved"]));
  const submission = createSubmission([new HopgateError("no_path", "refused"), refusal, refusal]);
  const { fates, sendOrdered } = await abandonTransaction(["b", "b", "c"], submission, createResend);
  assert.equal(await sendOrdered("c"), "saved");
  assert.deepEqual(createResend.mock.calls[0]?.arguments, [[Uint8Array.of(2)]]);
  await expectGap(fates, "b", "no_path");
});

test("a refused resend blocks only its own channel", async () => {
  let resendResult: unknown = refusal;
  const { sendOrdered } = await abandonTransaction(["b", "c"], createSubmission([refusal, "saved"]), () => createSubmission([resendResult]));
  const results = await Promise.allSettled([sendOrdered("c"), sendOrdered("b")]);
  assert.deepEqual(
    results.map(({ status }) => status),
    ["fulfilled", "rejected"],
  );
  await assert.rejects(sendOrdered("b"), { code: "backlog_full" });
  resendResult = "saved";
  assert.equal(await sendOrdered("b"), "saved");
});

test("each refusal renews the retention of a resend", async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, "now", () => nowMs);
  let resendResult: unknown = refusal;
  const { sendOrdered } = await abandonTransaction(["b"], createSubmission([refusal]), () => createSubmission([resendResult]));
  for (let index = 0; index < 30; index++) {
    nowMs += HOUR_MS;
    await assert.rejects(sendOrdered("b"), { code: "backlog_full" });
  }
  resendResult = "saved";
  assert.equal(await sendOrdered("b"), "saved");
});

test("the end of the retention fails the writes of the channel", async (context) => {
  const { fates, sendOrdered } = await abandonTransaction(["b"], createSubmission("unavailable"), forbidResend);
  let nowMs = Date.now() + 23 * HOUR_MS;
  context.mock.method(Date, "now", () => nowMs);
  await assert.rejects(sendOrdered("b"), { code: "unavailable" });
  nowMs += 2 * HOUR_MS;
  assert.equal(await sendOrdered("c"), "saved");
  await expectGap(fates, "b", "transaction_expired");
});

test("an expired transaction is renewed with its ordered sends", async (context) => {
  const submit = context.mock.fn(() => Promise.resolve(["saved"]));
  const renew = (operations: Uint8Array[]) => {
    assert.deepEqual(operations, [Uint8Array.of(1)]);
    return Promise.resolve({ ...createSubmission([]), submit });
  };
  const { sendOrdered } = await abandonTransaction([undefined, "b"], { ...createSubmission("transaction_expired"), renew }, forbidResend);
  assert.equal(await sendOrdered("b"), "saved");
  assert.equal(submit.mock.callCount(), 1);
});

test("an expired transaction with an idempotency key is not renewed", async () => {
  const renew = () => assert.fail("the ledger may have saved and pruned the key");
  const { fates } = await abandonTransaction(["b"], { ...createSubmission("transaction_expired"), renew });
  await expectGap(fates, "b", "transaction_expired");
});

test("an undecidable fate fails the writes of each of its channels", async () => {
  for (const [code, submission] of [
    ["transaction_expired", createSubmission("transaction_expired")],
    ["rolled_back", createSubmission("rolled_back")],
    ["rolled_back", createSubmission(Array<unknown>(2).fill(new HopgateError("rolled_back", "restored")))],
  ] as const) {
    const { fates } = await abandonTransaction(["b", "c"], submission, forbidResend);
    for (const channel of ["b", "c"]) await expectGap(fates, channel, code);
  }
});

test("a reconciliation covers the unknown fates before it", async () => {
  for (const isResubmitted of [false, true]) {
    const { fates, sendOrdered } = await abandonTransaction(["b", "c"], createSubmission("rolled_back"), forbidResend);
    if (isResubmitted) await assert.rejects(sendOrdered("c"), { code: "rolled_back" });
    fates.reconcileChannels();
    assert.equal(await sendOrdered("b"), "saved");
  }
});

test("a resend that saves one message per second delays only its own channel, and that only until the timeout", async (context) => {
  let savedCount = 0;
  context.mock.method(performance, "now", () => 1000 * savedCount);
  const refusals = Array<unknown>(30).fill(new HopgateError("rate_limited", "no tokens"));
  const createResend = () => createSubmission(["saved", ...refusals.slice(++savedCount)]);
  const { sendOrdered } = await abandonTransaction(["c", ...refusals.map(() => "b")], createSubmission(["saved", ...refusals]), createResend);
  assert.deepEqual([await sendOrdered("c"), savedCount], ["saved", 0]);
  await assert.rejects(sendOrdered("b"), { code: "unavailable" });
  assert.deepEqual([await sendOrdered("b"), savedCount], ["saved", refusals.length]);
});

test("a write does not fail with the refusal of a resend that started before it", async () => {
  let resendResult: unknown = refusal;
  const { sendOrdered } = await abandonTransaction(["b"], createSubmission([refusal]), () => createSubmission([resendResult]));
  await assert.rejects(sendOrdered("b"), { code: "backlog_full" });
  const earlier = assert.rejects(sendOrdered("b"), { code: "backlog_full" });
  resendResult = "saved";
  assert.equal(await sendOrdered("b"), "saved");
  await earlier;
});

test("a refusal that is stored under a key fails the next write, unless that repeats the key", async () => {
  for (const [nextKey, expectedStatus] of [
    ["key 1", "fulfilled"],
    ["key 2", "rejected"],
  ] as const) {
    const [fates, channels] = [new UnknownFates(TIMEOUT_MS), new Set(["b"])];
    const resubmit = createResubmission([{ channel: "b", encoded: Uint8Array.of() }], createSubmission([refusal]), undefined);
    await assert.rejects(
      fates.submitInOrder(
        channels,
        "key 1",
        () => Promise.reject(new UnknownFateError(refusal)),
        () => resubmit,
      ),
    );
    const sendOrdered = (key: string) => fates.submitInOrder(channels, key, () => Promise.resolve("answered"), forbidResend);
    const [{ status }] = await Promise.allSettled([sendOrdered(nextKey)]);
    assert.equal(status, expectedStatus);
    if (status === "rejected") await expectGap(fates, "b", refusal.code);
    assert.equal(await sendOrdered("key 3"), "answered");
  }
});

test("a repeat of a key without the ledger's result keeps the gap", async () => {
  const [fates, channels] = [new UnknownFates(TIMEOUT_MS), new Set(["b"])];
  const getResubmission = () => createResubmission([{ channel: "b", encoded: Uint8Array.of() }], createSubmission([refusal]), undefined);
  const keyFates = new KeyFates();
  const sendOrdered = (key: string, submit: () => Promise<string>) =>
    keyFates.runWrite("a", key, [], async () => [await fates.submitInOrder(channels, key, submit, getResubmission)]);
  const outage = new HopgateError("unavailable", "connection refused");
  for (const error of [new UnknownFateError(outage), outage]) {
    const failSubmission = () => Promise.reject(error);
    await assert.rejects(sendOrdered("key 1", failSubmission), UnknownFateError);
  }
  const saveMessage = () => Promise.resolve("saved");
  await assert.rejects(sendOrdered("key 2", saveMessage), { message: /may lack an earlier message/ });
});

/** Gives concurrent writes of one channel an unknown fate. `codes` has the refusal that the ledger stores for each idempotency key. */
async function abandonConcurrentKeys(codes: Record<string, string>) {
  const [fates, channels] = [new UnknownFates(TIMEOUT_MS), new Set(["b"])];
  const loseResponse = () => Promise.reject(new UnknownFateError(refusal));
  const abandonKey = ([key, code]: [string, string]) => {
    const submission = createSubmission([new HopgateError(code, "refused")]);
    const getResubmission = () => createResubmission([{ channel: "b", encoded: Uint8Array.of() }], submission, undefined);
    return assert.rejects(fates.submitInOrder(channels, key, loseResponse, getResubmission), UnknownFateError);
  };
  await Promise.all(Object.entries(codes).map(abandonKey));
  return { fates, sendOrdered: (key?: string) => fates.submitInOrder(channels, key, () => Promise.resolve("answered"), forbidResend) };
}

test("a repeat of a key keeps the gap of another key", async () => {
  for (const [repeatedKeys, code] of [
    [["key 1"], "backlog_full"],
    [["key 2"], "paused"],
    [["key 1", "key 2"], undefined],
  ] as const) {
    const { fates, sendOrdered } = await abandonConcurrentKeys({ "key 1": "paused", "key 2": "backlog_full" });
    for (const key of repeatedKeys) assert.equal(await sendOrdered(key), "answered");
    if (code) await expectGap(fates, "b", code);
    assert.equal(await sendOrdered(), "answered");
  }
});

test("a reconciliation keeps the gap of a concurrent refusal", async () => {
  const { fates, sendOrdered } = await abandonConcurrentKeys({ "key 1": "paused", "key 2": "rolled_back" });
  await fates.awaitAllChannels();
  fates.reconcileChannels();
  await assert.rejects(sendOrdered(), { code: "paused" });
});
