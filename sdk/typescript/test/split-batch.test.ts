import assert from "node:assert/strict";
import { test } from "node:test";
import { submitInParts } from "../src/client/split-batch.js";
import { HopgateError, UnknownFateError } from "../src/index.js";

/** Submits a batch with one character per message: its channel, or "-" if it is unordered. Returns the parts and each result's code. */
async function runBatch(batch: string, getResult: (index: number) => string | HopgateError) {
  const parts: number[][] = [];
  const channels = Array.from(batch, (channel) => (channel === "-" ? undefined : channel));
  const results = await submitInParts(channels, async (indexes) => {
    parts.push(indexes);
    return Promise.resolve(indexes.map(getResult));
  });
  return { parts: parts.join(" "), codes: results.map((result) => (result instanceof HopgateError ? result.code : result)).join(" ") };
}

const failAt = (failedIndex: number, error: Error) => (index: number) => {
  if (index === failedIndex) throw error;
  return "saved";
};

test("a part has one message per ordered channel, in the order of the batch", async () => {
  assert.deepEqual(await runBatch("a--bab-a", String), { parts: "0,1,2,3 4,5,6 7", codes: "0 1 2 3 4 5 6 7" });
});

test("no message is sent behind a refused one of its channel", async () => {
  const refusals = [new HopgateError("too_large", ""), new HopgateError("backlog_full", ""), new HopgateError("no_path", "")];
  assert.deepEqual(await runBatch("ab-cabc-a", (index) => refusals[index] ?? "saved"), {
    parts: "0,1,2,3 6,7",
    codes: "too_large backlog_full no_path saved paused backlog_full saved saved paused",
  });
});

test("a failed part ends the batch, and only its own messages have an unknown fate", async () => {
  const outage = new HopgateError("unavailable", "");
  assert.deepEqual(await runBatch("aaa-", failAt(1, outage)), { parts: "0 1", codes: "saved unavailable unavailable unavailable" });
  assert.deepEqual(await runBatch("aba", failAt(0, new UnknownFateError(outage))), { parts: "0,1", codes: "unknown_fate unknown_fate unavailable" });
  await assert.rejects(runBatch("aa", failAt(0, outage)), outage);
});
