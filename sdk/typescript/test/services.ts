// Tests keyed batches, waits and the outcome log on ledgers A and B. Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, HopgateError, type GroupEntry, type Message, type MessageFilter, type SettledOutcome } from "../src/index.js";
import { copyData, directory, restoreLedger, runCommand } from "./commands.js";

const OPTIONS = { timeout: 120_000 };
const bundleDirectory = join(directory, "alice-bundle");
await runCommand(`bundle --client alice --output ${bundleDirectory}`);
const client = await Client.open(bundleDirectory, { requestTimeoutMs: 60_000 });
after(() => {
  client.close();
});

const messages: Message[] = Array.from({ length: 300 }, (_, index) => ({
  destination: "B",
  payload: String(index),
  ordered: true,
  idempotencyKey: `order-${index}`,
}));
const expectedIds = messages.map((_, index) => `A/B/inbox/${index + 1}`);

async function readOutcomes(afterCursor: string | undefined, count: number): Promise<SettledOutcome[]> {
  const outcomes: SettledOutcome[] = [];
  for await (const page of client.followOutcomes("A", { sender: "alice", after: afterCursor })) if (outcomes.push(...page.outcomes) >= count) break;
  return outcomes;
}

test("a message's key is the same in any batch, in the options and in the CLI", OPTIONS, async () => {
  assert.deepEqual(await client.sendBatch("A", messages.slice(0, 200)), expectedIds.slice(0, 200));
  assert.deepEqual(await client.sendBatch("A", messages.slice(100)), expectedIds.slice(100));
  assert.equal(await client.send("A", { destination: "B", payload: "7", ordered: true }, { idempotencyKey: "order-7" }), expectedIds[7]);
  assert.deepEqual(await client.findMessagesByKey("A", "order-7"), [expectedIds[7]]);
  assert.match((await runCommand("status --from A --key order-7 --sender alice")).stdout, /A\/B\/inbox\/8\n/);
  await assert.rejects(client.findMessagesByKey("A", "order-7", { sender: "admin" }), { code: "unknown_message" });
  const [conflict] = await client.sendBatch("A", [{ destination: "B", payload: "changed", idempotencyKey: "order-7" }]);
  assert.ok(conflict instanceof HopgateError && conflict.code === "idempotency_conflict");
  await assert.rejects(client.sendBatch("A", messages, { idempotencyKey: "batch" }), { code: "invalid_argument" });
});

test("waits end with their outcomes, an unknown ID and an abort", OPTIONS, async () => {
  const aborter = new AbortController();
  const waits = expectedIds.map((id) => client.waitForOutcome(id));
  const aborted = assert.rejects(client.waitForOutcome("A/B/inbox/1", { signal: aborter.signal }), { name: "AbortError" });
  aborter.abort();
  await Promise.all([aborted, assert.rejects(client.waitForOutcome("A/B/inbox/999"), { code: "unknown_message" })]);
  assert.deepEqual(new Set((await Promise.all(waits)).map(({ verdict }) => verdict)), new Set(["executed"]));
});

test("outcomes resume behind any cursor", OPTIONS, async () => {
  const outcomes = await readOutcomes(undefined, messages.length);
  assert.deepEqual(
    outcomes.map(({ id, verdict }) => `${id} ${verdict}`),
    expectedIds.map((id) => `${id} executed`),
  );
  assert.deepEqual(await readOutcomes(outcomes[49]?.cursor, messages.length - 50), outcomes.slice(50));
  await assert.rejects(readOutcomes("17", 1), { code: "invalid_argument" });
});

test("a list has the matching messages, newest first, in pages", OPTIONS, async () => {
  const listPages = async (filter: MessageFilter) => {
    const pages = [];
    for await (const page of client.listMessages("A", filter)) pages.push(page);
    return pages;
  };
  const pages = await listPages({ sender: "alice", verdicts: ["executed"], since: new Date(1), pageLength: 128 });
  assert.deepEqual(
    pages.map((page) => [page.messages.length, page.gaps]),
    [
      [128, []],
      [128, []],
      [44, []],
    ],
  );
  const listed = pages.flatMap((page) => page.messages);
  assert.deepEqual(
    listed.map(({ id, state }) => `${id} ${state}`),
    expectedIds.map((id) => `${id} executed`).reverse(),
  );
  for (const filter of [{ verdicts: ["failed" as const] }, { sender: "admin" }, { until: listed.at(-1)?.time }]) {
    assert.deepEqual(await listPages(filter), [{ messages: [], nextPageToken: "", gaps: [] }]);
  }
  for (const filter of [{ since: "1h" }, { verdicts: ["lost"] }, { verdict: "failed" }, { pageLength: 0 }, { pageToken: "x" }]) {
    await assert.rejects(listPages(filter as never), { code: "invalid_argument" });
  }
});

test("a generated key is the same in a message and in the options", OPTIONS, async () => {
  const [message, idempotencyKey] = [{ destination: "B", payload: "" }, await client.newIdempotencyKey("A")];
  assert.equal(await client.send("A", { ...message, idempotencyKey }), await client.send("A", message, { idempotencyKey }));
});

test("workers share a group by channel, and a failed handler's entry is delivered again", OPTIONS, async () => {
  await assert.rejects(client.createInboxGroup("A", "audit"), /only an administrator/);
  await runCommand("inbox --ledger A --group first --create");
  assert.equal(await client.createInboxGroup("A", "audit"), 0n);
  await runCommand("inbox --ledger A --group first --delete");
  const batch = Array.from({ length: 200 }, (_, index) => ({ destination: "A", channel: `c${index % 20}`, ordered: true, payload: String(index) }));
  const ids = await client.sendBatch("B", batch);
  await Promise.all(ids.map((id) => client.waitForOutcome(id as string)));
  const received: GroupEntry[] = [];
  const failure = new Error("the handler failed");
  const options = { stopAtEnd: true, workerTimeoutMs: 60_000 };
  const failAtTenth = (entry: GroupEntry) => (received.length < 9 ? received.push(entry) : Promise.reject(failure));
  await assert.rejects(client.consume("A", "billing", failAtTenth, options), failure);
  await Promise.all([1, 2].map(() => client.consume("A", "billing", (entry) => received.push(entry), options)));
  assert.deepEqual(received.map(({ id }) => id).sort(), [...ids].sort());
  const getChannel = (name: string) => received.filter(({ channel }) => channel === name).map(({ payload }) => Buffer.from(payload).toString());
  for (const { channel } of batch.slice(0, 20)) {
    const expected = batch.filter((message) => message.channel === channel).map(({ payload }) => payload);
    assert.deepEqual(getChannel(channel), expected);
  }
  assert.equal(await client.commitInboxGroup("A", "audit", 150n), 150n);
  const groups = (await client.listInboxGroups("A")).map(({ name, lag, workerCount }) => `${name} ${lag} ${workerCount}`);
  assert.deepEqual(groups, ["audit 50 0", "billing 0 0"]);

  const aborter = new AbortController();
  const abort = () => {
    aborter.abort();
  };
  await assert.rejects(client.consume("A", "audit", abort, { signal: aborter.signal }), { name: "AbortError" });
  assert.equal((await client.listInboxGroups("A"))[0]?.committed, 151n);
  await client.deleteInboxGroup("A", "audit");
  await assert.rejects(client.consume("A", "audit", abort), /would miss the released entries up to cursor 200/);
  await assert.rejects(client.consume("A", "a b", abort), { code: "invalid_argument" });
  await assert.rejects(client.consume("A", "billing", abort, { workerTimeoutMs: 5 }), { code: "invalid_argument" });
});

test("a worker continues from the restored cursor", OPTIONS, async () => {
  const id = await client.send("B", { destination: "A", payload: "" });
  await client.waitForOutcome(id);
  await copyData("A", "data", "backup");
  await runCommand("up");
  const [received, aborter]: [string[], AbortController] = [[], new AbortController()];
  let restoration: Promise<void> | undefined;
  const handle = (entry: GroupEntry) => {
    received.push(`${entry.id} ${entry.cursor}`);
    if (restoration) aborter.abort();
    restoration ??= restoreLedger("A");
  };
  await assert.rejects(client.consume("A", "billing", handle, { workerTimeoutMs: 600_000, signal: aborter.signal }), { name: "AbortError" });
  await restoration;
  assert.deepEqual(received, [`${id} 201`, `${id} 10000000000201`]);
});
