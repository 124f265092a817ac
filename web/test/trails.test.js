// Bursts, waits, leads and what a liar has tainted. The tests run in order on one cluster.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { open, page, text } from "./browser.js";
import { Lab, QUIET_MS, screenshot } from "./lab.js";

const ROUTE = "route(10.4.0.0/16)";
/** A full mesh of r-1 to r-4, in which a withdrawal is hunted, between r-0 and a tail. */
const MESH = ["r-1 r-2", "r-1 r-3", "r-1 r-4", "r-2 r-3", "r-2 r-4", "r-3 r-4"];
const LINKS = ["r-0 r-1", ...MESH, "r-4 r-5", "r-5 r-6", "r-6 r-7"];

const lab = new Lab();
let url = "";

before(async () => {
  await lab.run("lab", "up", "--topology", lab.file("links.txt", LINKS.join("\n")));
  url = await lab.serve();
  await lab.run("put", "r-0", "originate(10.4.0.0/16)", "originate(10.5.0.0/16)");
  await lab.until("r-1, r-0]", "get", "r-7", ROUTE);
  await setTimeout(QUIET_MS);
  await lab.run("drop", "r-0", "originate(10.4.0.0/16)");
  await lab.until("NONE", "get", "r-7", ROUTE);
});

after(() => lab.down());

test("each burst of the window leads to its own explanation", async () => {
  await open(url, { verb: "why", node: "r-7", tuple: ROUTE, from: "-10m" });
  assert.match(await text("#verdict"), /Gone at r-7.*r-0 dropped originate/s);
  assert.match(await text("#bursts"), /2 bursts.*gone.*appeared/s);
  await screenshot(page, "bursts");
  await page.locator("#bursts .row").last().click();
  await page.locator("#verdict", { hasText: /Appeared at r-7.*r-0 put originate/s }).waitFor();
  await page.goBack();
  await page.getByRole("link", { name: "The last change’s whole trail" }).click();
  await page.locator("#exports", { hasText: "--last" }).waitFor();
  await page.reload();
  assert.match(await text("#exports"), /--last/);
});

test("a folded edge names what it skips, and news in flight is shown", async () => {
  // Whether a hunt happens depends on timing, so a real answer is given one.
  await page.route("**/api/why?*last*", async (route) => {
    const reply = await (await route.fetch()).json();
    const answer = JSON.parse(reply.saved);
    answer.vertices[0].folded = { changes: 36, ids: [answer.root_causes[0]] };
    const lines = [...reply.lines, { label: "PENDING", text: "news is in flight from r-4 to r-5" }];
    await route.fulfill({ json: { ...reply, lines, saved: JSON.stringify(answer) } });
  });
  await open(url, { verb: "why", node: "r-7", tuple: ROUTE, last: "true" });
  assert.match(await text("#verdict"), /In flight.*from r-4 to r-5/s);
  assert.match(await text("#path [aria-current]"), /36 changes folded/);
  await page.locator("#detail").getByRole("link", { name: /^r-0@/ }).click();
  await page.getByRole("heading", { name: "Gone at r-0" }).waitFor();
});

test("a search that stopped at a limit says so, as text", async () => {
  await open(url, { verb: "why", node: "r-7", tuple: "route(10.5.0.0/16)" });
  assert.doesNotMatch(await text("#verdict"), /Limit/);
  await page.route("**/api/why?*", async (route) => {
    const reply = await (await route.fetch()).json();
    const limits = ["too much changed", "<b>r-4</b> raced"].map((text) => ({
      label: "LIMIT",
      text,
    }));
    await route.fulfill({ json: { ...reply, lines: [...reply.lines, ...limits] } });
  });
  await open(url, { verb: "why", node: "r-7", tuple: "route(10.5.0.0/16)" });
  assert.match(await text("#verdict"), /Cause.*Limit.*too much changed.*<b>r-4<\/b> raced/is);
});

test("a job's name leads to the worker that made it late, or that holds it up", async () => {
  const tasks = [
    { id: "map", worker: "r-3" },
    { id: "reduce", parents: ["map"], worker: "r-5" },
  ];
  const job = lab.file("job.json", JSON.stringify({ workflow: { tasks } }));
  const worker = Number(readFileSync(join(lab.dir, "pids/r-3"), "utf8"));
  process.kill(worker, "SIGSTOP");
  const started = lab.run("lab", "submit", "r-1", job, "--job", "nightly", "--no-wait");
  await started.then(() => setTimeout(2000)).finally(() => process.kill(worker, "SIGCONT"));
  await lab.until("done(nightly)\n", "get", "nightly");
  await open(url, { verb: "why", tuple: "nightly" });
  await page.getByRole("link", { name: "Why was it late?" }).click();
  assert.match(await text("#waits .row >> nth=0"), /^\d+\.\d s\s+r-3/);
  assert.match(await text("#verdict"), /Took \d+\.\d s.*Waits\s+\d+\.\d s\s+[\d:.]+\s+r-3/s);
  await screenshot(page, "why-late");
  await page.route("**/api/why-late?*", async (route) => {
    const reply = await (await route.fetch()).json();
    const answer = JSON.parse(reply.saved);
    const waits_from = new Date(Date.parse(answer.waits[0].from) - 600_000).toJSON();
    await route.fulfill({ json: { ...reply, saved: JSON.stringify({ ...answer, waits_from }) } });
  });
  await page.reload();
  assert.match(await text("#verdict"), /Took 10 min/);
  await page.unrouteAll({ behavior: "wait" });

  await lab.run("put", "r-5", "disk_failed()");
  await lab.run("lab", "submit", "r-1", job, "--job", "weekly", "--no-retry", "--no-wait");
  await lab.until("disk_failed", "why-not", "r-1", "done(weekly)");
  await open(url, { verb: "why", tuple: "weekly" });
  assert.match(await text("#verdict"), /Absent at r-1.*r-5 put disk_failed/s);
  await screenshot(page, "stuck");
});

test("a cause behind a liar is a lead, and its lie has what still rests on it", async () => {
  await lab.run("lab", "lie", "r-5", "false-cause");
  await lab.run("put", "r-0", "originate(10.6.0.0/16)");
  await lab.until("LEAD", "why", "r-7", "10.6.0.0/16");
  await lab.until("and r-4 told r-5 so", "why", "r-7", "10.6.0.0/16");
  await open(url, { verb: "why", node: "r-7", tuple: "10.6.0.0/16" });
  assert.match(await text("#verdict"), /r-5 lied.*not established.*Lead\s+r-0 put originate/s);
  await page.locator("#verdict").getByRole("button", { name: "r-0 put originate" }).click();
  assert.match(await text("#path"), /Path from a lead.*r-0.*unverified.*faulty.*r-7/s);
  await screenshot(page, "lead");

  await page.getByRole("link", { name: "What else did r-5 cause?" }).first().click();
  assert.match(await text("#tainted"), /r-7.*10.6.0.0\/16/s);
  assert.match(await text("#verdict h1"), /still rests? on a false step/);
  await screenshot(page, "tainted");

  await lab.until("r-5", "faults");
  const old = ["why", "r-7", "10.5.0.0/16"];
  await lab.until('"known_liars":[{"node":"r-5"', ...old, "--gateway", url, "--json");
  await open(url, { verb: "why", node: "r-7", tuple: "10.5.0.0/16" });
  assert.match(await text("#verdict"), /r-0 put originate.*Known liars\s+r-5/s);
});
