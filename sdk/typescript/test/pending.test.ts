import assert from "node:assert/strict";
import { test } from "node:test";
import { explainPending } from "../src/client/pending.js";
import type { Registry } from "../src/verifier/registry.js";

test("a deferred message that the destination has dropped waits for the application", async () => {
  const time = new Date(0).toISOString();
  const source = { deferred: true, overdueAt: time, attempts: [{ path: [{ id: 2, from: "a", to: "b" }], height: "1", time }] };
  const getRegistry = () => assert.fail("no hop is in transit");
  for (const [arrival, expectedBlocker] of [
    [{ accepted: true, height: "2", time }, "application"],
    [{ blocked: "the link is paused" }, "link"],
  ] as const) {
    const { blockedBy, late } = await explainPending(getRegistry, source, undefined, () => Promise.resolve(arrival));
    assert.deepEqual([blockedBy, late], [expectedBlocker, true]);
  }
});

test("a paused link behind a ledger that does not answer is named", async () => {
  const path = [
    { id: 2, from: "a", to: "b" },
    { id: 4, from: "b", to: "c" },
  ];
  const { reason = "" } = await explainPending(
    () => assert.fail("no hop is in transit"),
    { attempts: [{ path, height: "1", time: new Date().toISOString() }] },
    undefined,
    ({ to }) => Promise.resolve(to === "b" ? undefined : { blocked: "the link is paused" }),
  );
  assert.match(reason, /unknown whether the message has passed it; the later link b->c accepts nothing/);
});

test("an extended window is no late relay", async () => {
  const registry = {
    records: { links: new Map([[2, { challenge_window_ms: 1000 }]]) },
    resolveLedger: () => ({ finality_delay_ms: 0 }),
  } as unknown as Registry;
  const source = { attempts: [{ path: [{ id: 2, from: "a", to: "b" }], height: "1", time: new Date(0).toISOString() }] };
  const windowEnd = new Date(Date.now() + 3_600_000).toISOString();
  const { blockedBy } = await explainPending(
    () => registry,
    source,
    undefined,
    () => Promise.resolve({ windowEnd }),
  );
  assert.equal(blockedBy, "challenge_window");
});
