import assert from "node:assert/strict";
import { test } from "node:test";
import type { Confirmation } from "../src/client/confirmation.js";
import type { Endpoint } from "../src/client/endpoint.js";
import { ReplicaSet } from "../src/client/failover.js";
import { HopgateError } from "../src/verifier/errors.js";

test("a subscription backs off after streams that end right after their first message", async (context) => {
  const startedAt = process.hrtime.bigint();
  context.mock.method(performance, "now", () => 0); // No stream lasts, however slow the machine is.
  const endpoint = {
    name: "replica",
    *follow() {
      yield "heartbeat";
      throw new HopgateError("unavailable", "the stream has ended");
    },
  };
  const replicas = new ReplicaSet(
    "a",
    () => [endpoint] as unknown as Endpoint[],
    () => undefined,
    { checkReplica: () => Promise.resolve() } as unknown as Confirmation,
    { failoverTimeoutMs: 1000, requestTimeoutMs: 1000 },
    new AbortController().signal,
  );
  const messages = replicas.follow("FollowLog", () => ({}));
  for (let count = 0; count < 11; count++) await messages.next();
  // The ten delays are 0 to 90 ms, and 450 ms in total.
  assert.ok(process.hrtime.bigint() - startedAt >= 300_000_000n);
});
