import assert from "node:assert/strict";
import { test } from "node:test";
import { UnknownFateError } from "../src/client/failover.js";
import { createResubmission } from "../src/client/resend.js";
import { UnknownFates } from "../src/client/unknown-fates.js";
import { HopgateError } from "../src/verifier/errors.js";

test("a refused resend blocks only its own channel", async () => {
  const fates = new UnknownFates();
  const refusal = new HopgateError("backlog_full", "b is down");
  let resendResult: unknown = refusal;
  const operations = ["b", "c"].map((channel) => ({ channel, encoded: new Uint8Array() }));
  const resubmit = createResubmission(
    operations,
    () => Promise.resolve([refusal, "saved"]),
    () => {
      const results = [resendResult];
      return () => Promise.resolve(results);
    },
  );
  const loseResponse = () => Promise.reject(new UnknownFateError(new HopgateError("unavailable", "no answer")));
  await assert.rejects(
    fates.submitInOrder(new Set(["b", "c"]), undefined, loseResponse, () => resubmit),
    UnknownFateError,
  );
  const sendOrdered = (channel: string) => fates.submitInOrder(new Set([channel]), undefined, () => Promise.resolve("saved"));
  const results = await Promise.allSettled([sendOrdered("c"), sendOrdered("b")]);
  assert.deepEqual(
    results.map(({ status }) => status),
    ["fulfilled", "rejected"],
  );
  await assert.rejects(sendOrdered("b"), { code: "backlog_full" });
  resendResult = "saved";
  assert.equal(await sendOrdered("b"), "saved");
});
