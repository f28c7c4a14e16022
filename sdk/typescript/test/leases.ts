// Usage: node leases.js DIRECTORY BINARY, on a running network with the ledgers a and b.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type GroupEntry } from "../src/index.js";

const [directory = "", binary = ""] = process.argv.slice(2);
const runCommand = (line: string) => execFileSync(binary, ["--dir", directory, ...line.split(" ")], { encoding: "utf8", stdio: "pipe" });

await test("a synchronous handler that outlasts the worker timeout keeps its lease", async (context) => {
  const client = await Client.open(directory);
  context.after(() => {
    client.close();
  });
  await client.waitForOutcome(await client.send("a", { destination: "b", payload: "slow" }));
  let callCount = 0;
  const handle = ({ lease }: GroupEntry) => {
    assert.equal(++callCount, 1);
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 15_000);
    // Any call removes the expired leases, and a commit under one of those is refused.
    runCommand(`call --ledger b --app inbox --input {"action":"join","group":"slow","worker":"other","timeout_ms":1000}`);
    runCommand(`call --ledger b --app inbox --input {"action":"commit","group":"slow","lease":${lease},"cursor":0}`);
  };
  await client.consume("b", "slow", handle, { stopAtEnd: true });
});

await test("a commit does not wait behind sends for a rate-limited link", async (context) => {
  runCommand("client add other");
  runCommand("link set a b --rate-limit 1");
  const client = await Client.open(directory);
  let savedCount = 0;
  const sends = Array.from({ length: 1500 }, () => client.send("a", { destination: "b", payload: "" }).then(() => savedCount++));
  context.after(async () => {
    client.close();
    await Promise.allSettled(sends);
  });
  await Promise.race(sends);
  const timeout = sleep(60_000, undefined, { ref: false }).then(() => assert.fail("the call waits"));
  // A failed send fails the test.
  await Promise.race([client.createInboxGroup("a", "control"), Promise.all(sends), timeout]);
  assert.ok(savedCount < 1500 - 768, `${savedCount} sends were saved before the call`);
});

await test("a subscription ends once the authority is replaced", async (context) => {
  runCommand("down");
  const client = await Client.open(directory);
  context.after(() => {
    client.close();
  });
  runCommand("certificate rotate-authority");
  runCommand("up");
  await assert.rejects(client.followInbox("b", { signal: AbortSignal.timeout(60_000) }).next(), { code: "unauthorized" });
});
