// The thread of a LeaseKeeper. It opens a client only when it is first needed.
import { setTimeout as sleep } from "node:timers/promises";
import { workerData } from "node:worker_threads";
import type { Client } from "./client.js";
import { getRemainingMs, LEASE, type LeaseThreadData, readClocks, recordRenewal } from "./lease-keeper.js";

const data = workerData as LeaseThreadData;
let client: Client | undefined;

for (;;) {
  await sleep(Math.min(data.leaseTimeoutMs / 8, 1000));
  const lease = Atomics.load(data.shared, LEASE);
  if (lease === 0n || getRemainingMs(data) > (data.leaseTimeoutMs * 2) / 3) continue;
  try {
    client ??= await (await import("./client.js")).Client.open(data.directory, data.options);
    const startedAt = readClocks();
    await client.call(data.ledger, "inbox", JSON.stringify({ action: "commit", group: data.group, lease: Number(lease), cursor: 0 }));
    if (Atomics.load(data.shared, LEASE) === lease) recordRenewal(data, startedAt);
  } catch {
    // The worker's own next call gets the same refusal, and handles it.
  }
}
