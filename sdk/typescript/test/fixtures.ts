import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import type { Expectation, Registry } from "../src/verifier/index.js";

/** The repository's root, relative to the compiled tests. */
const REPOSITORY_DIRECTORY = fileURLToPath(new URL("../../../../", import.meta.url));

/** An element of proofs.json. */
export interface Vector {
  name: string;
  /** The proof in base64, unless `text` has it. */
  binary?: string;
  text?: string;
  /** The signed revisions that the verifier knows, in base64. */
  known?: string[];
  expected?: Expectation;
  valid: boolean;
  rule?: string;
  code?: string;
  hop?: number;
}

export function readVectorFile(name: string): Buffer {
  return readFileSync(`${REPOSITORY_DIRECTORY}testdata/vectors/${name}`);
}

/** Reads proofs.json in `directory`, which is relative to the vectors. */
export function readVectors(directory = "."): Vector[] {
  return JSON.parse(readVectorFile(`${directory}/proofs.json`).toString()) as Vector[];
}

export function getVectorInput({ binary = "", text }: Vector): Buffer {
  return text === undefined ? Buffer.from(binary, "base64") : Buffer.from(text);
}

export function getVectorProof(name: string, directory = "."): Buffer {
  const vector = readVectors(directory).find((candidate) => candidate.name === name);
  if (!vector) throw new Error(`proofs.json has no vector ${name}`);
  return getVectorInput(vector);
}

/** Applies signed revisions in base64. */
export function applyKnownRevisions(genesis: Registry, revisions: string[] = []): Registry {
  return revisions.reduce((registry, signed) => registry.applyRevision(Buffer.from(signed, "base64")), genesis);
}
