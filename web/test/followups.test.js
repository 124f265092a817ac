// Headings, marks and links say what the answer on the screen says. The tests share one cluster.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { awaitField, open, page, text } from "./browser.js";
import { Lab, QUIET_MS } from "./lab.js";

/** r-2 has a dearer way round r-1. */
const LINKS = ["r-0 r-1 1", "r-1 r-2 1", "r-0 r-2 9", "r-2 r-3 1"];

const lab = new Lab();
let url = "";

before(async () => {
  await lab.run("lab", "up", "--topology", lab.file("links.txt", LINKS.join("\n")));
  url = await lab.serve();
});

after(() => lab.down());

/** Changes the answers that the page is given. @param {(reply: any, answer: any) => void} edit */
function doctor(edit) {
  return page.route("**/api/why?*", async (route) => {
    const reply = await (await route.fetch()).json();
    const answer = JSON.parse(reply.saved);
    edit(reply, answer);
    await route.fulfill({ json: { ...reply, saved: JSON.stringify(answer) } });
  });
}

test("a job that was lost is not said to have arrived, and its link leaves the node open", async () => {
  const job = lab.file("job.json", JSON.stringify({ workflow: { tasks: [{ id: "only" }] } }));
  await lab.run("lab", "submit", "r-2", job, "--job", "lost");
  await lab.until("done(lost", "why", "r-2", "done(lost)");
  await open(url, { verb: "why", tuple: "lost" });
  await page.getByRole("heading", { name: "Appeared at r-2" }).waitFor();
  await page.reload();
  await text("#verdict");
  await awaitField("node", "");

  await lab.run("drop", "r-2", "job(lost)");
  await lab.until("GONE", "why-late", "r-2", "done(lost)");
  await open(url, { verb: "why-late", node: "r-2", tuple: "done(lost)" });
  assert.equal(await text("#verdict h1"), "Gone at r-2");
});

test("other nodes are searched around the change on the screen, however old that is", async () => {
  const tuple = "route(10.1.0.0/16)";
  await lab.run("put", "r-0", "originate(10.1.0.0/16)");
  await lab.until("r-0]", "get", "r-3", tuple);
  // As if it were asked a day after the change.
  await doctor((_, { question }) => {
    question.from = question.to = new Date(Date.now() + 86_400_000).toJSON();
  });
  await open(url, { verb: "why", node: "r-3", tuple });
  await page.getByRole("link", { name: "Where else did it change?" }).click();
  await page.getByRole("heading", { name: /changes on 4 nodes/ }).waitFor();
});

test("a flapping row leads to what flaps, and not to a link that was cut meanwhile", async () => {
  const [tuple, origin] = ["route(10.2.0.0/16)", "originate(10.2.0.0/16)"];
  await lab.run("put", "r-0", origin);
  await lab.until("r-1, r-0]", "get", "r-3", tuple);
  await setTimeout(QUIET_MS);
  const from = new Date().toJSON();
  await lab.run("drop", "r-1", "link(r-0)");
  await lab.run("drop", "r-0", "link(r-1)");
  for (const verb of ["drop", "put", "drop", "put"]) {
    await lab.run(verb, "r-0", origin);
    await lab.until(verb === "put" ? "r-2, r-0]" : "NONE", "get", "r-3", tuple);
  }
  await open(url, { verb: "changes", node: "r-3", tuple, from });
  await page.locator(".changes .row").first().click();
  const causes = await text("#verdict dt:text-is('Cause') + dd");
  assert.match(causes, /^r-0 put originate/);
  assert.doesNotMatch(causes, /dropped link/);
});

test("a history offers its explanation, and an earlier burst is a link", async () => {
  await open(url, { verb: "history", node: "r-3", tuple: "route(10.2.0.0/16)", from: "-1h" });
  await page.getByRole("link", { name: "Why did it change?" }).click();
  await page.getByRole("link", { name: /^appeared at .* ask again/ }).click();
  await page.locator("#verdict .states", { hasText: "[r-3, r-2, r-1, r-0]" }).waitFor();
});

test("an untested cause is marked wherever it is shown, and the verdict is not green", async () => {
  const view = { verb: "why", node: "r-3", tuple: "route(10.2.0.0/16)", last: "true" };
  let tested = true;
  await doctor((reply, answer) => {
    for (const vertex of answer.vertices) if ("tested" in vertex) vertex.tested = tested;
    const line = { label: "UNTESTED", text: "1 of 1 causes", vertex: null, folded: false };
    reply.lines = [reply.lines[0], { ...line, label: "TRUST" }, ...(tested ? [] : [line])];
  });
  await open(url, view);
  assert.doesNotMatch(await text("#verdict.verified"), /untested/i);
  tested = false;
  await open(url, view);
  assert.match(await text("#verdict.unverified"), /1 untested/);
  await page.locator("#path .row", { hasText: "untested" }).click();
  assert.match(await text("#detail"), /may have made no difference/);

  await page.setViewportSize({ width: 1400, height: 300 });
  await page.evaluate(() => {
    history.scrollRestoration = "manual";
  });
  await page.reload();
  await page.waitForFunction(() => window.scrollY > 0);
});
