import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { readVectorFile } from "./fixtures.js";

const PACKAGE_DIRECTORY = fileURLToPath(new URL("../../", import.meta.url));

test("package-lock.json records no registry host", () => {
  assert.doesNotMatch(readFileSync(join(PACKAGE_DIRECTORY, "package-lock.json"), "utf8"), /"resolved"/);
});

test("the archive of npm pack installs and verifies a proof", (context) => {
  const cwd = mkdtempSync(join(tmpdir(), "hopgate-package-"));
  context.after(() => {
    rmSync(cwd, { recursive: true });
  });
  const runProgram = (program: string, ...programArguments: string[]) => execFileSync(program, programArguments, { cwd, encoding: "utf8" }).trim();
  writeFileSync(join(cwd, "package.json"), "{}");
  writeFileSync(join(cwd, "manifest.json"), readVectorFile("manifest.json"));
  writeFileSync(join(cwd, "proof.json"), readVectorFile("json/executed_4_hops.json"));
  const archive = runProgram("npm", "pack", "--silent", "--ignore-scripts", PACKAGE_DIRECTORY);
  runProgram("npm", "install", "--silent", "--prefer-offline", "--no-audit", `./${archive}`);
  const script = `
    import { readFileSync } from "node:fs";
    import { loadRegistry } from "@fallowmere/hopgate";
    import { verifyProof } from "@fallowmere/hopgate/verifier";
    console.log(verifyProof(await loadRegistry("."), readFileSync("proof.json")).id);`;
  assert.equal(runProgram("node", "--input-type=module", "--eval", script), "a/e/inbox/7");
});
