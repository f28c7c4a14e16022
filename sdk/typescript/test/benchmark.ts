// Measures verification, and sends on the demo network that test/e2e/typescript starts. Argument: the network directory.
import { Client, HopgateError, Registry, verifyProof } from "../src/index.js";
import { getVectorProof, readVectorFile } from "./fixtures.js";

const RUN_COUNT = 3;
const RUN_DURATION_MS = 3000;
const VERIFICATION_COUNT = 31;

function measureVerification(label: string, proof: Uint8Array): void {
  const genesis = Registry.parseManifest(readVectorFile("manifest.json"));
  const durations = Array.from({ length: VERIFICATION_COUNT }, () => {
    const start = performance.now();
    verifyProof(genesis, proof);
    return performance.now() - start;
  });
  console.log(`verify 4 hops, ${label}: median ${durations.sort((left, right) => left - right)[VERIFICATION_COUNT >> 1]?.toFixed(1) ?? ""} ms`);
}

async function measureSends(client: Client, concurrency: number, batchSize: number): Promise<number> {
  const batch = Array.from({ length: batchSize }, () => ({ destination: "hub", payload: new Uint8Array(256) }));
  const start = performance.now();
  let savedCount = 0;
  await Promise.all(
    Array.from({ length: concurrency }, async () => {
      while (performance.now() - start < RUN_DURATION_MS) {
        for (const result of await client.sendBatch("alpha", batch)) {
          if (result instanceof HopgateError) throw result;
          savedCount++;
        }
      }
    }),
  );
  return Math.round((1000 * savedCount) / (performance.now() - start));
}

measureVerification("binary", getVectorProof("executed_4_hops"));
measureVerification("JSON", readVectorFile("json/executed_4_hops.json"));
const client = await Client.open(process.argv[2] ?? "");
try {
  for (const [concurrency, batchSize] of [
    [1, 1],
    [1000, 1],
    [16, 1000],
  ] as const) {
    const rates = [];
    for (let run = 0; run < RUN_COUNT; run++) rates.push(await measureSends(client, concurrency, batchSize));
    console.log(`${concurrency} in flight, ${batchSize} per transaction: ${rates.join(", ")} messages/s`);
  }
} finally {
  client.close();
}
