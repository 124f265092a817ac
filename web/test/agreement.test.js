// The page shows what the command shows for the same question. The tests run in order on one cluster.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { ask, awaitField, open, page, text } from "./browser.js";
import { Lab } from "./lab.js";

const NODES = 12;
const ROUTE = "route(10.4.0.0/16)";

const lab = new Lab();
let url = "";

before(async () => {
  const links = [...Array(NODES - 1).keys()].map((node) => `r-${node} r-${node + 1} 1\n`);
  await lab.run("lab", "up", "--topology", lab.file("links.txt", links.join("")));
  url = await lab.serve();
  for (const verb of ["put", "drop", "put"]) {
    await lab.run(verb, "r-0", "originate(10.4.0.0/16)");
    await lab.until(verb === "put" ? "r-0]" : "NONE", "get", `r-${NODES - 1}`, ROUTE);
  }
});

after(() => lab.down());

test("a history with only an end lists the changes up to it", async () => {
  const { changes } = JSON.parse(await lab.run("history", "r-1", ROUTE, "--json"));
  await page.goto(url);
  await ask({ verb: "history", node: "r-1", tuple: ROUTE, to: changes[1].time });
  assert.equal(await text("#verdict h1"), "2 changes at r-1");
});

test("a question about one node asks for the node, and for its tuple", async () => {
  for (const verb of ["why-not", "why-still", "why-late", "get"]) {
    await open(url, { verb: "status" });
    await ask({ verb, tuple: "10.77.0.0/16" });
    assert.match(await text("#problem, #verdict"), /fill in the node/, verb);
  }
  await ask({ verb: "why-not", node: "r-1", tuple: "" });
  assert.match(await text("#problem, #verdict"), /give a tuple/);
});

test("an event's id stays in the form, so that Ask gives the same answer", async () => {
  const { changes } = JSON.parse(await lab.run("history", "r-1", ROUTE, "--json"));
  await page.goto(url);
  await ask({ tuple: changes[1].id });
  const exports = await text("#exports dd:nth-of-type(2)");
  await page.reload();
  await text("#verdict");
  await awaitField("tuple", changes[1].id);
  await ask({});
  assert.equal(await text("#exports dd:nth-of-type(2)"), exports);
});

test("a link keeps the path that its step was selected on", async () => {
  await lab.run("put", "r-2", "deny(r-3, 10.7.0.0/16)");
  await lab.run("put", "r-0", "originate(10.7.0.0/16)");
  await lab.until("r-0]", "get", "r-2", "route(10.7.0.0/16)");
  await open(url, { verb: "why-not", node: "r-5", tuple: "route(10.7.0.0/16)" });
  await page.locator("#path .row").nth(1).click();
  const path = await text("#path");
  assert.match(path, /put deny/);
  await page.reload();
  assert.equal(await text("#path"), path);
});

test("a job whose name starts with a node's is that job", async () => {
  const job = lab.file("job.json", JSON.stringify({ workflow: { tasks: [{ id: "copy" }] } }));
  await lab.run("lab", "submit", "r-1", job, "--job", "r-3 backup");
  await lab.until("r-1", "find", 'done("r-3 backup")');
  await page.goto(url);
  await ask({ tuple: "r-3 backup" });
  assert.equal(await text("#problem, #verdict h1"), "Appeared at r-1");
});

test("the status asks for the token when that has changed", async () => {
  const token = "correct-horse-battery-staple";
  const guarded = await lab.serve("--token-file", lab.file("token", token));
  await page.goto(guarded);
  const giveToken = async () => {
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
    await text("#fleet");
  };
  await giveToken();
  await page.evaluate(() => sessionStorage.setItem("inquest-token", "the-one-before"));
  await page.getByText("the token is wrong").waitFor();
  await giveToken();
});

test("the status is green only while it is fresh and no feed has stopped", async () => {
  /** @type {object | "hangs" | "refuses"} */
  let state = "refuses";
  /** @type {(() => void)[]} */
  const held = [];
  await page.route("**/api/status", async (route) => {
    if (state === "refuses") return route.abort();
    if (state === "hangs") await new Promise((go) => held.push(() => go(undefined)));
    const fleet = await (await route.fetch()).json();
    const well = { horizon_state: "current", faults_complete: true, waiting: {} };
    const none = { overdue: [], not_serving: [], short_of_copies: [] };
    await route.fulfill({ json: { ...fleet, ...well, ...none, ...Object(state) } });
  });
  await open(url, { verb: "status" });
  await text("#problem");
  state = {};
  await text("#fleet.verified");
  state = "hangs";
  await page.locator("#fleet.unverified", { hasText: "nothing has been heard for" }).waitFor();
  assert.match(await page.title(), /liars unknown/);
  state = {};
  for (const go of held) go();
  await text("#fleet.verified");
  state = { lapsed_feeds: [{ node: "r-3", feed: "bgp", until: null }] };
  await page.locator("#fleet.unverified", { hasText: "A feed has stopped" }).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a fleet with too few copies of a log does not look healthy", async () => {
  /** @type {string[]} */
  let short = [];
  /** @type {string[]} */
  let silent = [];
  await page.route("**/api/status", async (route) => {
    const fleet = await (await route.fetch()).json();
    const well = {
      horizon_state: "current",
      faults_complete: true,
      overdue: [],
      not_serving: silent,
    };
    await route.fulfill({ json: { ...fleet, ...well, short_of_copies: short } });
  });
  await open(url, { verb: "status" });
  await text("#fleet.verified");
  short = ["r-3"];
  await text("#fleet.unverified");
  assert.match(await text("#nodes-map dl"), /Short of copies\s*r-3/);
  silent = ["r-3"];
  await page
    .locator("#nodes-map dl", { hasText: /Silent\s*r-3.*Short of copies\s*r-3/s })
    .waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a false route that is listed as held comes with its liar", async () => {
  const tuple = "route(10.66.0.0/16)";
  await lab.run("lab", "lie", "r-7", "false-send", "--about", tuple);
  await lab.until("r-0 ", "find", tuple);
  await lab.until("LIAR", "find", tuple);
  await lab.until("r-7]", "get", `r-${NODES - 1}`, tuple);
  const { horizon } = JSON.parse(await lab.run("status", "--json"));
  const from = new Date(Date.parse(horizon) - 1).toJSON();
  await open(url, { verb: "why", tuple, from, to: horizon });
  assert.match(await text("#held"), /10\.66\.0\.0/);
  assert.match(await text("#verdict.faulty h1"), /r-7 lied/);
  assert.match(await text("#faults"), /Download evidence/);
});

test("what hangs on a log that nobody serves is unknown, and names that log's node", async () => {
  const { nodes, horizon } = JSON.parse(await lab.run("status", "--json"));
  const { changes } = JSON.parse(await lab.run("history", "r-1", ROUTE, "--json"));
  /** @type {string[]} */
  const silent = ["r-0", ...nodes[0].witnesses];
  for (const name of silent) await lab.run("lab", "lie", name, "stonewall");
  const [from = "", to = ""] = [1, 2].map((ms) =>
    new Date(Date.parse(changes.at(-1).time) + ms).toJSON(),
  );
  const fresh = await lab.serve();
  for (const tuple of ["route(10.88.0.0/16)", ROUTE]) {
    assert.match(await lab.run("why", "r-1", tuple, "--from", from, "--to", to), /^UNKNOWN/);
    await open(fresh, { verb: "why", node: "r-1", tuple, from, to });
    assert.equal(await text("#verdict h1"), "Unknown: r-0 could not be read");
  }
  // Just after r-1's change, the route was still changing further down the line.
  const quietFrom = new Date(Date.parse(horizon) - 1).toJSON();
  await open(fresh, { verb: "why", tuple: ROUTE, from: quietFrom, to: horizon });
  assert.match(await text("#verdict.unverified"), /Who holds it.*partial/s);
});
