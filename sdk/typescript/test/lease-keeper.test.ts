import assert from "node:assert/strict";
import { test } from "node:test";
import { LeaseKeeper, readClocks } from "../src/client/lease-keeper.js";

const HOUR_MS = 3_600_000;

await test("a lease expires while the machine is suspended", (t) => {
  const keeper = new LeaseKeeper({ directory: "", options: {}, ledger: "a", group: "g" });
  t.after(() => keeper.close());
  keeper.recordRenewal(0, HOUR_MS, readClocks());
  assert.equal(keeper.mayHaveExpired(), false);
  // A suspension advances only the wall clock.
  t.mock.timers.enable({ apis: ["Date"], now: Date.now() + 2 * HOUR_MS });
  assert.equal(keeper.mayHaveExpired(), true);
});
