import assert from "node:assert/strict";
import { test } from "node:test";
import type { Confirmation } from "../src/client/confirmation.js";
import { convertRpcError, type Endpoint } from "../src/client/endpoint.js";
import { ReplicaSet } from "../src/client/failover.js";

const RETRY_AFTER_MS = 640;

/** Returns a refusal with `code` in field 1 and RETRY_AFTER_MS in field 5. */
function createRefusal(code: string) {
  const encoded = Buffer.concat([Uint8Array.of(0x0a, code.length), Buffer.from(code), Uint8Array.of(0x28, 0x80, 0x05)]);
  return convertRpcError({ code: "resource_exhausted", details: [{ type: "hopgate.v1.Error", value: encoded.toString("base64") }] });
}

/** Returns replicas of which the first refuses one write. `calls` gets the name and the time of each call. */
function createReplicas(requestTimeoutMs: number, calls: [string, number][], code = "overloaded"): ReplicaSet {
  const endpoints = ["leader", "follower"].map((name) => ({
    name,
    call: () => (calls.push([name, performance.now()]) === 1 ? Promise.reject(createRefusal(code)) : Promise.resolve("saved")),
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
