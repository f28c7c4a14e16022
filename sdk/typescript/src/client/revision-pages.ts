// The pages of ListRevisions.
import { HopgateError } from "../verifier/errors.js";
import type { Registry } from "../verifier/registry.js";
import { decodeBytes, type Responses } from "./responses.js";

const applyRevisions = (current: Registry, revisions: string[]) =>
  revisions.reduce((registry, signed) => registry.applyRevision(decodeBytes(signed)), current);

/** Returns `current` after those of `revisions`, from number `after` + 1 on, that it lacks, or undefined if they do not extend it. */
export function extendRegistry(current: Registry, revisions: string[], after: number): Registry | undefined {
  try {
    return applyRevisions(current, revisions.slice(Math.max(current.revision - after, 0)));
  } catch (error) {
    if (error instanceof HopgateError) return undefined;
    throw error;
  }
}

/** Returns `genesis` after all revisions of `fetchPage`. */
export async function fetchRegistry(genesis: Registry, fetchPage: (request: object) => Promise<unknown>): Promise<Registry> {
  for (let registry = genesis; ;) {
    const { revisions = [] } = (await fetchPage({ after: String(registry.revision) })) as Responses["ListRevisions"];
    if (revisions.length === 0) return registry;
    registry = applyRevisions(registry, revisions);
  }
}
