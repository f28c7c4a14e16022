import assert from "node:assert/strict";
import { test } from "node:test";
import { SequenceSet } from "../src/client/stream-watch.js";

test("a SequenceSet equals the union of its ranges", () => {
  const [set, expected] = [new SequenceSet(), new Set<number>()];
  for (let step = 0; step < 100; step++) {
    const [first, count] = [1 + ((step * 137) % 400), 1 + ((step * step) % 11)];
    set.addRange(BigInt(first), BigInt(first + count));
    for (let offset = 0; offset < count; offset++) expected.add(first + offset);
    for (let sequence = 0; sequence < 420; sequence++) assert.equal(set.hasSequence(BigInt(sequence)), expected.has(sequence));
  }
});
