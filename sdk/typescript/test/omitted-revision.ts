// Tests a client whose revision 1 the ledgers a and b lack, on the network that test/e2e/typescript starts.
// Arguments: the network directory, the hopgate binary and the client's bundle.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, loadRegistry } from "../src/index.js";
import { directory, runCommand } from "./commands.js";

const bundle = process.argv[4] ?? "";

for (const command of ["registry move-sequencer b", "client add shop", "registry move-sequencer a"]) {
  test(`a client drops its omitted revision after ${command}`, { timeout: 180_000 }, async (context) => {
    await runCommand(command);
    const client = await Client.open(bundle);
    context.after(() => {
      client.close();
    });
    const id = await client.send("a", { destination: "b", payload: "x" });
    await client.waitForOutcome(id);
    assert.equal((await client.getProof(id)).report.verdict, "executed");
    assert.deepEqual(client.registry.revisionHashes, (await loadRegistry(directory)).revisionHashes);
  });
}
