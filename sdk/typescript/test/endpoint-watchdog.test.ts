import assert from "node:assert/strict";
import { once } from "node:events";
import http2, { type ServerHttp2Stream } from "node:http2";
import { syncBuiltinESMExports } from "node:module";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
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
  const advanceTime = (durationMs: number) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) context.mock.timers.tick(1);
  };
  return { startCall, refuseCall, advanceTime };
}

test("a call outlasts its timeout while the replica refuses other calls", async (context) => {
  const { startCall, refuseCall, advanceTime } = await createEndpoint(context);
  const { answer, respond } = await startCall();
  await refuseCall();
  advanceTime(TIMEOUT_MS);
  respond(200, { isSaved: true });
  assert.deepEqual(await answer, { isSaved: true });
});

test("a call outlasts an event loop that is blocked for longer than its timeout", async (context) => {
  const { startCall, advanceTime } = await createEndpoint(context);
  const { answer, respond } = await startCall();
  context.mock.timers.tick(5 * TIMEOUT_MS);
  advanceTime(TIMEOUT_MS / 2);
  respond(200, { isSaved: true });
  assert.deepEqual(await answer, { isSaved: true });
});

test("a call fails once the replica has answered nothing for its timeout", async (context) => {
  const { startCall, refuseCall, advanceTime } = await createEndpoint(context);
  const { answer } = await startCall();
  await refuseCall();
  advanceTime(2 * TIMEOUT_MS);
  await assert.rejects(answer, /no answer within 1000 ms/);
});
