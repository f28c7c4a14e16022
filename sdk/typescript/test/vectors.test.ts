import assert from "node:assert/strict";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { loadRegistry } from "../src/index.js";
import { Registry, verifyProof } from "../src/verifier/index.js";
import { decodeProof, openJourney } from "../src/verifier/proof.js";
import { applyKnownRevisions, getVectorInput, getVectorProof, readVectorFile, readVectors } from "./fixtures.js";

const genesis = Registry.parseManifest(readVectorFile("manifest.json"));

function applyVectorRevisions(name: string): Registry {
  return decodeProof(getVectorProof(name, "version1")).revisions.reduce((registry, signed) => registry.applyRevision(signed), genesis);
}

for (const directory of [".", "version1"])
  for (const vector of readVectors(directory)) {
    test(`vector ${directory}/${vector.name}`, () => {
      const binary = getVectorInput(vector);
      if (!vector.valid) {
        const known = applyKnownRevisions(genesis, vector.known);
        assert.throws(() => verifyProof(known, binary, vector.expected), { code: vector.code, hop: vector.hop ?? 0 });
        return;
      }
      const text = readVectorFile(`${directory}/json/${vector.name}.json`).toString();
      const document = JSON.parse(text) as { kind: string; message: { id: string }; outcome: { status: string; verdict: string } };
      const report = verifyProof(genesis, new Uint8Array(binary), vector.expected);
      assert.deepEqual(
        [report.kind, report.id, report.status, report.verdict],
        [document.kind, document.message.id, document.outcome.status, document.outcome.verdict],
      );
      assert.deepEqual(verifyProof(genesis, text, vector.expected), report);
      assert.deepEqual(verifyProof(genesis, `\uFEFF\r\n${text.replaceAll("\n", "\r\n")}`, vector.expected), report);
    });
  }

function checkHashes(fileName: string, vectorName: string): void {
  const expected = JSON.parse(readVectorFile(fileName).toString()) as Record<string, unknown> & { hops: Record<string, unknown>[] };
  const proof = decodeProof(getVectorProof(vectorName));
  assert.equal(proof.kind, "journey");
  const { payloadHash, messageDigest, attemptHash, checkpoint, hops } = openJourney(genesis, proof);
  assert.deepEqual([payloadHash, messageDigest, attemptHash, checkpoint.digest].map(bytesToHex), [
    expected.payload_hash,
    expected.message_digest,
    expected.attempt_hash,
    expected.checkpoint_digest,
  ]);
  assert.deepEqual(
    hops.map((hop) => [hop.checkpoint.root, hop.checkpoint.digest, hop.receipt].map(bytesToHex)),
    expected.hops.map((hop) => [hop.root, hop.checkpoint_digest, hop.receipt]),
  );
}

test("intermediate hashes equal hashes.json and linked_hashes.json", () => {
  checkHashes("hashes.json", "executed_4_hops");
  checkHashes("linked_hashes.json", "linked_4_hops");
});

test("known revisions add warnings and refuse a conflicting history", () => {
  const known = applyVectorRevisions("revoked_epoch");
  for (const directory of [".", "version1"]) {
    assert.deepEqual(verifyProof(genesis, getVectorProof("executed_4_hops", directory)).warnings, []);
    assert.match(verifyProof(known, getVectorProof("executed_4_hops", directory)).warnings.join(), /revoked/);
    assert.throws(() => verifyProof(known, getVectorProof("certified_at_later_revision", directory)), { code: "invalid_revision" });
  }
});

test("oversized and deeply nested proofs are refused", () => {
  assert.throws(() => verifyProof(genesis, new Uint8Array(64 * 2 ** 20 + 1)), { code: "too_large" });
  assert.throws(() => verifyProof(genesis, `{"hops":${"[".repeat(100_000)}`), { code: "malformed" });
  assert.throws(() => verifyProof(genesis, `{"hops":[${"0,".repeat(2 ** 18)}0]}`), /too many values/);
});

test("a manifest with a repeated or differently cased key is refused", () => {
  const manifest = readVectorFile("manifest.json").toString();
  assert.throws(
    () => Registry.parseManifest(manifest.replace('"threshold"', '"threshold": 1, "threshold"')),
    /line \d+: key "threshold" is repeated/,
  );
  assert.throws(() => Registry.parseManifest(manifest.replace('"threshold"', '"Threshold"')), /unknown key "Threshold"/);
});

test("a JSON proof with a surrogate without its pair is refused", () => {
  const proof = readVectorFile("json/executed_1_hops.json").toString();
  for (const surrogate of ["\\ud800", "\ud800"]) {
    assert.throws(() => verifyProof(genesis, proof.replace('"channel": "', `"channel": "${surrogate}`)), /malformed: .*surrogate without its pair/);
  }
});

test("a directory with a missing revision is refused", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "hopgate-revisions-"));
  context.after(() => rm(directory, { recursive: true }));
  await writeFile(join(directory, "manifest.json"), readVectorFile("manifest.json"));
  assert.equal((await loadRegistry(directory)).revision, 0);
  await mkdir(join(directory, "revisions"));
  for (const [index, signed] of decodeProof(getVectorProof("certified_at_later_revision", "version1")).revisions.entries()) {
    await writeFile(join(directory, "revisions", `00000${index + 1}.revision`), signed);
  }
  assert.equal((await loadRegistry(directory)).revision, 2);
  await rm(join(directory, "revisions", "000001.revision"));
  await assert.rejects(loadRegistry(directory), /000001\.revision is missing/);
});

test("a branch supersedes those that branches.json lists", () => {
  const vectors = JSON.parse(readVectorFile("branches.json").toString()) as { name: string; revision: string; supersedes: string[] }[];
  const branches = new Map<string, Registry>();
  for (const { name, revision } of vectors) {
    branches.set(name, applyKnownRevisions(branches.get(name.slice(0, -1)) ?? genesis, [revision]));
  }
  const actual = [...branches.values()].map((branch) => [...branches].filter(([, other]) => branch.supersedes(other)).map(([name]) => name));
  assert.deepEqual(
    actual,
    vectors.map(({ supersedes }) => supersedes),
  );
});
