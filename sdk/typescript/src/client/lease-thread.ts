// The thread of a LeaseKeeper. It opens a client only when it is first needed.
import { setTimeout as sleep } from "node:timers/promises";
import { workerData } from "node:worker_threads";
import type { Client } from "./client.js";
import { getRemainingMs, LEASE, type LeaseThreadData, readClocks, recordRenewal, TIMEOUT_MS } from "./lease-keeper.js";

const JOIN_POLL_INTERVAL_MS = 100;

const data = workerData as LeaseThreadData;
const getTimeoutMs = () => Number(Atomics.load(data.shared, TIMEOUT_MS));
let client: Client | undefined;

for (;;) {
  await sleep(Math.min(getTimeoutMs() / 8, 1000) || JOIN_POLL_INTERVAL_MS);
  const lease = Atomics.load(data.shared, LEASE);
  if (lease === 0n || getRemainingMs(data) > (getTimeoutMs() * 2) / 3) continue;
  try {
    client ??= await (await import("./client.js")).Client.open(data.directory, data.options);
    const startedAt = readClocks();
    await client.call(data.ledger, "inbox", JSON.stringify({ action: "commit", group: data.group, lease: Number(lease), cursor: 0 }));
    if (Atomics.load(data.shared, LEASE) === lease) recordRenewal(data, startedAt);
  } catch {
    // The worker's own next call gets the same refusal, and handles it.
  }
}
