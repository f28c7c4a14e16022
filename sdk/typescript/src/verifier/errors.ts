/** A coded refusal. The codes are those of the specification and the API. */
export class HopgateError extends Error {
  override name = "HopgateError";
  /** With `overloaded` or `rate_limited`, unless 0: the time before which the ledger refuses the same write again. */
  retryAfterMs = 0;

  /** `hop` counts from 1, and is 0 if the error names no hop. */
  constructor(
    readonly code: string,
    readonly detail: string,
    readonly hop = 0,
  ) {
    super(hop === 0 ? `${code}: ${detail}` : `${code} at hop ${hop}: ${detail}`);
  }
}

/** Throws a HopgateError unless `condition` holds. */
export function checkRule(condition: unknown, code: string, detail: string, hop = 0): asserts condition {
  if (!condition) throw new HopgateError(code, detail, hop);
}

/** Runs `action`, and replaces the code or the hop of a HopgateError that it throws. */
export function relabelErrors<T>(label: { code?: string; hop?: number }, action: () => T): T {
  try {
    return action();
  } catch (error) {
    throw error instanceof HopgateError ? new HopgateError(label.code ?? error.code, error.detail, label.hop ?? error.hop) : error;
  }
}

/** Quotes the start of untrusted text for an error message. */
export function quoteText(text: string): string {
  return JSON.stringify(text.slice(0, 80));
}
