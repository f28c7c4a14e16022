import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as yieldToEvents } from "node:timers/promises";
import { Confirmation } from "../src/client/confirmation.js";
import { type Endpoint, ReplicaError } from "../src/client/endpoint.js";
import { ReplicaSet, UnknownFateError } from "../src/client/failover.js";

function createReplicas(call: () => Promise<unknown>): ReplicaSet {
  const endpoints = [{ call } as unknown as Endpoint];
  const confirmation = new Confirmation(60_000, () => Promise.resolve());
  confirmation.recordPoll(performance.now());
  return new ReplicaSet(
    "alpha",
    () => endpoints,
    () => undefined,
    confirmation,
    { failoverTimeoutMs: 1000, requestTimeoutMs: 0 },
    new AbortController().signal,
  );
}

test("requests in flight are bounded by count and by bytes", async () => {
  let [count, peakCount] = [0, 0];
  const replicas = createReplicas(async () => {
    peakCount = Math.max(peakCount, ++count);
    await yieldToEvents();
    count--;
  });
  for (const [expectedCount, request] of [
    [768, () => replicas.submit(new Uint8Array(1), 0)],
    [8, () => replicas.submit(new Uint8Array(2 ** 20), 0)],
    [192, () => replicas.read("Query", {})],
  ] as const) {
    peakCount = 0;
    await Promise.all(Array.from({ length: 3 * expectedCount }, request));
    assert.equal(peakCount, expectedCount);
  }
});

test("writes that wait behind an outage fail unsent", async () => {
  const replicas = createReplicas(async () => {
    await yieldToEvents();
    throw new ReplicaError("unavailable", "no answer", true);
  });
  const errors = await Promise.all(Array.from({ length: 2000 }, () => replicas.submit(new Uint8Array(1), 0).catch((error: unknown) => error)));
  assert.equal(errors.filter((error) => error instanceof UnknownFateError).length, 768);
  assert.match(String(errors.at(-1)), /not sent/);
});
