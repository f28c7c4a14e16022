// The offline verifier. It has no dependency on Node.js, so it also runs in browsers.
export { HopgateError } from "./errors.js";
export type { Expectation } from "./expectation.js";
export { Registry } from "./registry.js";
export type { Attempt, Verdict } from "./values.js";
export { type HopReport, type JourneyReport, type Report, type StatusReport, verifyProof } from "./verify.js";
