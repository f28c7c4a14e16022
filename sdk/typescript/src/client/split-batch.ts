// Below rules version 4, a ledger can refuse an ordered message of a transaction, and save the next one of its channel.
// So a batch takes consecutive transactions there, each with at most one message per ordered channel.
import { HopgateError } from "../verifier/errors.js";
import { UnknownFateError } from "./failover.js";
import { isTransientRefusal } from "./ordering.js";

/** Returns what a ledger with fences answers to the messages behind `refusal` in its channel. */
function createFenceError(refusal: HopgateError): HopgateError {
  const code = isTransientRefusal(refusal) || refusal.code === "rolled_back" ? refusal.code : "paused";
  return new HopgateError(code, "not run: an earlier ordered message was refused; send that one again first");
}

/**
 * Submits a batch in parts, and returns the result of each message. `channels` has each message's ordered channel, if any.
 * `submitPart` submits the messages at `indexes` in one transaction. This function throws only if no message can have been saved.
 */
export async function submitInParts<T>(
  channels: readonly (string | undefined)[],
  submitPart: (indexes: number[]) => Promise<(T | HopgateError)[]>,
): Promise<(T | HopgateError)[]> {
  const results = new Array<T | HopgateError>(channels.length);
  const fences = new Map<string | undefined, HopgateError>();
  for (let next = 0; next < channels.length;) {
    const [start, indexes, partChannels] = [next, [] as number[], new Set<string>()];
    for (; next < channels.length; next++) {
      const [channel, fence] = [channels[next], fences.get(channels[next])];
      if (channel !== undefined && partChannels.has(channel)) break;
      if (fence) {
        results[next] = fence;
        continue;
      }
      indexes.push(next);
      if (channel !== undefined) partChannels.add(channel);
    }
    if (indexes.length === 0) break;
    try {
      const partResults = await submitPart(indexes);
      for (const [offset, index] of indexes.entries()) {
        const result = (results[index] = partResults[offset] as T | HopgateError);
        if (result instanceof HopgateError && channels[index] !== undefined) fences.set(channels[index], createFenceError(result));
      }
    } catch (error) {
      if (start === 0 && !(error instanceof UnknownFateError)) throw error;
      const failure = error instanceof HopgateError ? error : new UnknownFateError(new HopgateError("internal", String(error)));
      for (const index of indexes) results[index] = failure;
      // A recovery saves only the messages of this part, so the later ones must not report an unknown fate.
      const { code, detail } = failure instanceof UnknownFateError ? failure.cause : failure;
      return results.fill(new HopgateError(code, `not sent, because an earlier message of its batch has failed (${detail})`), next);
    }
  }
  return results;
}
