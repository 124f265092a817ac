// One incident on one cluster. The tests run in order, and each leaves the cluster worse.

/** @import { Reply } from "../src/types.js" */

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { checkDownload, offences, open, page, text } from "./browser.js";
import { Lab, screenshot } from "./lab.js";

const ROUTE = "route(10.4.0.0/16)";
/** Without parentheses, which would have it taken for a tuple where it stands for a node. */
const MARKUP = '<img src=x onerror="alert`1`"><script>alert`2`</script>';
/** Two ways from r-0 to r-6, of which the first is cheaper, and a long tail. */
const CORE = "r-0 r-1 2\nr-1 r-2 2\nr-2 r-3 2\nr-3 r-6 2\nr-0 r-4 5\nr-4 r-5 5\nr-5 r-6 5\n";
const TAIL = [6, 7, 8, 9, 10, 11, 12].map((node) => `r-${node} r-${node + 1} 1\n`).join("");

const lab = new Lab();
let url = "";

before(async () => {
  await lab.run("lab", "up", "--topology", lab.file("links.txt", CORE + TAIL));
  url = await lab.serve();
  await lab.run("put", "r-0", "originate(10.4.0.0/16)");
  await lab.until("r-1, r-0", "get", "r-13", ROUTE);
  await lab.run("drop", "r-1", "link(r-0)", "--why", MARKUP);
  await lab.until("r-4, r-0", "get", "r-13", ROUTE);
});

after(() => lab.down());

test("the verdict comes first, and its permalink gives the same answer and step", async () => {
  await page.goto(url);
  await page.getByRole("heading", { name: "14 nodes, no proven liar" }).waitFor();
  await page.getByLabel("Node", { exact: true }).fill("r-13");
  await page.getByLabel("Tuple").fill(ROUTE);
  await page.getByRole("button", { name: "Ask" }).click();
  const verdict = await text("main > #verdict:first-child");
  assert.match(verdict, /at r-13.*r-4, r-0.*r-1 dropped link\(r-0.*self-reported/s);
  assert.match(verdict, /complete.*(\d+) of \1 verified.*The gateway at.*checked nothing/s);
  await text("#timeline");
  await screenshot(page, "why");

  const folded = await page.locator("#path .row").count();
  await page.locator("#path .folded").click();
  assert.ok((await page.locator("#path .row").count()) > folded);
  await page.getByRole("button", { name: "Fold again" }).click();
  assert.equal(await page.locator("#path .row").count(), folded);
  await page.locator("#path .folded").click();
  await page.locator("#path .row", { hasText: "r-6" }).first().click();
  const [step, digest] = [await text("#detail"), await text("#exports dd:nth-of-type(2)")];
  assert.match(step, /Before.*After.*Basis of trust.*verified.*run again/s);
  await page.reload();
  assert.deepEqual(
    [await text("#detail"), await text("#exports dd:nth-of-type(2)")],
    [step, digest],
  );

  assert.equal(await text("#path h2"), "Trigger path");
  await page.locator("#detail").getByRole("button", { name: "put link" }).click();
  assert.equal(await text("#path h2"), "Path through a standing condition");
});

test("a permalink asks by the cluster's dates, and a typed time is passed on as it is", async () => {
  /** @param {() => Promise<unknown>} load */
  const askedUntil = async (load) => {
    const [request] = await Promise.all([page.waitForRequest(/\/api\/get\?/), load()]);
    await text("#verdict");
    const asked = new URL(request.url()).searchParams;
    return asked.get("to") ?? asked.get("at");
  };
  const at = new Date().toJSON();
  const typed = () => open(url, { verb: "get", node: "r-13", tuple: ROUTE, at });
  assert.equal(await askedUntil(typed), at);
  assert.equal(await askedUntil(() => page.reload()), `${at} cluster`);
  const around = () => open(url, { verb: "get", node: "r-13", tuple: ROUTE, around: "-1s" });
  await askedUntil(around);
  assert.match((await askedUntil(() => page.reload())) ?? "", /Z cluster$/);
});

test("a user's text stays text, and the browser would refuse markup anyway", async () => {
  await open(url, { verb: "why", node: "r-13", tuple: ROUTE });
  assert.ok((await text("#verdict")).includes(MARKUP));
  assert.equal(await page.locator("main img, main script").count(), 0);
  await open(url, { verb: "why", node: MARKUP, tuple: ROUTE });
  assert.ok((await text("#problem")).includes(`no node \`${MARKUP}\``));
  assert.deepEqual(offences, []);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b>'"), /TrustedHTML/);
  page.removeAllListeners("console");
  offences.length = 0;
});

test("a change in the timeline leads to its own explanation", async () => {
  await open(url, { verb: "history", node: "r-13", tuple: ROUTE });
  await page.locator("#timeline .row", { hasText: "appeared" }).last().click();
  await page.getByRole("heading", { name: "Appeared at r-13" }).waitFor();
  assert.match(await text("#verdict"), /r-0 put originate\(10.4.0.0\/16\)/);
  await page.locator("#timeline .axis a").last().click();
  await page.locator("#verdict", { hasText: "r-1 dropped link" }).waitFor();
});

test("the other questions each have their verdict", async () => {
  await lab.run("put", "r-8", "deny(r-9, 10.7.0.0/16)");
  await lab.run("put", "r-0", "originate(10.7.0.0/16)");
  await lab.until("r-0", "get", "r-8", "route(10.7.0.0/16)");
  await open(url, { verb: "why-not", node: "r-11", tuple: "route(10.7.0.0/16)" });
  assert.match(await text("#verdict"), /Absent at r-11: filtered.*r-8 put deny/s);
  await screenshot(page, "why-not");
  await open(url, { verb: "effects", node: "r-0", tuple: "originate(10.7.0.0/16)" });
  assert.match(await text("#verdict h1"), /changes on 9 nodes/);
  await screenshot(page, "effects");
  await open(url, { verb: "find", tuple: "route(10.7.0.0/16)" });
  assert.equal(await text("#verdict h1"), "9 matches in the fleet");
  await page.locator("#held .row", { hasText: "r-8" }).click();
  await page.getByRole("heading", { name: /(Appeared|Flipped) at r-8/ }).waitFor();
});

test("a gateway with a token asks for it, and downloads still check", async () => {
  const token = "correct-horse-battery-staple";
  const guarded = await lab.serve("--token-file", lab.file("token", token));
  await open(guarded, { verb: "why", node: "r-13", tuple: ROUTE });
  for (const [typed, then] of [
    ["wrong", "the token is wrong"],
    [token, "Checked by"],
  ]) {
    await page.getByLabel("Token").fill(String(typed));
    await page.keyboard.press("Enter");
    await page.getByText(String(then)).waitFor();
  }
  assert.ok(!page.url().includes(token));
  assert.ok(
    (await text("#exports")).includes(
      (await checkDownload(lab, "Download answer with proof")).digest,
    ),
  );
});

test("50,000 vertices make no more elements than a screen or two", async (t) => {
  await page.route("**/api/why?*", async (route) => {
    await route.fulfill({ json: lengthened(await (await route.fetch()).json(), 50_000) });
  });
  await open(url, { verb: "why", node: "r-13", tuple: ROUTE });
  assert.match(await text("#verdict"), /of 50,\d{3} verified/);
  const sinceReply =
    "performance.now() - performance.getEntriesByType('resource').find((r) => r.name.includes('api/why')).responseEnd";
  t.diagnostic(
    `from the reply to the page: ${await page.evaluate(`Math.round(${sinceReply})`)} ms`,
  );
  await page.getByLabel("Search the steps").fill("step(31415)");
  await page.locator("#steps .row").click();
  assert.match(await text("#path [aria-current]"), /step\(31415\)/);
  assert.ok((await page.locator("*").count()) < 1500);
  await screenshot(page, "large");
});

test("a liar is named, with its statements side by side and evidence that checks", async () => {
  const question = { verb: "why", node: "r-12", tuple: "route(10.66.0.0/16)" };
  await lab.run("lab", "lie", "r-9", "false-send", "--about", question.tuple);
  await lab.until("LIAR", "why", question.node, question.tuple);
  await open(url, question);
  assert.match(await text("#verdict h1"), /r-9 lied/);
  assert.match(await text("#path"), /faulty/);
  const boxes = await page.locator(".fault").first().locator("blockquote").all();
  const [left, right] = await Promise.all(boxes.map((box) => box.boundingBox()));
  assert.ok(left && right && left.y === right.y && left.x < right.x);
  assert.equal((await checkDownload(lab, "Download evidence")).faults[0].node, "r-9");
  await page.locator("#path .row", { hasText: "faulty" }).first().click();
  await screenshot(page, "liar");
  await page.emulateMedia({ colorScheme: "dark" });
  await page.setViewportSize({ width: 420, height: 800 });
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 420);
  await screenshot(page, "liar-narrow-dark");

  await lab.until("r-9", "faults");
  await page.getByRole("link", { name: "Inquest" }).click();
  await page.getByRole("heading", { name: "1 proven liar" }).waitFor();
  assert.equal((await checkDownload(lab, "Download evidence")).faults[0].node, "r-9");
});

test("a log that nobody serves is a gap at its place on the path", async () => {
  const { nodes } = JSON.parse(await lab.run("status", "--json"));
  /** @type {string[]} */
  const silent = ["r-2", ...nodes[2].witnesses];
  const node = ["r-13", "r-12", "r-11", "r-10", "r-8"].find((name) => !silent.includes(name)) ?? "";
  for (const name of silent) await lab.run("lab", "lie", name, "stonewall");
  await open(url, { verb: "why", node, tuple: ROUTE });
  assert.match(await text("#verdict"), /partial: (a gap|gaps) at r-\d.*, on the trigger path/);
  assert.match(await text("#path"), /on the trigger path; asking again may help/);
  await screenshot(page, "gap");
});

/** A real reply, with a made-up chain of steps behind its root cause. @param {Reply} reply @param {number} steps */
function lengthened(reply, steps) {
  /** @type {Reply["answer"]} */
  const answer = JSON.parse(reply.saved);
  const { vertices, root_causes } = answer;
  let last = vertices.find((vertex) => vertex.id === root_causes[0]);
  assert.ok(last);
  for (let step = 0; step < steps; step++) {
    const [node, tuple] = [`r-${step % 300}`, `step(${step})`];
    const id = `${node}@${1e6 + step}`;
    Object.assign(last, { trigger: id, causes: [id] });
    vertices.push({ ...last, id, node, tuple, self_reported: false, trigger: null, causes: [] });
    reply.deeds.push(`found ${tuple}`);
    last = vertices.at(-1);
    assert.ok(last);
  }
  return { ...reply, saved: JSON.stringify(answer) };
}
