// Runs the cases that the Go SDK runs too.
import assert from "node:assert/strict";
import { test } from "node:test";
import { ChannelGaps, selectAction } from "../src/client/ordering.js";
import { HopgateError } from "../src/verifier/errors.js";
import { readVectorFile } from "./fixtures.js";

const { actions, gaps } = JSON.parse(readVectorFile("../ordering.json").toString()) as {
  actions: { refusal: string; detail?: string; is_unsaved: boolean; has_key: boolean; expected: string }[];
  gaps: Record<string, { event: "gap" | "answer" | "resume" | "reconcile" | "send"; key?: string; code?: string }[]>;
};

test("a recovery selects the action of the Go SDK", () => {
  for (const { refusal, detail = "", is_unsaved, has_key, expected } of actions) {
    assert.equal(selectAction(refusal ? new HopgateError(refusal, detail) : undefined, is_unsaved, has_key), expected, refusal);
  }
});

for (const [name, steps] of Object.entries(gaps)) {
  test(name, () => {
    const channels = new ChannelGaps();
    for (const { event, key, code } of steps) {
      const admitWrite = channels.admitWrite.bind(channels, "orders", key);
      if (event === "gap") channels.addGap("orders", new HopgateError(code ?? "", "refused"), key);
      else if (event === "answer") channels.recordKeyedAnswer("orders", key ?? "");
      else if (event === "resume") channels.resume("orders");
      else if (event === "reconcile") channels.reconcile();
      else if (code) assert.throws(admitWrite, { code });
      else assert.doesNotThrow(admitWrite);
    }
  });
}
