// A client's files in a network directory.
import { createPrivateKey, type KeyObject } from "node:crypto";
import { existsSync } from "node:fs";
import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { checkRule, quoteText } from "../verifier/errors.js";
import { isValidName } from "../verifier/records.js";
import { Registry } from "../verifier/registry.js";

/** The PKCS #8 encoding of an Ed25519 key up to its seed (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** A client's secrets. The file at `certificatePath` has its certificate and that certificate's key. */
export interface Credentials {
  name: string;
  signingKey: KeyObject;
  certificatePath: string;
}

/** Reads a network directory's manifest and applies its saved revisions. It throws if a revision follows a missing one. */
export async function loadRegistry(directory: string): Promise<Registry> {
  const manifestPath = join(directory, "manifest.json");
  checkRule(existsSync(manifestPath), "invalid_argument", `${directory} has no manifest.json; create a network with \`hopgate init\``);
  // Revisions are saved in order, so counting first tolerates a concurrent writer.
  const revisionsDirectory = join(directory, "revisions");
  const fileNames = existsSync(revisionsDirectory) ? await readdir(revisionsDirectory) : [];
  const fileCount = fileNames.filter((name) => /^\d+\.revision$/.test(name)).length;
  for (let registry = Registry.parseManifest(await readFile(manifestPath)); ;) {
    const path = join(revisionsDirectory, `${String(registry.revision + 1).padStart(6, "0")}.revision`);
    if (registry.revision === fileCount) return registry;
    checkRule(existsSync(path), "invalid_revision", `${path} is missing, and later revisions exist; copy it from the operator`);
    registry = registry.applyRevision(await readFile(path));
  }
}

/** Returns the directory's only client, or else `admin`. */
export async function selectDefaultClient(directory: string): Promise<string> {
  const clientsDirectory = join(directory, "clients");
  const entries = existsSync(clientsDirectory) ? await readdir(clientsDirectory, { withFileTypes: true }) : [];
  const names = entries.filter((entry) => !entry.isFile() && isValidName(entry.name)).map(({ name }) => name);
  if (names.includes("admin")) return "admin";
  checkRule(names.length <= 1, "invalid_argument", `${directory} has the keys of the clients ${names.join(", ")}; select one with the option name`);
  return names[0] ?? "admin";
}

export async function loadCredentials(directory: string, name: string): Promise<Credentials> {
  checkRule(isValidName(name), "invalid_argument", `client name ${quoteText(name)} is invalid`);
  const clientDirectory = join(directory, "clients", name);
  checkRule(
    existsSync(clientDirectory),
    "unauthorized",
    `${directory} has no keys of client ${name}; get them with \`hopgate bundle --client ${name}\``,
  );
  const [keyFile, ...otherKeyFiles] = (await readdir(clientDirectory)).filter((file) => /^[0-9a-f]{64}\.key$/.test(file));
  checkRule(keyFile && otherKeyFiles.length === 0, "malformed", `${clientDirectory} must have exactly one signing key`);
  const seed = /^\s*hopgate-ed25519-seed-v1\s*([0-9a-fA-F]{64})\s*$/.exec(await readFile(join(clientDirectory, keyFile), "utf8"))?.[1];
  checkRule(seed, "malformed", `key file ${keyFile} must hold the line hopgate-ed25519-seed-v1 and 64 hexadecimal digits`);
  const signingKey = createPrivateKey({ key: Buffer.from(PKCS8_PREFIX + seed, "hex"), format: "der", type: "pkcs8" });
  return { name, signingKey, certificatePath: join(clientDirectory, "tls.pem") };
}
