import assert from "node:assert/strict";
import { createPrivateKey } from "node:crypto";
import { test } from "node:test";
import { LedgerScopes } from "../src/client/scope.js";
import { createProducer, encodeCall, signTransaction } from "../src/client/transaction.js";
import type { Ledger } from "../src/verifier/records.js";
import { readVectorFile } from "./fixtures.js";

type TransactionVector = Record<"name" | "network" | "seed" | "sender" | "key" | "application" | "input" | "transaction", string> &
  Record<"ledger" | "incarnation" | "rules_version" | "time_ms", number>;

for (const vector of JSON.parse(readVectorFile("transactions.json").toString()) as TransactionVector[]) {
  test(`transaction vector ${vector.name}`, () => {
    const signingKey = createPrivateKey({ key: Buffer.from(`302e020100300506032b657004220420${vector.seed}`, "hex"), format: "der", type: "pkcs8" });
    const credentials = { name: vector.sender, signingKey, certificatePath: "" };
    const producer = createProducer(vector.sender, vector.key);
    const ledger = { id: vector.ledger, rules_version: vector.rules_version, incarnation: vector.incarnation } as Ledger;
    const scope = new LedgerScopes().selectScope(ledger, producer);
    const operations = [encodeCall(vector.application, vector.input)];
    const signed = signTransaction(Buffer.from(vector.network, "hex"), credentials, vector.ledger, producer, operations, vector.time_ms, scope);
    assert.equal(Buffer.from(signed).toString("hex"), vector.transaction);
  });
}
