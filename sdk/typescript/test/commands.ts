// An operator's commands, for a script whose arguments are the network directory and the hopgate binary.
import { execFile } from "node:child_process";
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";

export const [directory = "", executable = ""] = process.argv.slice(2);
export const runCommand = (line: string) => promisify(execFile)(executable, ["--dir", directory, ...line.split(" ")]);

/** For a client whose write a restored ledger must refuse. After a try that has timed out, that refusal is an unknown fate instead. */
export const NO_FAILOVER_OPTIONS = { requestTimeoutMs: 60_000, failoverTimeoutMs: 60_000 };

/** Stops `ledger`, and replaces its replicas' directories under `target` by those under `source`. */
export async function copyData(ledger: string, source: string, target: string): Promise<void> {
  await runCommand(`down ${ledger}`);
  for (const replica of [1, 2, 3, 4].map((number) => `${ledger}-r${number}`)) {
    await rm(join(directory, target, replica), { recursive: true, force: true });
    await cp(join(directory, source, replica), join(directory, target, replica), { recursive: true });
  }
}

export async function restoreLedger(ledger: string): Promise<void> {
  await copyData(ledger, "backup", "data");
  await runCommand(`ledger restore ${ledger}`);
  await runCommand("up");
}
