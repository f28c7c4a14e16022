// Tests the client on the demo network that test/e2e/typescript starts. Arguments: the network directory and the hopgate binary.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cp, mkdtemp, readFile, rm } from "node:fs/promises";
import { createSecureServer } from "node:http2";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Endpoint, ReplicaError } from "../src/client/endpoint.js";
import { Client, HopgateError, type InboxEntry, loadRegistry, UnknownFateError, verifyProof } from "../src/index.js";

interface Process {
  name: string;
  pid: number;
  running: boolean;
  ledger?: string;
  leader?: boolean;
}

const [directory = "", executable = ""] = process.argv.slice(2);
const TIMEOUT_MS = 180_000;
const OPTIONS = { timeout: TIMEOUT_MS };
const client = await Client.open(directory, { requestTimeoutMs: 60_000 });
after(() => {
  client.close();
});

async function runCommand(...commandArguments: string[]): Promise<string> {
  return (await promisify(execFile)(executable, commandArguments, { env: { ...process.env, HOPGATE_DIR: directory, HOPGATE_CLIENT: "" } })).stdout;
}

async function listReplicas(ledger: string): Promise<Process[]> {
  const lines = (await runCommand("--json", "ps")).trim().split("\n");
  return lines
    .flatMap((line) => JSON.parse(line) as Process | Process[])
    .filter((entry) => entry.ledger === ledger && entry.running && entry.pid > 0);
}

async function findReplica(ledger: string, isMatch: (replica: Process) => unknown): Promise<Process> {
  for (;;) {
    const replica = (await listReplicas(ledger)).find(isMatch);
    if (replica) return replica;
  }
}

async function readEntries(ledger: string, afterCursor: bigint, count: number): Promise<InboxEntry[]> {
  const entries: InboxEntry[] = [];
  for await (const entry of client.followInbox(ledger, { after: afterCursor })) if (entries.push(entry) === count) break;
  return entries;
}

const decodePayload = ({ payload }: { payload: Uint8Array }) => Buffer.from(payload).toString();

test("sends over four hops, follows the status and verifies both proof formats", OPTIONS, async () => {
  const id = await client.send("alpha", {
    destination: "rollup",
    payload: "héllo",
    channel: "greetings",
    timeoutMs: 600_000,
    policy: { maxHops: 4, excludedLedgers: ["bypass"] },
  });
  assert.equal((await client.waitForOutcome(id)).verdict, "executed");
  const { report } = await client.getProof(id);
  assert.equal(report.kind, "journey");
  assert.deepEqual([report.id, decodePayload(report), report.channel], [id, "héllo", "greetings"]);
  assert.deepEqual(
    report.hops.map((hop) => `${hop.to} ${hop.protocol}`),
    ["hub committee", "beta light_client", "gamma committee", "rollup optimistic"],
  );
  const fromJson = verifyProof(await loadRegistry(directory), await runCommand("proof", id));
  assert.equal(fromJson.kind, "journey");
  assert.deepEqual(fromJson.hops, report.hops);
});

test("an outcome is reported only for its own digest, and by ID only while the source answers", OPTIONS, async () => {
  const id = await client.send("bypass", { destination: "alpha", payload: "bound" });
  await client.waitForOutcome(id);
  const [digest, otherDigest] = [client.getSentDigest(id), "AB".repeat(32)];
  const reader = await Client.open(directory, { requestTimeoutMs: 5000 });
  try {
    assert.equal((await reader.waitForOutcome(id)).verdict, "executed");
    assert.equal((await client.getProof(id)).report.digest, digest);
    await runCommand("down", "bypass");
    const unconfirmed = await reader.getStatus(id);
    assert.ok(unconfirmed.state === "pending" && unconfirmed.outcomeUnknown);
    assert.deepEqual([unconfirmed.blockedBy, unconfirmed.unconfirmed], ["ledger_unreachable", { verdict: "executed", digest }]);
    assert.equal((await reader.waitForOutcome(id, { digest })).verdict, "executed");
    assert.equal((await client.getStatus(id)).state, "executed");
    const other = await client.waitForOutcome(id, { digest: otherDigest });
    assert.deepEqual([other.state, other.verdict], ["failed", "id_conflict"]);
    assert.equal((await client.getProof(id, { digest: otherDigest })).report.verdict, "id_conflict");
    await assert.rejects(client.getStatus(id, { digest: "" }), { code: "invalid_argument" });
  } finally {
    reader.close();
    await runCommand("up", "bypass");
  }
});

test("an idempotency key is shared with the command line", OPTIONS, async () => {
  const [message, options] = [{ destination: "hub", payload: "once" }, { idempotencyKey: "order-17" }];
  const id = await client.send("alpha", message, options);
  assert.equal(await client.send("alpha", message, options), id);
  assert.equal((await runCommand("send", "--from", "alpha", "--to", "hub", "--payload", "once", "--idempotency-key", "order-17")).trim(), id);
  await assert.rejects(client.send("alpha", { ...message, payload: "other" }, options), { code: "idempotency_conflict" });
});

test("refusals have their codes", OPTIONS, async () => {
  const message = { destination: "hub", payload: "" };
  const results = await client.sendBatch("alpha", [message, { destination: "rollup", payload: "", policy: { maxHops: 1 } }, message]);
  assert.deepEqual(
    results.map((result) => (result instanceof HopgateError ? result.code : "saved")),
    ["saved", "no_path", "saved"],
  );
  await assert.rejects(client.send("alpha", { ...message, destination: "nowhere" }), { code: "unknown_ledger" });
  await assert.rejects(client.send("alpha", { ...message, timeoutMs: -1 }), { code: "invalid_argument" });
  await assert.rejects(
    client.sendBatch(
      "alpha",
      Array.from({ length: 4097 }, () => message),
    ),
    { code: "too_large" },
  );
  await assert.rejects(client.getStatus("alpha/hub/inbox/999999"), { code: "unknown_message" });
  await assert.rejects(client.getStatus("alpha/hub"), { code: "invalid_argument" });
  await assert.rejects(client.query("alpha", "inbox", "not a read"), /not an inbox read/);
  await assert.rejects(Client.open(directory, { name: "nobody" }), { code: "unauthorized" });
});

test("the inbox resumes at a cursor, with large payloads, and commits", OPTIONS, async () => {
  const payloads = ["a", "b", "c"].map((letter) => letter.repeat(200_000));
  await client.sendBatch(
    "alpha",
    payloads.map((payload) => ({ destination: "bypass", payload, channel: "large", ordered: true })),
  );
  assert.deepEqual((await readEntries("bypass", 0n, 3)).map(decodePayload), payloads);
  assert.deepEqual((await readEntries("bypass", 1n, 2)).map(decodePayload), payloads.slice(1));
  await client.commitInbox("bypass", 2n);
  assert.equal((await readEntries("bypass", 0n, 1))[0]?.cursor, 3n);
  await assert.rejects(client.followInbox("bypass", { after: 3n, signal: AbortSignal.timeout(200) }).next(), { name: "TimeoutError" });
});

test("a revision is fetched from a ledger and from the directory", OPTIONS, async () => {
  await runCommand("client", "add", "billing");
  assert.equal(client.registry.revision, 0);
  await client.refreshRegistry("alpha");
  const billing = await Client.open(directory, { name: "billing" });
  try {
    assert.ok(billing.registry.revision > 0);
    assert.deepEqual(client.registry.revisionHashes, billing.registry.revisionHashes);
    const id = await billing.send("alpha", { destination: "hub", payload: "" });
    await billing.waitForOutcome(id);
    const { report } = await billing.getProof(id);
    assert.equal(report.kind === "journey" && report.sender, "billing");
  } finally {
    billing.close();
  }
});

test("the example of docs/guide/typescript.md runs", OPTIONS, async () => {
  const manual = await readFile(new URL("../../../../docs/guide/typescript.md", import.meta.url), "utf8");
  const script = [...manual.matchAll(/```js\n(.*?)```/gs)]
    .map((match) => match[1])
    .join("")
    .replaceAll(".hopgate", directory);
  const { stdout } = await promisify(execFile)("node", ["--input-type=module", "--eval", script], { cwd: new URL("../../", import.meta.url) });
  assert.match(stdout, /executed 4\n.*\nhub\/beta\/inbox\/1 first\njourney executed/s);
});

test("killing the source's leader and the followed replica mid-stream loses and repeats nothing", OPTIONS, async () => {
  const [channelCount, batchCount, batchSize] = [8, 12, 20];
  // A new client follows the first replica.
  const follower = await Client.open(directory);
  const killedReplicas = [await findReplica("beta", ({ leader }) => leader), await findReplica("gamma", ({ name }) => name === "gamma-r1")];
  const sending = Promise.all(
    Array.from({ length: channelCount }, async (_, channel) => {
      const ids = [];
      for (let batch = 0; batch < batchCount; batch++) {
        const payloads = Array.from({ length: batchSize }, (_, index) => String(batch * batchSize + index));
        ids.push(
          ...(await client.sendBatch(
            "beta",
            payloads.map((payload) => ({ destination: "gamma", payload, channel: String(channel), ordered: true })),
          )),
        );
      }
      return ids;
    }),
  );
  const entries: InboxEntry[] = [];
  try {
    for await (const entry of follower.followInbox("gamma", { signal: AbortSignal.timeout(TIMEOUT_MS) })) {
      if (entries.push(entry) === 1) for (const { pid } of killedReplicas) process.kill(pid, "SIGKILL");
      if (entries.length === channelCount * batchCount * batchSize) break;
    }
  } finally {
    follower.close();
  }
  assert.deepEqual(
    entries.map(({ cursor }) => cursor),
    entries.map((_, index) => BigInt(index + 1)),
  );
  for (const [channel, ids] of (await sending).entries()) {
    const received = entries.filter((entry) => entry.channel === String(channel));
    assert.deepEqual(
      received.map((entry) => [entry.id, decodePayload(entry)]),
      ids.map((id, index) => [id, String(index)]),
    );
  }
  assert.equal(await client.send("beta", { destination: "gamma", payload: "" }), `beta/gamma/inbox/${entries.length + 1}`);
});

test("a message behind a stopped ledger or link stays late, with its cause, across retries", OPTIONS, async () => {
  await runCommand("down", "bypass");
  const id = await client.send("alpha", { destination: "beta", payload: "late", path: ["alpha", "bypass", "beta"] });
  try {
    for (let retryCount = 0; retryCount < 3; retryCount++) {
      await runCommand("retry", id);
      const status = await client.getStatus(id);
      assert.equal(status.state, "pending");
      assert.deepEqual([status.late, status.blockedBy], [true, "ledger_unreachable"]);
      assert.match(status.reason ?? "", /ledger bypass, the next on the path, does not answer/);
    }
  } finally {
    await runCommand("chaos", "halt", "alpha", "bypass");
    await runCommand("up", "bypass");
  }
  try {
    const readCause = async () => {
      const status = await client.getStatus(id);
      assert.equal(status.state, "pending");
      return status.late && status.blockedBy;
    };
    while ((await readCause()) !== "relay") await sleep(100);
    await runCommand("retry", id);
    assert.equal(await readCause(), "relay");
  } finally {
    await runCommand("chaos", "heal");
  }
  assert.equal((await client.waitForOutcome(id)).verdict, "executed");
});

test("a write without an answer has an unknown fate, and its repeat saves it once", OPTIONS, async () => {
  const [message, options] = [{ destination: "alpha", payload: "uncertain" }, { idempotencyKey: "uncertain" }];
  const shortTimeoutClient = await Client.open(directory, { requestTimeoutMs: 0, failoverTimeoutMs: 5000 });
  const replicas = await listReplicas("hub");
  try {
    // The query opens the connection on which the write is sent.
    await shortTimeoutClient.query("hub", "inbox", Uint8Array.of(1, 0, 1));
    for (const { pid } of replicas) process.kill(pid, "SIGSTOP");
    await assert.rejects(shortTimeoutClient.send("hub", message, options), UnknownFateError);
  } finally {
    for (const { pid } of replicas) process.kill(pid, "SIGCONT");
    shortTimeoutClient.close();
  }
  assert.equal(await client.send("hub", message, options), "hub/alpha/inbox/1");
  await assert.rejects(shortTimeoutClient.send("hub", message), { code: "closed" });
});

test("input that would be changed or ignored is refused by name", OPTIONS, async () => {
  const message = { destination: "hub", payload: "" };
  const signal = AbortSignal.timeout(20_000);
  for (const [name, request] of [
    ["payload", () => client.send("alpha", { ...message, payload: "\ud83d" })],
    ["input", () => client.call("alpha", "lending", "\ud83d")],
    ["request", () => client.query("alpha", "lending", "\ud83d")],
    ["idempotency_key", () => client.send("alpha", { ...message, idempotency_key: "key" } as never)],
    ["idempotency_key", () => client.send("alpha", message, { idempotency_key: "key" } as never)],
    ["max_hops", () => client.send("alpha", { ...message, policy: { max_hops: 1 } as never })],
    ['"quorum"', () => client.send("alpha", { ...message, policy: { protocols: ["Light-Client", "quorum"] } })],
    ["ordered", () => client.send("alpha", { ...message, ordered: "false" as never })],
    ["digets", () => client.getStatus("alpha/hub/inbox/1", { digets: "" } as never)],
    ["digets", () => client.waitForOutcome("alpha/hub/inbox/1", { digets: "" } as never)],
    ["client", () => Client.open(directory, { client: "billing" } as never)],
    ["cursor", () => client.followInbox("hub", { cursor: 1n, signal } as never).next()],
    ...[null, "", "1\n", 1.5].map((cursor) => ["cursor", () => client.followInbox("hub", { after: cursor as never, signal }).next()] as const),
  ] as const) {
    await assert.rejects(request(), { code: "invalid_argument", detail: new RegExp(name) }, name);
  }
});

test("an ordered message does not overtake one of unknown fate", OPTIONS, async (context) => {
  const sender = await Client.open(directory, { requestTimeoutMs: 0, failoverTimeoutMs: 20_000 });
  context.after(() => {
    sender.close();
  });
  const sendOrdered = (payload: string) =>
    sender.send("bypass", { destination: "beta", payload, channel: "fate", ordered: true }, { idempotencyKey: `fate-${payload}` });
  const failSubmissions = (error: ReplicaError) => {
    // eslint-disable-next-line @typescript-eslint/unbound-method -- It is called with its endpoint.
    const { call } = Endpoint.prototype;
    return context.mock.method(Endpoint.prototype, "call", function (this: Endpoint, ...parameters: Parameters<Endpoint["call"]>) {
      return parameters[0] === "Submit" ? Promise.reject(error) : call.apply(this, parameters);
    }).mock;
  };
  const delay = failSubmissions(new ReplicaError("unavailable", "the request is delayed", true));
  await assert.rejects(sendOrdered("m1"), UnknownFateError);
  await assert.rejects(sendOrdered("m2"), { name: "HopgateError", detail: /not sent, because an earlier message/ });
  delay.restore();
  const refusal = failSubmissions(new ReplicaError("backlog_full", "the ledger is full", false));
  await assert.rejects(sendOrdered("m1"), UnknownFateError);
  refusal.restore();
  // Without a request timeout, each redirection to the leader is an error.
  let secondId: string | undefined;
  while (secondId === undefined) secondId = await sendOrdered("m2").catch(() => sleep(10, undefined));
  const getSequence = (id: string) => BigInt(id.slice(id.lastIndexOf("/") + 1));
  assert.equal(getSequence(await sendOrdered("m1")) + 1n, getSequence(secondId));
});

test("a settled message has a proof while its destination is down", OPTIONS, async () => {
  const id = await client.send("beta", { destination: "bypass", payload: "settled" });
  while ((await runCommand("messages", "--ledger", "beta", "--to", "bypass", "--json")) !== "") await sleep(100);
  const reader = await Client.open(directory, { requestTimeoutMs: 5000 });
  await runCommand("down", "bypass");
  try {
    for (const digest of [undefined, client.getSentDigest(id)]) assert.equal((await reader.getProof(id, { digest })).report.verdict, "executed");
  } finally {
    reader.close();
    await runCommand("up", "bypass");
  }
});

test("a replica's revoked certificate is refused, on an open connection and with an old bundle too", OPTIONS, async (context) => {
  const [replica, unsentId, digest] = ["bypass-r1", "alpha/bypass/inbox/999", "ab".repeat(32)];
  const oldBundle = await mkdtemp(join(tmpdir(), "hopgate-bundle-"));
  context.after(() => rm(oldBundle, { recursive: true }));
  for (const name of ["manifest.json", "clients"]) await cp(join(directory, name), join(oldBundle, name), { recursive: true });
  const openClient = async (clientDirectory: string) => {
    const opened = await Client.open(clientDirectory, { failoverTimeoutMs: 10_000 });
    context.after(() => {
      opened.close();
    });
    return opened;
  };

  // The mock has the replica's address and certificate, reports no revision, and calls every message executed.
  const tlsPem = await readFile(join(directory, "processes", replica, "tls.pem"));
  const mock = createSecureServer({ cert: tlsPem, key: tlsPem }, (request, response) => {
    request.resume().on("end", () => response.end(JSON.stringify({ verdict: "executed" })));
  });
  context.after(() => mock.close());
  await runCommand("down", replica);
  const { hostname, port } = new URL(`https://${client.registry.records.processes.get(replica)?.api_address ?? ""}`);
  await once(mock.listen(Number(port), hostname), "listening");
  const connected = await openClient(directory);
  assert.equal((await connected.getStatus(unsentId, { digest })).state, "executed");

  await runCommand("certificate", "revoke", replica);
  await assert.rejects((await openClient(directory)).getStatus(unsentId, { digest }), { code: "unknown_message" });
  await assert.rejects((await openClient(oldBundle)).getStatus(unsentId, { digest }), { code: "unknown_message" });
  await connected.refreshRegistry("alpha");
  await assert.rejects(connected.getStatus(unsentId, { digest }), { code: "unknown_message" });

  const renewedPem = await readFile(join(directory, "processes", replica, "tls.pem"));
  mock.setSecureContext({ cert: renewedPem, key: renewedPem });
  assert.equal((await (await openClient(directory)).getStatus(unsentId, { digest })).state, "executed");
});
