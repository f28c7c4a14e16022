import assert from "node:assert/strict";
import { test } from "node:test";
import { UnknownFateError } from "../src/client/failover.js";
import { EarlierWriteUnknownError, KeyFates } from "../src/client/key-fates.js";
import { ChannelGapError } from "../src/client/ordering.js";
import { HopgateError } from "../src/verifier/errors.js";

const outage = new HopgateError("unavailable", "connection refused");

const failWrite = (fates: KeyFates, keys: string[], error: HopgateError) => fates.runWrite("a", undefined, keys, () => Promise.reject(error));

test("a message's own key has an unknown fate until the ledger returns its result", async () => {
  const fates = new KeyFates();
  await assert.rejects(failWrite(fates, ["key 1", "key 2"], new UnknownFateError(outage)), UnknownFateError);
  await assert.rejects(failWrite(fates, ["key 3", "key 2"], outage), UnknownFateError);
  const refusals = [new HopgateError("no_path", "refused"), new HopgateError("paused", "not run: fenced"), new HopgateError("rate_limited", "later")];
  const results = await fates.runWrite("a", undefined, ["key 1", "key 2", "key 3"], () => Promise.resolve(refusals));
  assert.deepEqual(
    results.map(({ constructor }) => constructor),
    [HopgateError, UnknownFateError, EarlierWriteUnknownError],
  );
  await assert.rejects(failWrite(fates, ["key 1"], outage), { constructor: EarlierWriteUnknownError, code: "unavailable" });
});

test("only the first write of a generated key has no earlier one", async () => {
  const fates = new KeyFates();
  fates.addGeneratedKey("key");
  await assert.rejects(failWrite(fates, ["key"], outage), outage);
  await assert.rejects(failWrite(fates, ["key"], outage), EarlierWriteUnknownError);
});

test("the conflict of another key says nothing about this one", async () => {
  const [fates, conflict] = [new KeyFates(), new HopgateError("idempotency_conflict", "other contents")];
  await assert.rejects(failWrite(fates, ["key"], conflict), conflict);
  await assert.rejects(failWrite(fates, ["key"], new ChannelGapError(conflict)), EarlierWriteUnknownError);
});

test("the stored backlog_full of rules version 4 is definite", async () => {
  const backlogDetail = "a holds 9 bytes of unsettled messages, its limit is 9; retry when they have settled";
  const details = [backlogDetail, `not stored for its key: ${backlogDetail}`, "the ledger remembers 9 producers already"];
  const refusals = details.map((detail) => new HopgateError("backlog_full", detail));
  const results = await new KeyFates().runWrite("a", undefined, ["key 1", "key 2", "key 3"], () => Promise.resolve(refusals));
  assert.deepEqual(
    results.map(({ constructor }) => constructor),
    [HopgateError, EarlierWriteUnknownError, EarlierWriteUnknownError],
  );
});
