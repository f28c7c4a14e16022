// The client for Node.js, with the verifier.
export { Client, type ClientOptions, type WriteOptions } from "./client/client.js";
export type { ConsumeOptions, GroupEntry } from "./client/consume.js";
export type { MessageOptions } from "./client/digests.js";
export { loadRegistry } from "./client/directory.js";
export { UnknownFateError } from "./client/failover.js";
export { EarlierWriteUnknownError } from "./client/key-fates.js";
export type { CallResult, InboxEntry, InboxGroup, Outcome, OutcomePage, Pending, SettledOutcome } from "./client/responses.js";
export type { ListedMessage, ListGap, MessagePage, MessageFilter } from "./client/message-list.js";
export type { Message, Policy, Reconciliation } from "./client/transaction.js";
export type { Channel } from "./client/unknown-fates.js";
export * from "./verifier/index.js";
