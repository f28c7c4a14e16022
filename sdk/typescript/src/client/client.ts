import { resolve } from "node:path";
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { checkRule, HopgateError, quoteText } from "../verifier/errors.js";
import { decodeProof } from "../verifier/proof.js";
import type { Ledger } from "../verifier/records.js";
import type { Registry } from "../verifier/registry.js";
import { type Report, verifyProof } from "../verifier/verify.js";
import { Writer } from "../verifier/wire.js";
import { CertificateFile } from "./certificate.js";
import { Confirmation } from "./confirmation.js";
import { callGroup, type ConsumeOptions, type GroupEntry, GroupWorker, type InboxConnection } from "./consume.js";
import { checkSourceDigest, type MessageOptions, type MessageQuery, SentDigests } from "./digests.js";
import { type Credentials, loadCredentials, loadRegistry, selectDefaultClient } from "./directory.js";
import { Endpoint } from "./endpoint.js";
import { isRetryable, type PollResult, ReplicaSet, type Timeouts } from "./failover.js";
import { generateKey } from "./generated-key.js";
import { checkKeys, checkTexts, convertCursor, convertToBytes, copyInput } from "./input.js";
import { KeyFates } from "./key-fates.js";
import { LeaseKeeper } from "./lease-keeper.js";
import { LedgerClocks } from "./ledger-time.js";
import { buildListRequest, convertMessagePage, type MessagePage, type MessageFilter } from "./message-list.js";
import { ChannelGapError } from "./ordering.js";
import { explainPending, explainUnknownOutcome } from "./pending.js";
import { createResubmission, PRODUCER_RETENTION_MS, type Submission } from "./resend.js";
import {
  type CallResult,
  convertInboxEntry,
  convertInboxGroup,
  convertOperationResult,
  convertOutcome,
  convertOutcomePage,
  decodeBytes,
  type InboxEntry,
  type InboxGroup,
  type Outcome,
  type OutcomePage,
  type Pending,
  type Responses,
} from "./responses.js";
import { extendRegistry, fetchRegistry } from "./revision-pages.js";
import { LedgerScopes, MAX_REPORT_AGE_MS } from "./scope.js";
import { submitInParts } from "./split-batch.js";
import {
  createProducer,
  encodeCall,
  encodeKeyedSend,
  encodeReconcile,
  encodeSend,
  type Message,
  type Producer,
  type Reconciliation,
  signTransaction,
  VALIDITY_MS,
} from "./transaction.js";
import { describeWithoutSource, INCARNATION_SPAN, type SourceFailure } from "./unconfirmed.js";
import { type Channel, encodeChannel, listOrderedChannels, UnknownFates } from "./unknown-fates.js";
import { OutcomeWaits } from "./waits.js";

/** Times `failoverTimeoutMs`, how long a status waits for a ledger on the path. */
const TRACE_TIMEOUT_FACTOR = 3;
const REVISION_POLL_INTERVAL_MS = 30_000;
/** The age of a ledger's last poll from which a request waits for the next one. */
const MAX_POLL_AGE_MS = REVISION_POLL_INTERVAL_MS + 5000;
/** Bounds how long a source that is down delays the error for the proof of an undecided message with a known digest. */
const MAX_RESOLUTION_WAIT_MS = 1000;
const DISCOVERY_INTERVAL_MS = 1000;
const DISCOVERY_BATCH_SIZE = 5;
/** The refusals of a transaction whose time of signing is far ahead of the ledger's time, or far behind it. */
const CLOCK_REFUSAL_CODES = ["invalid_argument", "transaction_expired"];

export interface ClientOptions extends Partial<Timeouts> {
  /** The client whose keys are used. The default is the directory's only client, or else `admin`. */
  name?: string;
}

export interface WriteOptions {
  /**
   * Makes a repeat of the same write return the first result, from any process of this client, for at least 24 hours.
   * Take it from `newIdempotencyKey`: a ledger takes any other key for a new one after that time.
   */
  idempotencyKey?: string;
  /**
   * A result of `getKeyTime` from before the first use of a free-text `idempotencyKey`. A restored ledger needs it to tell a new key
   * from one of its lost blocks.
   */
  keyCreatedAt?: Date;
}

/** A connection to a network. Refusals are HopgateErrors. */
export class Client {
  #registry: Registry;
  readonly #certificate: CertificateFile;
  readonly #closer = new AbortController();
  /** The key is a replica's name and address. */
  readonly #endpoints = new Map<string, Endpoint>();
  readonly #replicaSets = new Map<number, ReplicaSet>();
  #nextDiscoveryAt = 0;
  readonly #confirmation = new Confirmation(2 * REVISION_POLL_INTERVAL_MS, () => this.#pollAnyLedger());
  readonly #revisionPolls = new Map<number, { startedAt: number; firstDone: Promise<unknown> }>();
  /** Producers without a transaction in flight, by ledger. Reusing them bounds what a ledger must remember. */
  readonly #idleProducers = new Map<number, Producer[]>();
  readonly #unknownFates = new Map<number, UnknownFates>();
  readonly #keyFates = new KeyFates();
  /** The batches in progress, each with the name of its source. */
  readonly #pendingBatches = new Map<Promise<unknown>, string>();
  readonly #sentDigests = new SentDigests();
  readonly #clocks = new LedgerClocks();
  readonly #scopes = new LedgerScopes();
  readonly #waits = new OutcomeWaits({
    closed: this.#closer.signal,
    followSequences: (ledger, buildRequest, signal) => this.#follow(ledger, "FollowSequences", buildRequest, signal),
    readDecisions: (ledger, requests) => this.#read(ledger, "GetDestinationStatuses", { requests }),
    readSettlements: (ledger, ids) => this.#read(ledger, "GetSettlements", { ids }),
  });

  private constructor(
    registry: Registry,
    private readonly credentials: Credentials,
    private readonly timeouts: Timeouts,
    private readonly directory: string,
  ) {
    this.#registry = registry;
    this.#certificate = new CertificateFile(credentials.certificatePath, registry.authority);
  }

  /** Reads a network directory. Connections are made when they are first needed. */
  static async open(directory: string, options: ClientOptions = {}): Promise<Client> {
    checkKeys("the options", options, ["name", "failoverTimeoutMs", "requestTimeoutMs"]);
    const { name = await selectDefaultClient(directory), failoverTimeoutMs = 1000, requestTimeoutMs = 20_000 } = options;
    return new Client(
      await loadRegistry(directory),
      await loadCredentials(directory, name),
      { failoverTimeoutMs, requestTimeoutMs },
      resolve(directory),
    );
  }

  /** The latest registry that the client knows. */
  get registry(): Registry {
    return this.#registry;
  }

  /** Closes every connection. Requests in flight reject. */
  close(): void {
    this.#closer.abort();
    for (const endpoint of this.#endpoints.values()) endpoint.close();
  }

  #getEndpoint(name: string): Endpoint {
    const address = this.#registry.records.processes.get(name)?.api_address ?? "";
    const key = `${name} ${address}`;
    let endpoint = this.#endpoints.get(key);
    if (!endpoint) {
      endpoint = new Endpoint(name, address, this.#certificate, () => getGeneration(this.#registry, name));
      this.#endpoints.set(key, endpoint);
    }
    return endpoint;
  }

  #getReplicas(ledger: Ledger): ReplicaSet {
    let replicas = this.#replicaSets.get(ledger.id);
    if (!replicas) {
      const members = this.#registry.getValidators(ledger.id)?.members ?? [];
      const getEndpoints = () => members.map((name) => this.#getEndpoint(name));
      const startDiscovery = () => void this.#discoverAddresses();
      replicas = new ReplicaSet(ledger.name, getEndpoints, startDiscovery, this.#confirmation, this.timeouts, this.#closer.signal);
      this.#replicaSets.set(ledger.id, replicas);
    }
    return replicas;
  }

  /** Looks for revisions, because an unreachable ledger may have moved. */
  async #discoverAddresses(): Promise<void> {
    if (performance.now() < this.#nextDiscoveryAt) return;
    this.#nextDiscoveryAt = Infinity;
    await this.#pollAnyLedger();
    this.#nextDiscoveryAt = performance.now() + DISCOVERY_INTERVAL_MS;
  }

  /**
   * Polls the ledgers in batches until one confirms the registry, and reports whether one did. The start is random, so that a ledger
   * that lacks a revision cannot hide it from every poll.
   */
  async #pollAnyLedger(): Promise<boolean> {
    const ledgers = [...this.#registry.records.ledgers.values()];
    ledgers.push(...ledgers.splice(0, randomInt(ledgers.length)));
    while (ledgers.length > 0) {
      const polls = ledgers.splice(0, DISCOVERY_BATCH_SIZE).map((ledger) => this.#pollReplicas(ledger));
      if ((await Promise.all(polls)).some(({ isConfirmed }) => isConfirmed)) return true;
    }
    return false;
  }

  #pollReplicas(ledger: Ledger): Promise<PollResult> {
    return this.#getReplicas(ledger).poll((read) => this.#fetchRevisions(ledger.name, (request) => read("ListRevisions", request)));
  }

  /** Returns the replicas after a recent poll for revisions, and starts a poll if one is due. A revoked replica thus cannot hide its revocation. */
  async #awaitReplicas(ledger: Ledger): Promise<ReplicaSet> {
    await this.#pollRevisions(ledger);
    return this.#getReplicas(ledger);
  }

  #pollRevisions(ledger: Ledger, intervalMs = REVISION_POLL_INTERVAL_MS, maxAgeMs = MAX_POLL_AGE_MS): Promise<unknown> {
    let poll = this.#revisionPolls.get(ledger.id);
    const ageMs = performance.now() - (poll?.startedAt ?? 0);
    if (!poll || ageMs >= intervalMs) {
      const done = this.#pollReplicas(ledger).then(async ({ hasAnswer, isConfirmed }) => {
        // The replicas of a minority may all be revoked.
        if (hasAnswer && !isConfirmed)
          await Promise.race([this.#discoverAddresses(), sleep(this.timeouts.failoverTimeoutMs, undefined, { ref: false })]);
      });
      poll = { startedAt: performance.now(), firstDone: poll && ageMs < maxAgeMs ? poll.firstDone : done };
      this.#revisionPolls.set(ledger.id, poll);
    }
    return poll.firstDone;
  }

  async #read<Method extends keyof Responses>(ledgerName: string, method: Method, request: object): Promise<Responses[Method]> {
    const ledger = await this.#resolve(ledgerName, (registry) => registry.resolveLedger(ledgerName));
    return (await (await this.#awaitReplicas(ledger)).read(method, request)) as Responses[Method];
  }

  /** Yields a stream's responses across failovers and outages. `buildRequest` runs for each connection. */
  async *#follow<Method extends keyof Responses>(
    ledgerName: string,
    method: Method,
    buildRequest: () => object,
    signal?: AbortSignal,
  ): AsyncGenerator<Responses[Method], void> {
    const ledger = await this.#resolve(ledgerName, (registry) => registry.resolveLedger(ledgerName));
    for await (const response of (await this.#awaitReplicas(ledger)).follow(method, buildRequest, signal)) {
      void this.#pollRevisions(ledger);
      yield response as Responses[Method];
    }
  }

  /** Fetches and verifies the revisions that a ledger has and the client lacks. */
  async refreshRegistry(ledgerName: string): Promise<void> {
    await this.#fetchRevisions(ledgerName, (request) => this.#read(ledgerName, "ListRevisions", request));
  }

  /** Applies the revisions of `fetchPage`, in place of those that a move of the sequencer has omitted. */
  async #fetchRevisions(ledgerName: string, fetchPage: (request: object) => Promise<unknown>): Promise<void> {
    for (;;) {
      const after = this.#registry.revision;
      const page = (await fetchPage({ after: String(after) })) as Responses["ListRevisions"];
      const [{ revisions = [], timeMs }, { id }] = [page, this.#registry.resolveLedger(ledgerName)];
      this.#clocks.recordTime(id, timeMs);
      this.#scopes.recordReport(id, page);
      // A move can have a number that the client has.
      if (revisions.length === 0 && BigInt(page.fenceTerm ?? 0) <= this.#registry.term) return;
      const next = revisions.length > 0 && extendRegistry(this.#registry, revisions, after);
      if (!next) {
        const reloaded = await fetchRegistry(this.#registry.genesis, fetchPage);
        if (reloaded.supersedes(this.#registry)) this.#installRegistry(reloaded);
        checkRule(reloaded.findConflict(this.#registry) < 0, "invalid_revision", `the revisions of ${ledgerName} differ from the client's`);
        return;
      }
      this.#installRegistry(next);
    }
  }

  /** Also closes the connection to each replica whose certificate `next` revokes. */
  #installRegistry(next: Registry): void {
    for (const endpoint of this.#endpoints.values()) {
      if (getGeneration(next, endpoint.name) > getGeneration(this.#registry, endpoint.name)) endpoint.close();
    }
    this.#registry = next;
  }

  /** Runs `lookUp`. If it meets an unknown ledger, it runs again after a refresh from `ledgerName`, or else from any ledger. */
  async #resolve<T>(ledgerName: string, lookUp: (registry: Registry) => T): Promise<T> {
    try {
      return lookUp(this.#registry);
    } catch (error) {
      if (!(error instanceof HopgateError) || error.code !== "unknown_ledger") throw error;
      const names = [...this.#registry.records.ledgers.values()].map(({ name }) => name);
      if (names.includes(ledgerName)) {
        await this.refreshRegistry(ledgerName);
      } else if (!(await this.#pollAnyLedger())) {
        // Unlike a poll, a refresh lasts for requestTimeoutMs and reports why it failed.
        await Promise.any(names.map((name) => this.refreshRegistry(name))).catch((failure: unknown) => {
          throw (failure as AggregateError).errors[0];
        });
      }
      return lookUp(this.#registry);
    }
  }

  /** Returns the record of a ledger with its current incarnation if it answers, or else with the last known. */
  async #fetchIncarnation(ledgerName: string): Promise<Ledger> {
    const ledger = await this.#resolve(ledgerName, (registry) => registry.resolveLedger(ledgerName));
    await this.#pollRevisions(ledger, MAX_REPORT_AGE_MS, MAX_REPORT_AGE_MS);
    return this.#registry.resolveLedger(ledgerName);
  }

  /**
   * Returns a key for one write to a ledger. It carries the ledger's incarnation and an expiry in 24 hours, so no repeat runs the write
   * again, however late and whatever the ledger has lost.
   */
  async newIdempotencyKey(ledgerName: string): Promise<string> {
    const ledger = await this.#fetchIncarnation(ledgerName);
    const key = generateKey(this.#scopes.getIncarnation(ledger), this.#clocks.getLedgerTime(ledger.id));
    this.#keyFates.addGeneratedKey(key);
    return key;
  }

  /** Returns the `keyCreatedAt` for a new free-text idempotency key. With that very object, this client can use the key on a restored ledger. */
  async getKeyTime(ledgerName: string): Promise<Date> {
    const ledger = await this.#fetchIncarnation(ledgerName);
    return this.#scopes.createKeyTime(ledger, this.#clocks.estimateTime(ledger.id));
  }

  /** Rules version 4 has scopes, keys of messages, and fences for every refusal. Version 3 fences only transient ones. */
  async #fetchHasRulesV4(ledger: Ledger): Promise<boolean> {
    await this.#pollRevisions(ledger);
    if (!this.#scopes.acceptsScopes(ledger)) await this.refreshRegistry(ledger.name);
    return this.#scopes.acceptsScopes(this.#registry.resolveLedger(ledger.name));
  }

  #encodeMessage(registry: Registry, source: string, message: Message): Uint8Array {
    const [send, { idempotencyKey, keyCreatedAt }] = [encodeSend(registry, message), message];
    checkRule(!keyCreatedAt || idempotencyKey !== undefined, "invalid_argument", "keyCreatedAt needs idempotencyKey");
    if (idempotencyKey === undefined) return send;
    const producer = createProducer(this.credentials.name, idempotencyKey, keyCreatedAt);
    return encodeKeyedSend(send, producer, this.#scopes.findKeyIncarnation(registry.resolveLedger(source), producer));
  }

  async #execute(
    ledgerName: string,
    encode: (registry: Registry) => Uint8Array[],
    options: WriteOptions,
    messages: readonly Message[] = [],
    calledApplication?: string,
  ): Promise<(CallResult | HopgateError)[]> {
    checkKeys("the options", options, ["idempotencyKey", "keyCreatedAt"]);
    const messageKeys = messages.map((message) => (message as Message | null)?.idempotencyKey); // `encode` checks the messages.
    return this.#keyFates.runWrite(ledgerName, options.idempotencyKey, messageKeys, () =>
      this.#submitWrite(ledgerName, encode, options, messages, calledApplication),
    );
  }

  async #submitWrite(
    ledgerName: string,
    encode: (registry: Registry) => Uint8Array[],
    { idempotencyKey, keyCreatedAt }: WriteOptions,
    messages: readonly Message[],
    calledApplication: string | undefined,
  ): Promise<(CallResult | HopgateError)[]> {
    checkRule(!keyCreatedAt || idempotencyKey !== undefined, "invalid_argument", "keyCreatedAt needs idempotencyKey");
    const { ledger, operations, channels, operationChannels } = await this.#resolve(ledgerName, (registry) => ({
      ledger: registry.resolveLedger(ledgerName),
      operations: encode(registry),
      channels: listOrderedChannels(messages),
      operationChannels: messages.map((message) => [...listOrderedChannels([message])][0]),
    }));
    const hasMessageKeys = messages.some((message) => message.idempotencyKey !== undefined);
    checkRule(
      !hasMessageKeys || idempotencyKey === undefined,
      "invalid_argument",
      "set idempotencyKey in the options or in the messages, not in both",
    );
    const needsFences = operationChannels.filter((channel) => channel !== undefined).length > channels.size;
    if ((hasMessageKeys || needsFences) && !(await this.#fetchHasRulesV4(ledger))) {
      const requirement = hasMessageKeys ? "idempotencyKey only in the options" : "one message per ordered channel in a batch with an idempotencyKey";
      checkRule(
        !hasMessageKeys && idempotencyKey === undefined,
        "invalid_argument",
        `below rules version 4, ledger ${ledger.name} accepts ${requirement}; run \`hopgate registry activate-rules\``,
      );
      return submitInParts(operationChannels, (indexes) => {
        const selectPart = <T>(values: readonly T[]) => indexes.map((index) => values[index] as T);
        return this.#submitWrite(ledgerName, () => selectPart(operations), {}, selectPart(messages), calledApplication);
      });
    }
    const idle = this.#idleProducers.get(ledger.id) ?? [];
    this.#idleProducers.set(ledger.id, idle);
    const reused = idempotencyKey === undefined ? idle.pop() : undefined;
    const firstProducer = reused ?? createProducer(this.credentials.name, idempotencyKey, keyCreatedAt);
    const unknownFates = this.#unknownFates.get(ledger.id) ?? new UnknownFates(this.timeouts.requestTimeoutMs + ledger.finality_delay_ms);
    this.#unknownFates.set(ledger.id, unknownFates);
    const getRecord = () => this.#registry.resolveLedger(ledgerName);
    const getSigningTime = ({ sequence }: Producer) => this.#clocks.getSigningTime(ledger.id, sequence, this.#scopes.acceptsScopes(getRecord()));
    const generated = firstProducer.key?.generated;
    const destinations = [...new Set(messages.map(({ destination }) => destination))];
    let [signedAtMs, signedRulesVersion] = [0, 0];
    const createSubmission = (producer: Producer, encoded: Uint8Array[]) => {
      const timeMs = (signedAtMs = getSigningTime(producer));
      signedRulesVersion = this.#scopes.getRulesVersion(getRecord());
      const scope = this.#scopes.selectScope(getRecord(), producer, hasMessageKeys);
      const transaction = signTransaction(this.#registry.network, this.credentials, ledger.id, producer, encoded, timeMs, scope);
      const fetchResponse = async () =>
        (await (
          await this.#awaitReplicas(ledger)
        ).submit(transaction, ledger.finality_delay_ms, calledApplication, destinations)) as Responses["Submit"];
      const renew = async (retained: Uint8Array[]): Promise<Submission | undefined> => {
        await this.#pollReplicas(ledger);
        return this.#clocks.estimateMaxTime(ledger.id) < timeMs + PRODUCER_RETENTION_MS ? createSubmission(producer, retained) : undefined;
      };
      return { fetchResponse, renew, submit: async () => ((await fetchResponse()).results ?? []).map(convertOperationResult) };
    };
    const submitAs = async (producer: Producer) => {
      if (producer.sequence === 1n) await this.#pollRevisions(ledger);
      // Without its scope, a lost key would be new to a reconciled ledger.
      if (generated && !this.#scopes.acceptsScopes(getRecord())) await this.refreshRegistry(ledgerName);
      const submission = createSubmission(producer, operations);
      const getResubmission = () => {
        const sends = operations.map((encoded, index) => ({ encoded, channel: operationChannels[index] }));
        // Each resend acknowledges the last response, which would otherwise count against the client's share for a day.
        let { sequence } = producer;
        const createResend = (refused: Uint8Array[]) => createSubmission({ ...producer, sequence: ++sequence }, refused);
        return createResubmission(sends, submission, idempotencyKey === undefined && !hasMessageKeys ? createResend : undefined);
      };
      const response = await unknownFates.submitInOrder(channels, idempotencyKey, submission.fetchResponse, getResubmission);
      // After an error the producer's next sequence is uncertain, so only a success returns it.
      if (idempotencyKey === undefined) idle.push({ ...producer, sequence: producer.sequence + 1n });
      return response;
    };
    const { results = [] } = await submitAs(firstProducer).catch(async (error: unknown) => {
      if (!(error instanceof HopgateError) || error instanceof ChannelGapError) throw error;
      if (CLOCK_REFUSAL_CODES.includes(error.code)) {
        // The estimate is wrong if the last poll failed, or if the machine was suspended since.
        await this.#pollReplicas(ledger);
        const nowMs = getSigningTime(firstProducer);
        if (generated && error.code === "transaction_expired" && nowMs >= generated.expiryMs) {
          const expiry = new Date(generated.expiryMs).toISOString();
          const detail = `the idempotency key expired at ${expiry}, and the ledger has no record of an earlier write with it`;
          throw unknownFates.abandonMessages(channels, idempotencyKey, new HopgateError(error.code, detail));
        }
        // During a suspension, the ledger may have pruned a free-text key that this write repeats.
        const isFreeText = idempotencyKey !== undefined && !generated;
        if (nowMs < signedAtMs || (!isFreeText && nowMs > signedAtMs + VALIDITY_MS)) return submitAs(firstProducer);
      }
      if (error.code === "malformed") {
        // The registry can have a later rules version than the ledger, whose poll failed.
        await this.#pollReplicas(ledger);
        if (this.#scopes.getRulesVersion(getRecord()) < signedRulesVersion) return submitAs(firstProducer);
      }
      // A restored ledger refuses every earlier producer. A write that a lost block may have applied has the code `unknown_fate` instead.
      if (error.code !== "rolled_back") throw error;
      if (idempotencyKey === undefined) idle.length = 0;
      // The last poll may precede the restore, or a forward step that moved its date.
      await this.#pollReplicas(ledger);
      // Only a free-text key that was signed for an outdated incarnation can pass with another signature.
      if (generated || (idempotencyKey !== undefined && firstProducer.incarnation === this.#scopes.getIncarnation(getRecord()))) throw error;
      return submitAs(createProducer(this.credentials.name, idempotencyKey, keyCreatedAt));
    });
    for (const { sent = [], digests = [] } of results) {
      for (const [index, id] of sent.entries()) this.#sentDigests.addMessage(id, digests[index]);
    }
    return results.map(convertOperationResult).map((result, index) => {
      const message = messages[index];
      // The ledger no longer has the record of an earlier write with an expired key.
      const hasExpiredKey = message?.idempotencyKey !== undefined && result instanceof HopgateError && result.code === "transaction_expired";
      return hasExpiredKey ? unknownFates.abandonMessages(listOrderedChannels([message]), undefined, result) : result;
    });
  }

  /** Saves a message on the ledger `source`, and returns its ID once that is final. Concurrent sends are saved in any order. */
  async send(source: string, message: Message, options: WriteOptions = {}): Promise<string> {
    return getOnlyResult(await this.sendBatch(source, [message], options));
  }

  /** Saves up to 4,096 messages or 2 MiB in order. It returns each message's ID or refusal. */
  async sendBatch(source: string, messages: readonly Message[], options: WriteOptions = {}): Promise<(string | HopgateError)[]> {
    if (messages.length === 0) return [];
    const copies = copyInput(messages); // A refresh of the registry delays the encoding.
    const pending = this.#execute(source, (registry) => copies.map((message) => this.#encodeMessage(registry, source, message)), options, copies);
    this.#pendingBatches.set(pending, source);
    const results = await pending.finally(() => this.#pendingBatches.delete(pending));
    return results.map((result) => (result instanceof HopgateError ? result : getOnlyResult(result.sent)));
  }

  /** Makes an ordered channel of `source` accept messages again after a gap. Check the message of unknown fate first, and send it next if it is missing. */
  async resumeChannel(source: string, channel: Channel): Promise<void> {
    checkKeys("the channel", channel, ["destination", "application", "channel"]);
    const ledger = await this.#resolve(source, (registry) => {
      registry.resolveLedger(channel.destination);
      return registry.resolveLedger(source);
    });
    this.#unknownFates.get(ledger.id)?.resumeChannel(encodeChannel(channel));
  }

  /** Runs an application's call handler, and returns once that is final. */
  async call(ledger: string, application: string, input: Uint8Array | string, options: WriteOptions = {}): Promise<CallResult> {
    const operation = encodeCall(application, input);
    return getOnlyResult(await this.#execute(ledger, () => [operation], options, [], application));
  }

  /** Tells a restored ledger that this client has accounted for its writes in the lost blocks. */
  async reconcileRestore(ledger: string, reconciliation: Reconciliation): Promise<void> {
    const operation = encodeReconcile(this.credentials.name, reconciliation);
    const { id } = await this.#resolve(ledger, (registry) => registry.resolveLedger(ledger));
    if (reconciliation.channels) {
      // After the reconciliation, the ledger would save a pending message, or one of unknown fate, before the lost ones.
      await Promise.allSettled([...this.#pendingBatches].flatMap(([pending, source]) => (source === ledger ? [pending] : [])));
      const unknownFates = this.#unknownFates.get(id);
      const fetchIsUnreconciled = async () =>
        (await this.#read(ledger, "GetOverview", {})).restore?.unreconciledOwners?.includes(this.credentials.name) ?? false;
      await unknownFates?.awaitAllChannels().catch(async (error: unknown) => {
        const isRefusal = error instanceof HopgateError && ["paused", "backlog_full"].includes(error.code);
        if (!isRefusal || !(await unknownFates.markRolledBack(fetchIsUnreconciled))) throw error;
        await unknownFates.awaitAllChannels();
      });
    }
    getOnlyResult(await this.#execute(ledger, () => [operation], {}));
    if (reconciliation.channels) this.#unknownFates.get(id)?.reconcileChannels();
  }

  /** Runs an application's query handler. */
  async query(ledger: string, application: string, request: Uint8Array | string): Promise<Uint8Array> {
    const encoded = Buffer.from(convertToBytes("request", request)).toString("base64");
    return decodeBytes((await this.#read(ledger, "Query", { application, request: encoded })).response);
  }

  /** Returns the digest of one of the last 65,536 messages that this client saved. */
  getSentDigest(id: string): string | undefined {
    return this.#sentDigests.findMessage(id)?.digest;
  }

  async #readSource(query: MessageQuery): Promise<Responses["GetSourceStatus"]["status"]> {
    const age = this.#sentDigests.getAge(query);
    const { status } = await this.#read(parseEnds(query.id).source, "GetSourceStatus", { id: query.id });
    checkSourceDigest(query, status.digest);
    checkRule(
      status.digest !== undefined || age <= Number(status.maxAgeMs ?? Infinity),
      "outcome_unknown",
      `the source saved its message ${query.id} after this client's send was confirmed, so it has lost that one`,
    );
    checkRule(
      status.digest !== undefined || query.digest === undefined || !(await this.#precedesRestore(query.id)),
      "outcome_unknown",
      `the source was restored and has pruned the digest of ${query.id}, so its verdict may be that of another message`,
    );
    return status;
  }

  /** Whether `id` is from an earlier incarnation of its source, which must answer. */
  async #precedesRestore(id: string): Promise<boolean> {
    const { source } = parseEnds(id);
    await this.refreshRegistry(source);
    const offset = BigInt(this.#registry.resolveLedger(source).incarnation) * INCARNATION_SPAN;
    return BigInt(id.slice(id.lastIndexOf("/") + 1)) <= offset;
  }

  /** Returns the source's status, or why a source that may have saved the message cannot confirm it. */
  async #tryReadSource(query: MessageQuery): Promise<Responses["GetSourceStatus"]["status"] | SourceFailure> {
    try {
      return await this.#readSource(query);
    } catch (error) {
      const isUnknown = error instanceof HopgateError && error.code === "unknown_message";
      const isLost = isUnknown && (await this.#precedesRestore(query.id));
      if (!isLost) ignoreOutage(error);
      return { error, isLost };
    }
  }

  /**
   * Returns the destination's outcome for the message's digest, or the one with which the source settled it.
   * It rejects with `unknown_message` for an ID that was not saved.
   */
  async getStatus(id: string, options: MessageOptions = {}): Promise<Outcome | Pending> {
    return this.#readStatus(this.#sentDigests.createQuery(id, options));
  }

  /** Resolves to undefined if `read`, which a status can do without, takes too long. */
  #limitStatusRead<T>(read: Promise<T>): Promise<T | undefined> {
    return Promise.race([read, sleep(TRACE_TIMEOUT_FACTOR * this.timeouts.failoverTimeoutMs, undefined, { ref: false })]);
  }

  /** Also sets a missing `query.digest` from the source, so that later reads stay with this message. Without `tracesPath` it asks only the two ends. */
  async #readStatus(query: MessageQuery, tracesPath = true, settlement?: Responses["GetSourceStatus"]["status"]): Promise<Outcome | Pending> {
    const { id } = query;
    const { destination } = parseEnds(id);
    const readArrival = () => this.#read(destination, "GetDestinationStatus", { id, digest: query.digest }).catch(ignoreOutage);
    let status = settlement ?? (query.digest === undefined ? await this.#tryReadSource(query) : undefined);
    if (status && "error" in status) return describeWithoutSource(status, await readArrival());
    query.digest ??= status?.digest;
    const arrival = await readArrival();
    // A source that has pruned the digest matched it when it settled.
    const isMatched = query.digest !== undefined || (arrival?.verdict === status?.verdict && !status?.resolved);
    if (isMatched && arrival?.verdict && arrival.verdict !== "outcome_unknown") {
      if (arrival.released) status ??= await this.#limitStatusRead(this.#readSource(query).catch(() => undefined));
      const outcome = convertOutcome(arrival.verdict, arrival);
      if (status?.needsResolution) return { ...outcome, needsResolution: true };
      return status?.resolved ? { ...outcome, resolved: true, resolvedVerdict: status.verdict } : outcome;
    }
    const isArrivalOlder = arrival !== undefined && status === undefined;
    status ??= await this.#tryReadSource(query);
    if ("error" in status) return describeWithoutSource(status, arrival);
    const { verdict, expectedBy, noPath, resolved } = status;
    // The message may have settled between the two reads, and only the destination has its result.
    if (verdict && isArrivalOlder) return this.#readStatus(query, tracesPath, status);
    if (verdict) return { ...convertOutcome(verdict), resolved };
    if (status.needsResolution) {
      const reason = "the destination cannot tell whether this message executed; it waits for `hopgate resolve`";
      return { state: "pending", outcomeUnknown: true, late: true, blockedBy: "operator", reason };
    }
    const { late, blockedBy, reason, ...trace } = await explainPending(
      () => this.#registry,
      status,
      explainArrival(arrival),
      async (link, senderHeight) => {
        if (!tracesPath || (link.to === destination && !arrival)) return undefined;
        return this.#limitStatusRead(this.#read(link.to, "FindArrival", { link: link.id, senderHeight }).catch(ignoreOutage));
      },
    );
    const unknown = explainUnknownOutcome(destination, arrival);
    return {
      state: "pending",
      outcomeUnknown: unknown !== undefined,
      late: late || arrival?.verdict === "outcome_unknown",
      blockedBy,
      reason: unknown === undefined ? reason : [unknown, reason].filter(Boolean).join("; "),
      expectedBy: trace.expectedBy ?? (expectedBy ? new Date(expectedBy) : undefined),
      waitsFor: arrival?.waitsFor ? BigInt(arrival.waitsFor) : undefined,
      blockerId: arrival?.blockerSequence ? id.replace(/\d+$/, arrival.blockerSequence) : status.channelClosedBy,
      noPath,
    };
  }

  /**
   * Waits until the message has an outcome or `signal` aborts. It outlasts unreachable ledgers, and rejects with
   * `outcome_unknown` for a message that waits for an administrator. With `onPending` it also polls.
   */
  async waitForOutcome(id: string, options: MessageOptions & { signal?: AbortSignal; onPending?: (status: Pending) => void } = {}): Promise<Outcome> {
    checkKeys("the options", options, ["digest", "signal", "onPending"]);
    const { signal, onPending, digest } = options;
    const query = this.#sentDigests.createQuery(id, { digest });
    parseEnds(id);
    return this.#waits.waitForOutcome(query, signal, onPending !== undefined, async () => {
      const status = await this.#readStatus(query, onPending !== undefined).catch(ignoreOutage);
      if (status?.state !== "pending") return status;
      checkRule(status.blockedBy !== "operator", "outcome_unknown", `${id}: ${status.reason ?? ""}`);
      onPending?.(status);
      return undefined;
    });
  }

  /** Returns the destination's proof, or the source's if the destination has pruned the digest or does not answer. */
  async #readProof(query: MessageQuery): Promise<Responses["GetProof"]> {
    const { source, destination } = parseEnds(query.id);
    const firstStatus = query.digest === undefined ? await this.#tryReadSource(query) : undefined;
    if (firstStatus && "error" in firstStatus) return this.#read(destination, "GetProof", { id: query.id });
    let status = firstStatus;
    query.digest ??= status?.digest;
    if (query.digest !== undefined || (!status?.resolved && status?.verdict !== "id_conflict")) {
      try {
        return await this.#read(destination, "GetProof", { id: query.id, digest: query.digest });
      } catch (error) {
        const code = error instanceof HopgateError ? error.code : undefined;
        if (code === "unknown_message") {
          // A resolved message has no outcome to wait for, and the source's error says so.
          const timeout = sleep(MAX_RESOLUTION_WAIT_MS, undefined, { ref: false });
          status ??= await Promise.race([this.#readSource(query).catch(() => undefined), timeout]);
          if (!status?.resolved) throw error;
        } else if (code !== "pruned") {
          ignoreOutage(error);
          status ??= await this.#readSource(query).catch(() => undefined);
          if (!status?.verdict || status.resolved) throw error;
        }
      }
    }
    const { digest } = status ?? (await this.#readSource(query));
    return this.#read(source, "GetProof", { id: query.id, digest });
  }

  /** Fetches the proof of a message's outcome, verifies that it is valid and of that message, and returns both. */
  async getProof(id: string, options: MessageOptions = {}): Promise<{ proof: Uint8Array; report: Report }> {
    const query = this.#sentDigests.createQuery(id, options);
    const proof = decodeBytes((await this.#readProof(query)).proof);
    const decoded = decodeProof(proof);
    const isUnbound = decoded.kind === "status" && decoded.digest === undefined;
    return { proof, report: verifyProof(this.#registry, proof, { id, digest: isUnbound ? undefined : query.digest, allowUnbound: true }) };
  }

  /** Yields each inbox entry with a cursor above `after` once and in order, across failovers and outages, until `signal` aborts. */
  async *followInbox(ledgerName: string, options: { after?: bigint; signal?: AbortSignal } = {}): AsyncGenerator<InboxEntry, void> {
    checkKeys("the options", options, ["after", "signal"]);
    const { after = 0n, signal } = options;
    let cursor = convertCursor(after);
    for await (const { entries = [] } of this.#follow(ledgerName, "FollowInbox", () => ({ after: String(cursor) }), signal)) {
      for (const entry of entries.map(convertInboxEntry)) {
        cursor = entry.cursor;
        yield entry;
      }
    }
  }

  /**
   * Yields the matching outcomes that `source` settles behind the cursor `after`, once and in order, across failovers and outages, until
   * `signal` aborts. Store the cursor of every page, even of an empty one. It rejects with `cursor_ahead` if a restore has lost the outcome of
   * `after`, and with `pruned` once the ledger has pruned it. It needs rules version 4.
   */
  async *followOutcomes(
    source: string,
    options: { sender?: string; application?: string; after?: string; signal?: AbortSignal } = {},
  ): AsyncGenerator<OutcomePage, void> {
    checkKeys("the options", options, ["sender", "application", "after", "signal"]);
    const { sender, application, signal } = options;
    let { after = "" } = options;
    checkTexts({ sender, application, after });
    for await (const response of this.#follow(source, "FollowOutcomes", () => ({ sender, application, after }), signal)) {
      if ((response.cursor ?? "") === after) continue;
      after = response.cursor ?? "";
      yield convertOutcomePage(response);
    }
  }

  /**
   * Yields the matching messages of `source` in pages: the unsettled ones, oldest first, and then the settled ones, newest first. A message that
   * settles meanwhile can appear in both parts. The list is complete if its last page has no `gaps`.
   */
  async *listMessages(source: string, query: MessageFilter = {}): AsyncGenerator<MessagePage, void> {
    for (let request = buildListRequest(query); ;) {
      const page = convertMessagePage(await this.#read(source, "ListMessages", request));
      yield page;
      if (page.nextPageToken === "") return;
      request = { ...request, pageToken: page.nextPageToken };
    }
  }

  /**
   * Returns the ID or refusal of each message of the write with `idempotencyKey`, and never writes. If `source` has no record of the key, it rejects
   * with `unknown_message`, with `pruned` for an expired generated key, or with `outcome_unknown` if a restore may have lost the write.
   */
  async findMessagesByKey(source: string, idempotencyKey: string, options: { sender?: string } = {}): Promise<(string | HopgateError)[]> {
    checkKeys("the options", options, ["sender"]);
    const { sender = this.credentials.name } = options;
    checkTexts({ sender, idempotencyKey });
    const { results = [] } = await this.#read(source, "GetKeyResult", { sender, key: idempotencyKey });
    return results.map(convertOperationResult).flatMap<string | HopgateError>((result) => (result instanceof HopgateError ? result : result.sent));
  }

  /** Releases the inbox entries up to and including `cursor`, for every consumer. It needs an administrator and is safe to repeat. */
  async commitInbox(ledger: string, cursor: bigint): Promise<void> {
    await this.call(ledger, "inbox", new Writer().writeByte(1).writeUint(convertCursor(cursor)).finish());
  }

  #connectInbox(ledger: string): InboxConnection {
    return {
      call: (input) => this.call(ledger, "inbox", input),
      follow: (buildRequest, signal) => this.#follow(ledger, "FollowInbox", buildRequest, signal),
      isClosed: () => this.#closer.signal.aborted,
      startLeaseKeeper: (group) =>
        new LeaseKeeper({ directory: this.directory, options: { ...this.timeouts, name: this.credentials.name }, ledger, group }),
    };
  }

  /**
   * Runs one worker of a consumer group, across failovers, outages and restores, until `signal` aborts or `handle` throws. It awaits `handle` for one
   * entry at a time, and commits those that succeed. The workers of a group divide the entries by channel, and get those of a channel in order. It
   * creates the group if the inbox has released no entry. The first group of an inbox needs an administrator. It needs rules version 4.
   *
   * An entry is delivered again if its worker dies or is fenced before the commit, or if a restore loses the commit. So store the entry's ID
   * together with its effect, and skip an ID that is stored.
   */
  async consume(ledger: string, group: string, handle: (entry: GroupEntry) => unknown, options: ConsumeOptions = {}): Promise<void> {
    const record = await this.#resolve(ledger, (registry) => registry.resolveLedger(ledger));
    await new GroupWorker(this.#connectInbox(ledger), group, handle, options, record).run();
  }

  /** Adds a consumer group that starts at the oldest retained entry, unless it exists. Returns the cursor behind which the group continues. */
  async createInboxGroup(ledger: string, group: string): Promise<bigint> {
    return BigInt((await callGroup(this.#connectInbox(ledger), { action: "create", group })).committed);
  }

  /** Commits the entries up to and including `cursor` for a group that has no workers. Returns the group's cursor, which never decreases. */
  async commitInboxGroup(ledger: string, group: string, cursor: bigint): Promise<bigint> {
    const value = Number(convertCursor(cursor));
    checkRule(Number.isSafeInteger(value), "invalid_argument", `cursor is ${cursor}, and no entry has one above 2^53 - 1`);
    return BigInt((await callGroup(this.#connectInbox(ledger), { action: "advance", group, cursor: value })).committed);
  }

  /** Removes a consumer group, and releases the entries that all remaining groups have committed. It needs its creator or an administrator. */
  async deleteInboxGroup(ledger: string, group: string): Promise<void> {
    await callGroup(this.#connectInbox(ledger), { action: "delete", group });
  }

  /** Returns the consumer groups in the order of their creation. */
  async listInboxGroups(ledger: string): Promise<InboxGroup[]> {
    return ((await this.#read(ledger, "GetOverview", {})).inboxGroups ?? []).map(convertInboxGroup);
  }
}

/** Returns what a message that has reached its destination waits for there. */
function explainArrival(arrival?: Responses["GetDestinationStatus"]): Pick<Pending, "blockedBy" | "reason"> | undefined {
  if (arrival?.deferralReason) return { blockedBy: "application", reason: `deferred because ${arrival.deferralReason}` };
  if (!arrival?.waitsFor) return undefined;
  return { blockedBy: "channel_predecessor", reason: "waits for an earlier message of its ordered channel" };
}

/** Rethrows `error` unless it says that a ledger serves no reads. */
function ignoreOutage(error: unknown): undefined {
  if (!isRetryable(error) && !(error instanceof HopgateError && error.code === "rolled_back")) throw error;
}

function getGeneration(registry: Registry, processName: string): number {
  return registry.records.processes.get(processName)?.generation ?? 0;
}

function getOnlyResult<T>([result]: (T | HopgateError)[]): T {
  if (result instanceof HopgateError) throw result;
  checkRule(result !== undefined, "internal", "the ledger's response has no result");
  return result;
}

function parseEnds(id: string): { source: string; destination: string } {
  const [, source, destination] = /^([^/]+)\/([^/]+)\/[^/]+\/[1-9]\d*$/.exec(id) ?? [];
  checkRule(source && destination, "invalid_argument", `message ID ${quoteText(id)} must have the form source/destination/application/sequence`);
  return { source, destination };
}
