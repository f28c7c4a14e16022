import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";

/** The repository's root, relative to the compiled tests. */
const REPOSITORY_DIRECTORY = fileURLToPath(new URL("../../../../", import.meta.url));

/** An element of proofs.json. */
export interface Vector {
  name: string;
  binary: string;
  valid: boolean;
  code?: string;
  hop?: number;
}

export function readVectorFile(name: string): Buffer {
  return readFileSync(`${REPOSITORY_DIRECTORY}testdata/vectors/${name}`);
}

export const VECTORS = JSON.parse(readVectorFile("proofs.json").toString()) as Vector[];

export function getVectorProof(name: string): Buffer {
  const vector = VECTORS.find((candidate) => candidate.name === name);
  if (!vector) throw new Error(`proofs.json has no vector ${name}`);
  return Buffer.from(vector.binary, "base64");
}
