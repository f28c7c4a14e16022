import assert from "node:assert/strict";
import { test } from "node:test";
import { GroupWorker, type InboxConnection } from "../src/client/consume.js";
import type { LeaseKeeper } from "../src/client/lease-keeper.js";

/** Returns the timeouts of a worker's joins. Each of its calls takes the next of `callDurationsMs` on a mocked clock, and asks for a join. */
async function listJoinTimeouts(blockIntervalMs: number, callDurationsMs: number[], setClock: (timeMs: number) => void): Promise<number[]> {
  const timeoutsMs: number[] = [];
  let timeMs = 0;
  const call = (input: string) => {
    const { timeout_ms } = JSON.parse(input) as { timeout_ms?: number };
    if (timeout_ms) setClock((timeMs += callDurationsMs[timeoutsMs.push(timeout_ms) - 1] ?? 0));
    const committed = timeoutsMs.length < callDurationsMs.length ? 0 : 1;
    return Promise.resolve({ sent: [], output: Buffer.from(JSON.stringify({ lease: 1, should_rejoin: true, committed, last: 1 })) });
  };
  const keeper = { recordRenewal: () => undefined, close: () => Promise.resolve() } as unknown as LeaseKeeper;
  const inbox = { call, startLeaseKeeper: () => keeper } as unknown as InboxConnection;
  setClock(0);
  const ledger = { finality_delay_ms: 100, block_interval_ms: blockIntervalMs };
  await new GroupWorker(inbox, "g", () => undefined, { workerTimeoutMs: 2000, stopAtEnd: true }, ledger).run();
  return timeoutsMs;
}

test("a lease outlasts the calls that renew it", async (context) => {
  let clockMs = 0;
  context.mock.method(process.hrtime, "bigint", () => BigInt(clockMs) * 1_000_000n);
  const setClock = (timeMs: number) => (clockMs = timeMs);
  assert.deepEqual(await listJoinTimeouts(5000, [0], setClock), [41_200]);
  assert.deepEqual(await listJoinTimeouts(0, [5000, 5000, 200, 200], setClock), [2200, 2200, 11_000, 2200]);
});
