// What an engineer on call does with a vague report. The tests run in order on one cluster.

/** @import { Fleet } from "../src/types.js" */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { awaitField, checkDownload, open, page, text } from "./browser.js";
import { Lab, screenshot } from "./lab.js";
import { startProxy } from "./proxy.js";

const ROUTE = "route(10.4.0.0/16)";
const FLAPPING = "originate(10.9.0.0/16)";
const LINE = ["r-0", "r-1", "r-10", "r-11", "r-12", "r-2"];

const lab = new Lab();
let url = "";

before(async () => {
  const links = LINE.slice(1).map((node, at) => `${LINE[at]} ${node} 1\n`);
  await lab.run("lab", "up", "--topology", lab.file("links.txt", links.join("")));
  url = await lab.serve();
  await lab.run("put", "r-0", "originate(10.4.0.0/16)");
  for (const verb of ["put", "drop", "put", "drop"]) {
    await lab.run(verb, "r-12", FLAPPING, "--why", "bad optic");
    await lab.until(verb === "put" ? "r-12]" : "NONE", "get", "r-0", "10.9.0.0/16");
  }
  const parts = [...Array(12).keys()].map((part) => ({ id: `part-${part}` }));
  const tasks = [...parts, { id: "merge", parents: parts.map(({ id }) => id) }];
  const job = lab.file("job.json", JSON.stringify({ workflow: { tasks } }));
  await lab.run("lab", "submit", "r-1", job, "--job", "nightly");
  await lab.until("complete", "get", "r-1", "done(nightly)");
});

after(() => lab.down());

test("two clicks lead from the status to what makes a prefix flap", async () => {
  await page.goto(url);
  await page.getByRole("link", { name: "Where is “route” flapping?" }).click();
  assert.match(await text(".changes .row >> nth=0"), /^24\s+route\(10.9.0.0\/16\)/);
  await screenshot(page, "changes");
  await page.locator(".changes .row").first().click();
  await page.locator("#verdict", { hasText: /r-12 dropped originate.*bad optic/ }).waitFor();
  await screenshot(page, "flap");
});

test("the box takes a bare address, a node with it, or a job", async () => {
  await page.goto(url);
  await askFor("10.9.1.1");
  await page.locator(".changes", { hasText: "route(10.9.0.0/16)" }).waitFor();
  await askFor("R-2 10.4.9.9:443");
  await page.getByRole("heading", { name: /at r-2$/ }).waitFor();
  await page.getByLabel("Node", { exact: true }).fill("");
  await askFor("“Nightly”");
  await page.getByRole("link", { name: "Ask about done(nightly)" }).click();
  await page.getByRole("heading", { name: "Appeared at r-1" }).waitFor();
});

test("causes beyond the first few can be listed, whatever their nodes", async () => {
  await open(url, { verb: "why-not", node: "r-2", tuple: "route(10.77.0.0/16)" });
  const causes = page.locator("#verdict .link.strong");
  await page
    .locator("#verdict")
    .getByRole("button", { name: /^and \d+ more/ })
    .click();
  const nodes = (await causes.allInnerTexts()).map((cause) => cause.split(" ")[0]);
  assert.deepEqual(new Set(nodes), new Set(LINE));
});

test("a corrected question is the one that is asked again, and hints name no API route", async () => {
  await open(url, { verb: "why", node: "r-99", tuple: ROUTE });
  assert.doesNotMatch(await text("#problem"), /api|--/);
  await page.getByLabel("Node", { exact: true }).fill("r-2");
  await page.getByRole("button", { name: "Ask again" }).click();
  await page.getByRole("heading", { name: /at r-2$/ }).waitFor();
});

test("a prefix that never existed is not a green none", async () => {
  await open(url, { verb: "why", node: "r-2", tuple: "10.4.0.0/24" });
  assert.match(await text("#verdict.unverified"), /matches nothing that r-2 has held/);
});

test("after a click, Back and a reload, the next question still runs up to now", async () => {
  await open(url, { verb: "history", node: "r-2", tuple: "route(10.9.0.0/16)", from: "-1h" });
  await page.locator("#timeline .row").first().click();
  await text("#path");
  await page.goBack();
  await page.reload();
  assert.equal(await text("#verdict h1"), "4 changes at r-2");
  await lab.run("put", "r-12", FLAPPING);
  await lab.until("r-12]", "get", "r-2", "10.9.0.0/16");
  await page.getByRole("button", { name: "Ask" }).click();
  await page.getByRole("heading", { name: "5 changes at r-2" }).waitFor();
});

test("an instant just before a change points to it", async () => {
  const { changes } = JSON.parse(await lab.run("history", "r-2", "10.9.0.0/16", "--json"));
  const at = new Date(Date.parse(changes[1].time) - 40).toJSON();
  await open(url, { verb: "why", node: "r-2", tuple: "route(10.9.0.0/16)", at });
  assert.match(await text("#next"), /disappeared 40 ms after/);
  await page.getByRole("link", { name: "Explain that change" }).click();
  await page.getByRole("heading", { name: "Gone at r-2" }).waitFor();
});

test("a list that lacks its oldest changes points to no next one", async () => {
  const { changes } = JSON.parse(await lab.run("history", "r-2", "10.9.0.0/16", "--json"));
  const at = new Date(Date.parse(changes[1].time) - 40).toJSON();
  await page.route("**/api/history?*", async (route) => {
    const reply = await (await route.fetch()).json();
    const answer = JSON.parse(reply.saved);
    const saved = JSON.stringify({ ...answer, changes: answer.changes.slice(2) });
    await route.fulfill({ json: { ...reply, saved } });
  });
  await open(url, { verb: "why", node: "r-2", tuple: "route(10.9.0.0/16)", at });
  await page.locator(".slot > *").waitFor();
  assert.equal(await page.locator("#next").count(), 0);
});

test("a worker's tuple with no node is not asked of the coordinator", async () => {
  await open(url, { verb: "why", tuple: "output(nightly, merge)" });
  await page.locator(".changes", { hasText: "output(nightly, merge)" }).waitFor();
});

test("search ignores case and r-1 does not find r-10", async () => {
  await open(url, { verb: "effects", node: "r-0", tuple: "originate(10.4.0.0/16)" });
  await page.getByLabel("Search the steps").fill("R-1 REACHED");
  const found = await page.locator("#steps .row > b").allInnerTexts();
  assert.deepEqual(found, ["r-1"]);
});

test("text at twice the size is neither cut off nor wider than the window", async () => {
  const session = await page.context().newCDPSession(page);
  await session.send("Page.setFontSizes", { fontSizes: { standard: 32, fixed: 26 } });
  await page.setViewportSize({ width: 900, height: 900 });
  await open(url, { verb: "why", node: "r-2", tuple: ROUTE });
  await text("#path");
  const cut = await page.evaluate(() => {
    const all = [document.documentElement, ...document.querySelectorAll(".row, .deed, .card")];
    const isCut = (/** @type {Element} */ it) =>
      it.scrollWidth > it.clientWidth + 1 ||
      (it.matches("main *") && it.scrollHeight > it.clientHeight + 1);
    return [getComputedStyle(document.body).fontSize, all.filter(isCut).map((it) => it.className)];
  });
  assert.deepEqual(cut, ["28px", []]);
});

test("behind a TLS proxy, downloads are the answer on the screen and a dead gateway is named", async () => {
  const token = "correct-horse-battery-staple";
  const tokenFile = lab.file("token", token);
  const proxy = await startProxy(await lab.serve("--token-file", tokenFile), lab.dir);
  process.env.SSL_CERT_FILE = proxy.cert;
  const command = ["get", "r-2", ROUTE, "--gateway", proxy.url, "--token-file", tokenFile];
  assert.match(await lab.run(...command), /route\(10.4.0.0\/16, r-12/);
  await open(proxy.url, { verb: "why", node: "r-2", tuple: ROUTE });
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
  const digest = await text("#exports dd:nth-of-type(2)");
  await text("#verdict");

  await page.route("**/api/why?*", (route) => route.abort());
  const [dot] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "DOT" }).click(),
  ]);
  assert.ok(readFileSync(await dot.path(), "utf8").includes(digest));
  await page.unrouteAll();

  lab.signalGateway("SIGSTOP");
  assert.equal((await checkDownload(lab, "Download answer with proof")).digest, digest);
  await page.getByRole("button", { name: "Ask" }).click();
  assert.match(await text("#problem"), /the gateway did not answer/);
  lab.signalGateway("SIGKILL");
  await page.getByRole("button", { name: "Ask again" }).click();
  await page.getByText("a proxy in front of the gateway replied 502").waitFor();
  await assert.rejects(lab.run(...command), /replied 502 Bad Gateway.*proxy/s);
});

test("the status follows a lie and its quarantine by itself", async () => {
  await page.goto(url);
  await page.getByRole("heading", { name: "no proven liar" }).waitFor();
  await lab.run("lab", "lie", "r-11", "false-send", "--about", "route(10.66.0.0/16)");
  await page.getByRole("heading", { name: "1 proven liar" }).waitFor();
  assert.match(await text("#faults"), /inquest roster quarantine r-11/);
  await screenshot(page, "status");
  await lab.run("roster", "quarantine", "r-11");
  await page.locator("#faults", { hasText: "inquest roster readmit r-11" }).waitFor();
  assert.match(await text("#nodes-map"), /Quarantined\s+r-11/);
});

test("the status of 2,400 nodes stays small, and every node can be asked about", async () => {
  await page.route("**/api/status", async (route) => {
    /** @type {Fleet} */
    const fleet = await (await route.fetch()).json();
    const names = [...Array(2400 - LINE.length).keys()].map((node) => `r-${node + 100}`);
    const liars = names.filter((_, at) => at % 20 === 7);
    const faults = liars.flatMap((node) => fleet.faults.slice(0, 1).map((it) => ({ ...it, node })));
    const nodes = [...fleet.nodes, ...names.map((name) => ({ name, standing: "active" }))];
    await route.fulfill({ json: { ...fleet, nodes, faults, overdue: names.slice(900, 1500) } });
  });
  await page.goto(url);
  await page.getByRole("heading", { name: "2,400 nodes, 120 proven liars" }).waitFor();
  assert.ok(Number(await page.evaluate("document.documentElement.scrollHeight")) < 2000);
  await screenshot(page, "status-2400");
  await page.getByRole("button", { name: "and 580 more" }).click();
  await page.locator("#nodes-map dd").getByRole("link", { name: "r-1599" }).click();
  await awaitField("node", "r-1599");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("with the cluster down, liars stay listed and what cannot be read is unknown", async () => {
  await page.goto(url);
  await text("#faults");
  await lab.run("lab", "down");
  await page.getByRole("heading", { name: "at least 1 proven liar" }).waitFor();
  await page.getByText("stalled").waitFor();
  for (const verb of ["why", "why-not", "effects", "get", "history", "changes"]) {
    const tuple = verb === "effects" ? "" : "route(10.55.0.0/16)";
    await open(url, { verb, node: "r-10", tuple, at: "sealed" });
    assert.match(await text("#verdict h1"), /^Unknown/, verb);
  }
});

/** @param {string} words */
async function askFor(words) {
  await page.getByLabel("Prefix, address, job").fill(words);
  await page.keyboard.press("Enter");
}
