// Verifies one base64 proof per line of standard input, and prints one result per line for internal/crosscheck.
import { createInterface } from "node:readline";
import { HopgateError, Registry, verifyProof } from "../src/verifier/index.js";
import { readVectorFile } from "./fixtures.js";

const genesis = Registry.parseManifest(readVectorFile("manifest.json"));
for await (const line of createInterface({ input: process.stdin })) {
  try {
    const report = verifyProof(genesis, Buffer.from(line, "base64"));
    console.log(`valid ${report.kind} ${report.verdict} ${report.warnings.length}\t`);
  } catch (error) {
    if (!(error instanceof HopgateError)) throw error;
    console.log(`${error.code} ${error.hop}\t${JSON.stringify(error.detail)}`);
  }
}
