// The top card shows what the answer knows, and the form takes what an operator has at hand.
// The tests run in order on one cluster.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { ask, open, page, text } from "./browser.js";
import { Lab, QUIET_MS } from "./lab.js";

const ROUTE = "route(10.4.0.0/16)";
/** r-2 has a dearer way round r-1, and r-3 has none. */
const LINKS = ["r-0 r-1 1", "r-1 r-2 1", "r-0 r-2 90", "r-1 r-3 1", "r-0 r-4 1"];

const lab = new Lab();
let url = "";

before(async () => {
  await lab.run("lab", "up", "--topology", lab.file("links.txt", LINKS.join("\n")));
  url = await lab.serve();
  await lab.run("put", "r-2", "deny(r-1, 10.4.0.0/16)");
  await lab.run("put", "r-0", "originate(10.4.0.0/16)");
  await lab.until("r-1, r-0]", "get", "r-3", ROUTE);
});

after(() => lab.down());

test("a window shows how its ends differ, although its last burst changed nothing", async () => {
  const { time } = JSON.parse(await lab.run("put", "r-4", "link(r-0, 2)", "--json"));
  await lab.run("put", "r-1", "link(r-0, 50)");
  await setTimeout(QUIET_MS);
  await lab.run("put", "r-3", "link(r-1, 7)", "link(r-1, 1)");
  await open(url, { verb: "why", node: "r-3", tuple: ROUTE, from: time });
  assert.match(await text("#verdict"), /Flipped at r-3.*Cause\s+r-1 put link\(r-0, 50\)/s);
  assert.doesNotMatch(await text("#verdict dt:text-is('Cause') + dd"), /r-3 put link/);
  assert.match(await text("#bursts"), /flapped.*as r-3 put link/s);
});

test("effects start with what is still lost", async () => {
  await lab.run("drop", "r-1", "link(r-0)");
  await lab.until("NONE", "get", "r-3", ROUTE);
  await open(url, { verb: "effects", node: "r-1", tuple: "link(r-0)" });
  assert.match(await text("#verdict"), /2 still lost, 1 still live.*r-3 lost route/s);
  const screen = await lab.run("effects", "r-1", "link(r-0)");
  assert.match(screen, /MISSING 2 of route, on r-1, r-3\n.*LIVE +1 of route, on r-2/s);
});

test("an event's id works with other questions, and one past the log's end is not found", async () => {
  const { changes } = JSON.parse(await lab.run("history", "r-1", "link(r-0)", "--json"));
  await page.goto(url);
  await ask({ verb: "effects", tuple: changes[0].id });
  assert.match(await text("#problem, #verdict"), /Effects of this change at r-1/);
  await open(url, { verb: "status" });
  await ask({ verb: "effects", tuple: changes.at(-1).id });
  assert.match(await text("#problem, #verdict"), /2 still lost, 1 still live/);
  await open(url, { verb: "status" });
  await ask({ verb: "effects", tuple: changes[1].id });
  assert.match(await text("#problem, #verdict"), /Effects of this change at r-1/);
  assert.match(await text("main"), /link\(r-0, 50\).*r-3/s);
  await open(url, { verb: "status" });
  await ask({ verb: "history", tuple: changes[1].id });
  assert.equal(await text("#problem, #verdict h1"), "3 changes at r-1");
  await open(url, { verb: "why", event: "r-1@92190000" });
  assert.equal(await text("#problem, #verdict h1"), "Event r-1@92190000 was not found");
});

test("a retry leads to what ended the first attempt", async () => {
  const tasks = [{ id: "copy", worker: "r-3" }];
  const job = lab.file("job.json", JSON.stringify({ workflow: { tasks } }));
  await lab.run("lab", "submit", "r-0", job, "--job", "nightly");
  await lab.run("put", "r-3", "evict(nightly, copy)");
  await lab.until("given up after r-3 put evict", "why", "r-0", "done(nightly)");
  await open(url, { verb: "why", tuple: "nightly" });
  await page.locator("#verdict a", { hasText: "place(nightly, copy, r-3, 1)" }).click();
  await page.getByRole("heading", { name: "Gone at r-0" }).waitFor();
  assert.match(await text("#verdict"), /Cause\s+r-3 put evict/);
});

test("a name may look like a tuple or an id", async () => {
  await page.goto(url);
  await ask({ tuple: "report(v2)" });
  assert.match(await text("#problem"), /write `done\("report\(v2\)"\)`/);
  await lab.run("put", "r-0", "job(build@123)");
  await open(url, { verb: "status" });
  await ask({ tuple: "build@123" });
  assert.equal(await text("#problem, #verdict h1"), "Appeared at r-0");
});

test("a question that is typed before the token is read again with it", async () => {
  const token = "correct-horse-battery-staple";
  await page.goto(await lab.serve("--token-file", lab.file("token", token)));
  await ask({ tuple: "r-2 10.4.0.0/16" });
  await page.waitForURL(/tuple=/);
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
  assert.match(await text("#problem, #verdict h1"), /at r-2$/);
});

test("a permalink is copied, or shown where there is no clipboard", async () => {
  await page.context().grantPermissions(["clipboard-write"]);
  await open(url, { verb: "why", node: "r-2", tuple: ROUTE });
  const copy = page.getByRole("button", { name: "Copy permalink" });
  await copy.click();
  await page.getByText("Copied").waitFor();
  await page.evaluate(() => Object.defineProperty(navigator, "clipboard", { value: undefined }));
  await copy.click();
  assert.equal(await page.getByLabel("Permalink").inputValue(), page.url());
});

test("on a phone, a step's details come into view", async () => {
  await page.setViewportSize({ width: 390, height: 700 });
  await open(url, { verb: "why", node: "r-2", tuple: ROUTE });
  await page.locator("#path .row").first().click();
  const top = (await page.locator("#detail").boundingBox())?.y ?? -1;
  assert.ok(top > -1 && top < 600, `${top}`);
});
