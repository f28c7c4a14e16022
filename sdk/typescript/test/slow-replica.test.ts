import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Confirmation } from "../src/client/confirmation.js";
import { type Endpoint, ReplicaError } from "../src/client/endpoint.js";
import { ReplicaSet } from "../src/client/failover.js";

/** Returns replicas a-r1 to a-r3, which name `leaderName` and answer with their own names. a-r1 answers nothing but its streams until it is closed. */
function createReplicas(leaderName: string): ReplicaSet {
  const closer = new AbortController();
  const closed = new Promise((_, reject) => {
    closer.signal.addEventListener("abort", () => {
      reject(new ReplicaError("unavailable", "the connection is closed", true));
    });
  });
  const endpoints = ["a-r1", "a-r2", "a-r3"].map((name) => ({
    name,
    leaderName,
    call: () => (name === "a-r1" ? closed : Promise.resolve({ name, leader: leaderName })),
    async *follow() {
      for (;;) yield await sleep(10, name);
    },
    close: () => {
      closer.abort();
    },
  }));
  const confirmation = { checkAnswer: (_: string, answer: Promise<unknown>) => answer, checkReplica: () => undefined, recordPoll: () => undefined };
  return new ReplicaSet(
    "a",
    () => endpoints as unknown as Endpoint[],
    () => undefined,
    confirmation as unknown as Confirmation,
    { failoverTimeoutMs: 100, requestTimeoutMs: 3_600_000 },
    new AbortController().signal,
  );
}

test("a stream leaves a replica that answers later than its peers", { timeout: 60_000 }, async () => {
  let source: unknown;
  for await (source of createReplicas("a-r1").follow("FollowLog", () => ({}))) if (source !== "a-r1") break;
  assert.equal(source, "a-r2");
});

test("the first write goes to the leader that the poll names", { timeout: 60_000 }, async () => {
  const replicas = createReplicas("a-r3");
  await replicas.poll((read) => read("ListRevisions", {}).then(() => undefined));
  assert.deepEqual(await replicas.submit(Uint8Array.of(1), 0), { name: "a-r3", leader: "a-r3" });
});

test("a write leaves a silent leader that is replaced, long before its finality", { timeout: 60_000 }, async (context) => {
  const keepAlive = setInterval(() => undefined, 1000); // A real write has an open connection.
  context.after(() => {
    clearInterval(keepAlive);
  });
  assert.deepEqual(await createReplicas("a-r2").submit(Uint8Array.of(1), 3_600_000), { name: "a-r2", leader: "a-r2" });
});
