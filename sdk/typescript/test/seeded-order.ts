// Sends ordered batches to the ledgers of test/faultyledger, as docs/guide/typescript.md describes. Each line of the input has a network
// directory and its workload. Each line of the output has the results for one of them.
import { readFileSync } from "node:fs";
import { Client, EarlierWriteUnknownError, HopgateError, UnknownFateError } from "../src/index.js";

const MAX_BATCH_COUNT = 2000;

interface Case {
  directory: string;
  workload: { seed: number; channelCount: number; messageCount: number; hasKeys: boolean; invalidCount: number };
}

interface Channel {
  name: string;
  nextIndex: number;
  /** Whether the message before `nextIndex` has its ID. */
  isConfirmed: boolean;
  /** By index. */
  variants: number[];
}

async function countSaved(client: Client, channel: Channel): Promise<number> {
  return Number(Buffer.from(await client.query("A", "inbox", channel.name)).toString());
}

async function runCase({ directory, workload }: Case) {
  const { seed, channelCount, messageCount, hasKeys, invalidCount } = workload;
  // The first failure ends a request, and no replica is ever silent for the failover timeout.
  const client = await Client.open(directory, { requestTimeoutMs: seed % 2 === 0 ? 1 : 300, failoverTimeoutMs: 60_000 });
  const channels = Array.from({ length: channelCount }, (_, index): Channel => ({
    name: String(index),
    nextIndex: 0,
    isConfirmed: false,
    variants: [],
  }));
  const results = [];
  for (let batchIndex = 0; batchIndex < MAX_BATCH_COUNT; batchIndex++) {
    const batch = channels.flatMap((channel) => {
      const remainingCount = Math.max(messageCount - channel.nextIndex, channel.isConfirmed ? 0 : 1);
      return Array.from({ length: Math.min(remainingCount, Math.ceil(messageCount / 10)) }, (_, offset) => {
        const index = channel.nextIndex + offset;
        return { channel, index, payload: `${channel.name}/${index}/${channel.variants[index] ?? 0}` };
      });
    });
    if (batch.length === 0) break;
    const messages = batch.map(({ channel, index, payload }) => {
      const isInvalid = channel.name === "0" && index % 7 === 1 && index < 7 * invalidCount && !channel.variants[index];
      return {
        destination: "B",
        channel: channel.name,
        ordered: true,
        payload,
        timeoutMs: isInvalid ? 1 : 0,
        ...(hasKeys && { idempotencyKey: payload }),
      };
    });
    const answers = await client.sendBatch("A", messages).catch((error: unknown) => {
      if (!(error instanceof HopgateError)) throw error;
      return batch.map(() => error);
    });
    for (const [position, { channel, index, payload }] of batch.entries()) {
      const answer = answers[position] ?? "";
      const [isSaved, isUnknown] = [typeof answer === "string", answer instanceof UnknownFateError];
      const isUnsaved = !isSaved && !isUnknown && !(answer instanceof EarlierWriteUnknownError);
      results.push({ payload, isUnsaved, ...(typeof answer === "string" ? { sequence: Number(answer.split("/")[3]) } : { error: answer.message }) });
      if (isUnsaved) channel.variants[index] = (channel.variants[index] ?? 0) + 1;
      else if (isSaved || (isUnknown && !hasKeys)) [channel.nextIndex, channel.isConfirmed] = [index + 1, isSaved];
    }
    // The ledger's time advances with its requests, so this one lets its limits recover.
    if (answers.some((answer) => typeof answer !== "string")) await client.refreshRegistry("A");
    if (!String(answers[0]).includes("resumeChannel")) continue;
    // The error of a batch names no channel, and all of its recoveries have ended.
    for (const channel of new Set(batch.map((sent) => sent.channel))) {
      if (!hasKeys) channel.nextIndex = await countSaved(client, channel);
      await client.resumeChannel("A", { destination: "B", channel: channel.name });
    }
  }
  client.close();
  return results;
}

const cases = readFileSync(0, "utf8").trim().split("\n");
for (const results of await Promise.all(cases.map((line) => runCase(JSON.parse(line) as Case)))) console.log(JSON.stringify(results));
