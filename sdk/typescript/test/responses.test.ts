import assert from "node:assert/strict";
import { test } from "node:test";
import { convertOutcome } from "../src/client/responses.js";

test("every execution without its record has an unknown result", () => {
  const marks = (["executed", "application_error", "expired"] as const).map((verdict) => convertOutcome(verdict).resultUnknown);
  assert.deepEqual(marks, [true, true, undefined]);
});
