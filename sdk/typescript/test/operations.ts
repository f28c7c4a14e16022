// Tests clients that stay open during an operator's commands, on the network of the ledgers a and b that
// internal/crosscheck starts. Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";
import { copyData, directory, restoreLedger, runCommand } from "./commands.js";

const OPTIONS = { timeout: 180_000 };
const MESSAGE = { destination: "b", payload: "" };
const certificatePath = join(directory, "clients", "admin", "tls.pem");

async function openClient(context: TestContext): Promise<Client> {
  const client = await Client.open(directory);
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

test("new sends after a restore are saved once each, although their producers precede it", OPTIONS, async (context) => {
  const client = await openClient(context);
  const sequences = [1, 2, 3, 4, 5];
  const sendConcurrently = () => Promise.all(sequences.map(() => client.send("a", MESSAGE)));
  await sendConcurrently();
  await copyData("a", "data", "backup");
  await restoreLedger("a", "b");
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
