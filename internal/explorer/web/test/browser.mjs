// Drives the explorer in Chromium. TestBrowser (../../browser_test.go) starts the network and sets
// HOPGATE_BINARY and HOPGATE_DIR. With SCREENSHOT_DIRECTORY set, each page is saved there.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach, test } from "node:test";
import { chromium } from "playwright-core";

const { HOPGATE_BINARY, SCREENSHOT_DIRECTORY } = process.env;
const MARKUP = '<img src=x onerror="alert(1)"><script>alert(2)</script>';
const RIGHT_TO_LEFT_OVERRIDE = "\u202e";

function runCommand(commandLine, ...commandArguments) {
  return execFileSync(HOPGATE_BINARY, [...commandLine.split(" "), ...commandArguments], { encoding: "utf8", timeout: 120_000 });
}

function sendMessage(flags, ...commandArguments) {
  return JSON.parse(runCommand(`send --json ${flags}`, ...commandArguments)).id;
}

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
});
const server = spawn(HOPGATE_BINARY, ["explorer", "--json", "--listen", "127.0.0.1:0"], { stdio: ["ignore", "pipe", "inherit"] });
process.on("exit", () => server.kill());
const [banner] = await once(createInterface(server.stdout), "line");
const page = await browser.newPage({ baseURL: JSON.parse(banner).url, viewport: { width: 1200, height: 700 } });
page.setDefaultTimeout(60_000);

const violations = [];
page.on("pageerror", (error) => violations.push(error.message));
page.on("dialog", (dialog) => {
  violations.push(`dialog ${dialog.message()}`);
  void dialog.dismiss();
});
page.on("console", (message) => {
  if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) violations.push(message.text());
});

afterEach(async () => {
  assert.deepEqual(violations.splice(0), []);
  assert.equal(await page.locator("main img, main script").count(), 0);
});
after(async () => {
  server.kill();
  await browser.close();
});

const findCard = (name) => page.getByRole("region", { name, exact: true });
const waitForText = (text, scope = page) => scope.getByText(text).first().waitFor();

async function saveScreenshot(name) {
  if (SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true });
}

async function submitSearch(query) {
  await page.keyboard.press("/");
  await page.keyboard.insertText(query);
  await page.keyboard.press("Enter");
}

let journeyId;
let proofText;

test("the graph is stable, and the keyboard selects a ledger", async () => {
  const getPositions = () => page.locator(".vertex").evaluateAll((vertices) => vertices.map((vertex) => vertex.getAttribute("transform")));
  await page.goto("/");
  await waitForText("6 of 6");
  const positions = await getPositions();
  assert.equal(new Set(positions).size, 6);
  assert.equal(await page.locator(".edge").count(), 6);
  assert.equal(await page.locator('.edge[data-protocol="optimistic"]').count(), 1);
  await page.getByRole("button", { name: "rollup, live" }).press("Enter");
  await page.waitForURL("/?ledger=rollup");
  await page.reload();
  await waitForText("optimistic", findCard("rollup"));
  assert.equal(await page.locator(".vertex.dimmed").count(), 4);
  assert.deepEqual(await getPositions(), positions);
});

test("empty lists and unknown names say so", async () => {
  await page.getByRole("link", { name: "Refusals" }).click();
  await waitForText("No refusals.");
  await page.getByRole("link", { name: "Stalled channels" }).click();
  await waitForText("No channel is stalled.");
  await submitSearch("<img src=x onerror=alert(1)>");
  await waitForText("No ledger matches.");
  await submitSearch("alpha/beta/inbox/999");
  await waitForText("Not found");
  await submitSearch(MARKUP);
  await waitForText("is not source/destination/application/sequence");
  await page.goto(`/ledger/${encodeURIComponent(MARKUP)}`);
  await waitForText("Not found");
});

test("a four-hop journey counts down its window and ends with a proof", async () => {
  journeyId = sendMessage("--from alpha --to rollup --channel payments --payload", '{"invoice": 1042, "amount": "250.00"}');
  await submitSearch(` ${journeyId} `);
  await waitForText("Waiting for a challenge window");
  await waitForText("Expected by");
  const countdown = await page.getByRole("timer").textContent();
  assert.match(countdown, /^Window ends in about/);
  await page.getByRole("timer").filter({ hasNotText: countdown }).waitFor();
  await saveScreenshot("pending");
  await waitForText("Valid proof");
  assert.deepEqual(await page.locator(".timeline .protocol").allTextContents(), ["committee", "light client", "committee", "optimistic"]);
  const { hops } = JSON.parse(runCommand("status --json", journeyId));
  assert.deepEqual(await page.locator(".receipt code").allTextContents(), hops.map(({ receipt }) => receipt));
  await saveScreenshot("journey");
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download proof" }).click()]);
  assert.match(runCommand("verify", await download.path()), /^valid journey proof/);
  proofText = await readFile(await download.path(), "utf8");
});

test("pasted and uploaded proofs are verified", async () => {
  const pasteProof = async (text) => {
    await page.getByLabel("Proof as JSON").fill(text);
    await page.getByRole("button", { name: "Verify", exact: true }).click();
  };
  await page.goto("/verify");
  await pasteProof(proofText);
  await waitForText(journeyId, findCard("What it proves"));
  await saveScreenshot("verify");
  const alteredText = proofText.replace('"executed"', '"cancelled"');
  assert.notEqual(alteredText, proofText);
  for (const text of [alteredText, JSON.stringify({ [MARKUP]: 1 })]) {
    await pasteProof(text);
    await waitForText("Invalid proof");
    assert.equal(await findCard("What it proves").count(), 0);
  }
  const buffer = Buffer.from(`\ufeff${proofText.replaceAll("\n", "\r\n")}`);
  await page.locator("input[type=file]").setInputFiles({ name: "proof.json", mimeType: "application/json", buffer });
  await waitForText(journeyId, findCard("What it proves"));
});

test("hostile payloads and channel names stay text", async () => {
  const id = sendMessage("--wait --from alpha --to hub", "--channel", MARKUP, "--payload", `${MARKUP}${RIGHT_TO_LEFT_OVERRIDE}${"x".repeat(10_000)}`);
  await submitSearch("HUB");
  await waitForText("leader", findCard("Replicas"));
  await waitForText(MARKUP, findCard("Recent executions"));
  await saveScreenshot("ledger");
  assert.equal(await page.locator("main img").count(), 0);
  await findCard("Recent executions").getByRole("link", { name: id }).click();
  assert.ok((await findCard("Payload").locator("pre").textContent()).startsWith(`${MARKUP}\\u{202e}xxx`));
  await waitForText("first 4.0 KiB of 9.8 KiB");
  await waitForText(MARKUP, findCard("Message"));
});

test("the theme follows the system until it is switched", async () => {
  const getBackground = () => page.locator("html").evaluate((html) => html.computedStyleMap().get("background-color").toString());
  const lightBackground = await getBackground();
  await page.emulateMedia({ colorScheme: "dark" });
  assert.notEqual(await getBackground(), lightBackground);
  await saveScreenshot("dark");
  await page.getByRole("button", { name: "Switch between light and dark" }).click();
  await page.reload();
  assert.equal(await getBackground(), lightBackground);
});

test("refused evidence is listed", async () => {
  runCommand("chaos forge --path alpha,hub");
  const [refusal] = runCommand("refusals --json --ledger hub").trim().split("\n").map((line) => JSON.parse(line));
  await page.goto("/refusals?ledger=hub");
  await waitForText(refusal.detail, findCard("At hub"));
  await saveScreenshot("refusals");
});

test("a stalled channel, its messages and the stalled link are explained", async () => {
  runCommand("chaos halt alpha hub");
  const flags = "--from alpha --to beta --ordered --payload text --path";
  const firstId = sendMessage(flags, "alpha,hub,beta", "--channel", MARKUP);
  const secondId = sendMessage(flags, "alpha,bypass,beta", "--channel", MARKUP);
  await page.goto("/channels");
  await waitForText(MARKUP);
  assert.equal(await page.locator("main img").count(), 0);
  await saveScreenshot("channels");
  await page.goto(`/message/${secondId}`);
  await waitForText("Waiting for an earlier message of its channel");
  await page.goto("/ledger/alpha");
  await waitForText(firstId, findCard("Unsettled messages"));
  await page.goto("/");
  await waitForText("alpha → hub", findCard("Problems"));
  assert.equal(await page.locator(".edge.bad").count(), 1);
});

test("a dead replica, a dead ledger and a dead server are reported", async () => {
  runCommand("chaos kill --leader-of rollup");
  await waitForText("1 replica down", findCard("Problems"));
  runCommand("chaos kill --ledger gamma");
  await waitForText("5 of 6");
  await page.getByRole("button", { name: "gamma, unreachable" }).waitFor();
  await saveScreenshot("problems");
  await page.goto("/ledger/gamma");
  await waitForText("The ledger does not answer");
  server.kill();
  assert.deepEqual(await once(server, "exit"), [0, null]);
  await waitForText("This page is out of date");
});
