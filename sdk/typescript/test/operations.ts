// Tests clients that stay open during an operator's commands, on the network of the ledgers a and b that
// test/e2e/typescript starts. Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Endpoint, ReplicaError } from "../src/client/endpoint.js";
import { Client, type ClientOptions } from "../src/index.js";
import { copyData, directory, NO_FAILOVER_OPTIONS, restoreLedger, runCommand } from "./commands.js";

const OPTIONS = { timeout: 180_000 };
const MESSAGE = { destination: "b", payload: "" };
const certificatePath = join(directory, "clients", "admin", "tls.pem");

async function openClient(context: TestContext, options?: ClientOptions): Promise<Client> {
  const client = await Client.open(directory, options);
  context.after(() => {
    client.close();
  });
  return client;
}

test("a new connection uses the renewed certificate", OPTIONS, async (context) => {
  await runCommand("certificate renew admin --validity 5s");
  const client = await openClient(context);
  const expiresAt = Date.parse(new X509Certificate(await readFile(certificatePath)).validTo);
  await runCommand("certificate renew admin");
  await sleep(expiresAt + 1000 - Date.now());
  assert.match(await client.send("a", MESSAGE), /^a\/b\/inbox\//);
});

test("the last valid certificate outlasts a truncated file and one of another identity", OPTIONS, async (context) => {
  const valid = await readFile(certificatePath);
  for (const invalid of [valid.subarray(0, -40), await readFile(join(directory, "processes", "b-r1", "tls.pem"))]) {
    const client = await openClient(context);
    await writeFile(certificatePath, invalid);
    assert.match(await client.send("a", MESSAGE).finally(() => writeFile(certificatePath, valid)), /^a\/b\/inbox\//);
  }
});

test("a client that can poll only one replica believes no answer", OPTIONS, async (context) => {
  const sender = await openClient(context);
  const id = await sender.send("a", MESSAGE);
  await sender.waitForOutcome(id);
  const { call } = Endpoint.prototype; // eslint-disable-line @typescript-eslint/unbound-method -- The mock binds it.
  const { mock } = context.mock.method(Endpoint.prototype, "call", function (this: Endpoint, ...parameters: Parameters<Endpoint["call"]>) {
    const isLost = parameters[0] === "ListRevisions" && this.name !== "b-r1";
    return isLost ? Promise.reject(new ReplicaError("unavailable", "the replica is unreachable", false)) : call.apply(this, parameters);
  });
  const client = await openClient(context, { requestTimeoutMs: 2000 });
  const readEntry = (timeoutMs: number) => client.followInbox("b", { signal: AbortSignal.timeout(timeoutMs) }).next();
  await assert.rejects(client.getStatus(id), { code: "unavailable", message: /revoked/ });
  await assert.rejects(client.getStatus("a/b/inbox/999"), { code: "unavailable" });
  await assert.rejects(readEntry(1000), { name: "TimeoutError" });
  mock.restore();
  assert.equal((await readEntry(60_000)).value?.cursor, 1n);
});

test("new sends after a restore are saved once each, although their producers precede it", OPTIONS, async (context) => {
  const client = await openClient(context, { failoverTimeoutMs: NO_FAILOVER_OPTIONS.failoverTimeoutMs });
  const sequences = [1, 2, 3, 4, 5];
  const sendConcurrently = () => Promise.all(sequences.map(() => client.send("a", MESSAGE)));
  await sendConcurrently();
  await copyData("a", "data", "backup");
  await restoreLedger("a");
  assert.deepEqual(
    (await sendConcurrently()).sort(),
    sequences.map((sequence) => `a/b/inbox/${10 ** 13 + sequence}`),
  );
});

test("an added ledger is found while the first ledger is down", OPTIONS, async (context) => {
  const client = await openClient(context);
  await runCommand("ledger add c --replicas 4 --finality-delay 50ms --link b:light_client");
  await runCommand("down a");
  assert.equal(await client.send("c", MESSAGE), "c/b/inbox/1");
  await assert.rejects(client.send("d", MESSAGE), { code: "unknown_ledger" });
});
