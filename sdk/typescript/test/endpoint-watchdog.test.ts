import assert from "node:assert/strict";
import { once } from "node:events";
import http2, { type ServerHttp2Stream } from "node:http2";
import { syncBuiltinESMExports } from "node:module";
import type { AddressInfo } from "node:net";
import { performance } from "node:perf_hooks";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import type { CertificateFile } from "../src/client/certificate.js";
import { Endpoint } from "../src/client/endpoint.js";

const TIMEOUT_MS = 1000;

/** Connects an endpoint without TLS to a server that the test answers for, and stops the timers. */
async function createEndpoint(context: TestContext) {
  const server = http2.createServer();
  await once(server.listen(0, "127.0.0.1"), "listening");
  const session = http2.connect(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  context.mock.method(http2, "connect", () => session);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let idleMs = 0;
  context.mock.method(performance, "eventLoopUtilization", () => ({ idle: idleMs }));
  syncBuiltinESMExports();
  context.after(() => {
    session.destroy();
    server.close();
  });
  const certificate = { loadSecureContext: () => undefined, hasExpired: () => false };
  const endpoint = new Endpoint("replica", "", certificate as unknown as CertificateFile, () => 0);
  const startCall = async () => {
    const answer = endpoint.call("Submit", {}, TIMEOUT_MS);
    const [stream] = (await once(server, "stream")) as [ServerHttp2Stream];
    stream.on("error", () => undefined).resume();
    const respond = (status: number, body: object) => {
      stream.respond({ ":status": status });
      stream.end(JSON.stringify(body));
    };
    return { answer, respond };
  };
  const refuseCall = async () => {
    const { answer, respond } = await startCall();
    respond(429, { code: "resource_exhausted", message: "refused" });
    await assert.rejects(answer, /refused/);
  };
  /** Advances the time as for an idle event loop, which runs each timer when it is due. */
  const advanceTime = async (durationMs: number) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      idleMs++;
      context.mock.timers.tick(1);
      await setImmediate();
    }
  };
  /** Advances the time as for a busy event loop, which runs timers without a poll for I/O between them. */
  const runTimers = async (durationMs: number) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) context.mock.timers.tick(1);
    await setImmediate();
  };
  return { endpoint, session, startCall, refuseCall, advanceTime, runTimers };
}

test("a call outlasts its timeout while the replica refuses other calls", async (context) => {
  const { startCall, refuseCall, advanceTime } = await createEndpoint(context);
  const { answer, respond } = await startCall();
  await refuseCall();
  await advanceTime(TIMEOUT_MS);
  respond(200, { isSaved: true });
  assert.deepEqual(await answer, { isSaved: true });
});

test("a call outlasts an event loop that is blocked for longer than its timeout", async (context) => {
  const { startCall, advanceTime } = await createEndpoint(context);
  const { answer, respond } = await startCall();
  context.mock.timers.tick(5 * TIMEOUT_MS);
  await advanceTime(TIMEOUT_MS / 2);
  respond(200, { isSaved: true });
  assert.deepEqual(await answer, { isSaved: true });
});

test("a call starts its timer only after a poll for I/O", async (context) => {
  const { endpoint } = await createEndpoint(context);
  const setTimeoutMock = context.mock.method(globalThis, "setTimeout").mock;
  const pollEnd = setImmediate().then(() => setTimeoutMock.callCount());
  const rejection = assert.rejects(endpoint.call("Submit", {}, TIMEOUT_MS), { code: "unavailable" });
  const timerCountBeforePoll = await pollEnd;
  await setImmediate();
  const timerCounts = [timerCountBeforePoll, setTimeoutMock.callCount()];
  setTimeoutMock.restore();
  endpoint.close();
  await rejection;
  assert.deepEqual(timerCounts, [0, 1]);
});

test("a call that is answered within its timeout fires no timer", async (context) => {
  const { startCall, advanceTime } = await createEndpoint(context);
  const startTimer = setTimeout;
  const onTimer = context.mock.fn((callback: () => void) => {
    callback();
  });
  const setTimeoutMock = context.mock.method(globalThis, "setTimeout", (callback: () => void, delayMs: number) =>
    startTimer(() => {
      onTimer(callback);
    }, delayMs),
  );
  const { answer, respond } = await startCall();
  await advanceTime(TIMEOUT_MS - 1);
  respond(200, {});
  await answer;
  setTimeoutMock.mock.restore();
  assert.equal(onTimer.mock.callCount(), 0);
});

test("a call outlasts timers that delay the poll for I/O for longer than its timeout", async (context) => {
  const { startCall, runTimers } = await createEndpoint(context);
  const { answer, respond } = await startCall();
  await runTimers(5 * TIMEOUT_MS);
  respond(200, { isSaved: true });
  assert.deepEqual(await answer, { isSaved: true });
});

test("a silent replica is dropped after one timeout by an idle client", async (context) => {
  const { session, startCall, advanceTime } = await createEndpoint(context);
  const rejection = assert.rejects((await startCall()).answer, /no answer within 1000 ms/);
  await advanceTime(TIMEOUT_MS);
  assert.ok(session.destroyed);
  await rejection;
});

test("a silent replica is dropped after two timeouts by a client that is always busy", async (context) => {
  const { session, startCall, runTimers } = await createEndpoint(context);
  const rejection = assert.rejects((await startCall()).answer, /no answer within 1000 ms/);
  await runTimers(TIMEOUT_MS);
  assert.ok(!session.destroyed);
  await runTimers(TIMEOUT_MS);
  assert.ok(session.destroyed);
  await rejection;
});

test("a call fails once the replica has answered nothing for its timeout", async (context) => {
  const { startCall, refuseCall, advanceTime } = await createEndpoint(context);
  const { answer } = await startCall();
  await refuseCall();
  await Promise.all([assert.rejects(answer, /no answer within 1000 ms/), advanceTime(2 * TIMEOUT_MS)]);
});
