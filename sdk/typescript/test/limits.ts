// Tests the client against a replica's limits, cursors, roles and moves, on the demo network that
// test/e2e/typescript starts. Arguments: the network directory, the hopgate binary and the first of 8 free ports.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { Client } from "../src/index.js";

const [directory = "", executable = "", firstPort = ""] = process.argv.slice(2);
const OPTIONS = { timeout: 180_000 };

async function runCommand(...commandArguments: string[]): Promise<void> {
  await promisify(execFile)(executable, ["--dir", directory, "--client", "admin", ...commandArguments]);
}

async function openClient(context: TestContext, name?: string): Promise<Client> {
  const client = await Client.open(directory, { name, requestTimeoutMs: 60_000 });
  context.after(() => {
    client.close();
  });
  return client;
}

test("concurrent sends beyond the client's share are saved once, each channel in order", OPTIONS, async (context) => {
  const client = await openClient(context);
  // Together the bodies need twice the client's share of a replica's memory.
  const [channelCount, messageCount, payloadSize] = [128, 2, 250_000];
  const sentIds = await Promise.all(
    Array.from({ length: channelCount }, async (_, channel) => {
      const message = { destination: "hub", payload: new Uint8Array(payloadSize), channel: `${channel}`, ordered: true };
      const ids = [];
      while (ids.length < messageCount) ids.push(await client.send("alpha", message));
      return ids;
    }),
  );
  const receivedIds = sentIds.map((): string[] => []);
  for await (const { id, channel, cursor } of client.followInbox("hub")) {
    receivedIds[Number(channel)]?.push(id);
    if (cursor === BigInt(channelCount * messageCount)) break;
  }
  assert.deepEqual(receivedIds, sentIds);
  const unsentId = `alpha/hub/inbox/${channelCount * messageCount + 1}`;
  await assert.rejects(client.getStatus(unsentId), { code: "unknown_message" });
});

test("sends far beyond a replica's limits are all decided within the default timeouts", OPTIONS, async (context) => {
  const client = await Client.open(directory);
  context.after(() => {
    client.close();
  });
  const message = { destination: "beta", payload: new Uint8Array(250_000), policy: { excludedLedgers: ["hub", "bypass"] } };
  // The ledger decides each send, and stores none.
  await Promise.all(Array.from({ length: 1000 }, () => assert.rejects(client.send("alpha", message), { code: "no_path" })));
});

test("a cursor that would skip inbox entries is refused", OPTIONS, async (context) => {
  const client = await openClient(context);
  for (const payload of "abc") await client.waitForOutcome(await client.send("hub", { destination: "beta", payload }));
  await client.commitInbox("beta", 2n);
  const readNext = (after: bigint) => client.followInbox("beta", { after, signal: AbortSignal.timeout(30_000) }).next();
  await assert.rejects(readNext(1n), { code: "pruned" });
  await assert.rejects(readNext(4n), { code: "cursor_ahead" });
  assert.equal((await readNext(2n)).value?.cursor, 3n);
});

test("a reader cannot write", OPTIONS, async (context) => {
  await runCommand("client", "add", "auditor", "--role", "reader");
  const reader = await openClient(context, "auditor");
  await assert.rejects(reader.getStatus("alpha/gamma/inbox/1"), { code: "unknown_message" });
  await assert.rejects(reader.send("alpha", { destination: "hub", payload: "" }), { code: "unauthorized" });
});

test("clients find a ledger whose replicas have all moved", OPTIONS, async (context) => {
  const [sender, follower] = [await openClient(context), await openClient(context)];
  await runCommand("send", "--from", "alpha", "--to", "bypass", "--payload", "x", "--wait");
  for (const index of [0, 1, 2, 3]) {
    await runCommand("replica", "replace", `bypass-r${index + 1}`, "--port", String(Number(firstPort) + 2 * index));
  }
  assert.equal(await sender.send("bypass", { destination: "alpha", payload: "" }), "bypass/alpha/inbox/1");
  const entries = follower.followInbox("bypass", { signal: AbortSignal.timeout(60_000) });
  assert.equal((await entries.next()).value?.id, "alpha/bypass/inbox/1");
});
