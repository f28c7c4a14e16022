import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import type { Confirmation } from "../src/client/confirmation.js";
import { convertRpcError, type Endpoint } from "../src/client/endpoint.js";
import { ReplicaSet } from "../src/client/failover.js";

const RETRY_AFTER_MS = 640;

/** Returns a refusal with `code` in field 1 and RETRY_AFTER_MS in field 5. `destination` is its queue in field 7 and its destination in field 8. */
function createRefusal(code: string, destination = "") {
  const encodeText = (field: number, text: string) => (text ? [Uint8Array.of((field << 3) | 2, text.length), Buffer.from(text)] : []);
  const encoded = Buffer.concat([
    ...encodeText(1, code),
    Uint8Array.of(0x28, 0x80, 0x05),
    ...encodeText(7, destination),
    ...encodeText(8, destination),
  ]);
  return convertRpcError({ code: "resource_exhausted", details: [{ type: "hopgate.v1.Error", value: encoded.toString("base64") }] });
}

/** Returns replicas of which the first refuses one write. `calls` gets the name and the time of each call. */
function createReplicas(requestTimeoutMs: number, calls: [string, number][], code = "overloaded"): ReplicaSet {
  return createReplicaSet(requestTimeoutMs, (name) =>
    calls.push([name, performance.now()]) === 1 ? Promise.reject(createRefusal(code)) : Promise.resolve("saved"),
  );
}

function createReplicaSet(requestTimeoutMs: number, answer: (replicaName: string, transaction: string) => Promise<string>): ReplicaSet {
  const endpoints = ["leader", "follower"].map((name) => ({
    name,
    call: (_: string, request: { transaction: string }) => answer(name, Buffer.from(request.transaction, "base64").toString()),
  }));
  const confirmation = { checkAnswer: (_: string, answer: Promise<unknown>) => answer };
  return new ReplicaSet(
    "a",
    () => endpoints as unknown as Endpoint[],
    () => undefined,
    confirmation as unknown as Confirmation,
    { failoverTimeoutMs: 1000, requestTimeoutMs },
    new AbortController().signal,
  );
}

test("a write returns to the leader after the time to retry", async () => {
  const calls: [string, number][] = [];
  assert.equal(await createReplicas(3_600_000, calls).submit(Uint8Array.of(1), 0), "saved");
  const [first, second] = calls;
  assert.ok(first && second);
  assert.equal(second[0], "leader");
  // A timer counts from the event loop's cached time, which can precede the first call.
  assert.ok(second[1] - first[1] >= RETRY_AFTER_MS / 2);
});

test("a write whose timeout ends before the time to retry fails with that time", async () => {
  await assert.rejects(createReplicas(100, []).submit(Uint8Array.of(1), 0), { code: "overloaded", retryAfterMs: RETRY_AFTER_MS });
});

test("a write waits for a link's rate limit beyond its timeout", async () => {
  assert.equal(await createReplicas(100, [], "rate_limited").submit(Uint8Array.of(1), 0), "saved");
});

test("writes that wait for one destination delay no write to another", async () => {
  const saved: string[] = [];
  const replicas = createReplicaSet(10_000, (_, destination) =>
    destination === "b" && saved.length === 0 ? Promise.reject(createRefusal("overloaded", "b")) : Promise.resolve(String(saved.push(destination))),
  );
  const submitTo = (destination: string) => replicas.submit(Buffer.from(destination), 0, undefined, [destination]);
  await Promise.all([...Array.from({ length: 2000 }, () => submitTo("b")), submitTo("c")]);
  assert.deepEqual([saved[0], saved.length], ["c", 2001]);
});

test("calls that wait for a link delay neither a send nor a call of another application", async () => {
  const saved: string[] = [];
  const replicas = createReplicaSet(10_000, (_, name) =>
    name === "lending" && saved.length < 2 ? Promise.reject(createRefusal("overloaded")) : Promise.resolve(String(saved.push(name))),
  );
  const call = (application: string) => replicas.submit(Buffer.from(application), 0, application);
  await Promise.all([...Array.from({ length: 2000 }, () => call("lending")), replicas.submit(Buffer.from("c"), 0, undefined, ["c"]), call("other")]);
  assert.deepEqual([saved[0], saved[1], saved.length], ["c", "other", 2002]);
});

test("a write to a congested destination waits behind the earlier ones without a try", async () => {
  const tried: string[] = [];
  const replicas = createReplicaSet(3_600_000, (_, transaction) =>
    tried.push(transaction.slice(0, 5)) === 1 ? Promise.reject(createRefusal("overloaded", "b")) : Promise.resolve("saved"),
  );
  const submitLarge = (prefix: string) => replicas.submit(Buffer.from(prefix.padEnd(5 * 2 ** 20)), 0, undefined, ["b"]);
  const first = submitLarge("first");
  await replicas.submit(Buffer.from("other"), 0, undefined, ["c"]).then(() => setImmediate());
  await Promise.all([first, submitLarge("later")]);
  assert.deepEqual(tried, ["first", "other", "first", "later"]);
});
