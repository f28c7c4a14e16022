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

const optimisticRegistry = {
  records: { links: new Map([[2, { challenge_window_ms: 3_600_000 }]]) },
  resolveLedger: () => ({ finality_delay_ms: 0 }),
} as unknown as Registry;

function createAttempt(ageMs: number) {
  const formatTime = (offsetMs: number) => new Date(Date.now() + offsetMs).toISOString();
  return { path: [{ id: 2, from: "a", to: "b" }], height: "1", time: formatTime(-ageMs), expectedBy: formatTime(3_600_000 - ageMs) };
}

test("a cancellation does not move the expected time of the delivery", async () => {
  const [first, latest] = [createAttempt(60_000), createAttempt(0)];
  const source = { attempts: [first, latest], expectedBy: latest.expectedBy, cancelling: true };
  const { expectedBy, reason = "" } = await explainPending(
    () => optimisticRegistry,
    source,
    undefined,
    () => Promise.resolve({}),
  );
  assert.equal(expectedBy?.toISOString(), first.expectedBy);
  assert.match(reason, /still executes the message/);
});

test("only the refusal of the attempt itself is named", async () => {
  const source = { id: "a/b/inbox/1", attempts: [createAttempt(0)], noPath: "the policy allows none" };
  const refusals = [
    { claimedId: "a/b/inbox/2", error: { code: "backlog_full" } },
    { claimedId: source.id, error: { code: "duplicate_batch", hop: 1 } },
    { claimedId: source.id, error: { code: "policy_violation", hop: 1, detail: "text" } },
  ];
  const arrival = { accepted: true, height: "2", time: new Date().toISOString(), refusals };
  const { reason = "" } = await explainPending(
    () => optimisticRegistry,
    source,
    undefined,
    () => Promise.resolve(arrival),
  );
  assert.match(reason, /allows none; b refused the attempt with policy_violation: text$/);
});

test("a withheld message is not traced as dropped", async () => {
  const { blockedBy, reason = "" } = await explainPending(
    () => optimisticRegistry,
    { attempts: [createAttempt(0)], withheld: true },
    undefined,
    () => Promise.resolve({ accepted: true }),
  );
  assert.equal(blockedBy, "retry");
  assert.match(reason, /^the source holds it back [^;]*$/);
});

test("a message that is or was withheld names the stopped link and claims no delivery", async () => {
  const registry = { records: { links: new Map() }, resolveLedger: () => ({ finality_delay_ms: 0 }) } as unknown as Registry;
  const attempt = { ...createAttempt(0), kind: "cancel" };
  for (const withheld of [true, false]) {
    const source = { attempts: [attempt], withheld, cancelling: true, stoppedLink: { id: 2, from: "a", to: "b" } };
    const {
      late,
      blockedBy,
      reason = "",
    } = await explainPending(
      () => registry,
      source,
      undefined,
      () => Promise.resolve({}),
    );
    assert.deepEqual([late, blockedBy], [true, "relay"]);
    assert.match(reason, /a->b is reported as stopped.*a cancellation is requested/);
    assert.doesNotMatch(reason, /still executes/);
  }
});

test("a closed channel is named with its failed message", async () => {
  const source = { attempts: [createAttempt(0)], channelClosedBy: "a/b/inbox/1" };
  const { blockedBy, reason = "" } = await explainPending(
    () => optimisticRegistry,
    source,
    undefined,
    () => Promise.resolve({}),
  );
  assert.equal(blockedBy, "channel_closed");
  assert.match(reason, /^a\/b\/inbox\/1 has failed/);
});
