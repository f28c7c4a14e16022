// Verifies one base64 proof per line of standard input, and prints one result per line for test/e2e/typescript.
// Further fields of a line are the signed revisions that the verifier knows. A tab may follow, and the expected message in JSON.
import { createInterface } from "node:readline";
import { type Expectation, HopgateError, Registry, verifyProof } from "../src/verifier/index.js";
import { applyKnownRevisions, readVectorFile } from "./fixtures.js";

const genesis = Registry.parseManifest(readVectorFile("manifest.json"));
for await (const line of createInterface({ input: process.stdin })) {
  const [fields = "", expected = "{}"] = line.split("\t");
  const [proof = "", ...revisions] = fields.split(" ");
  try {
    const report = verifyProof(applyKnownRevisions(genesis, revisions), Buffer.from(proof, "base64"), JSON.parse(expected) as Expectation);
    console.log(`valid ${report.kind} ${report.verdict} ${report.warnings.length}\t`);
  } catch (error) {
    if (!(error instanceof HopgateError)) throw error;
    console.log(`${error.code} ${error.hop}\t${JSON.stringify(error.detail)}`);
  }
}
