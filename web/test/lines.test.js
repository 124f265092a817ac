// The page has each line of the command's verdict, in the command's order.

/** @import { Params } from "../src/types.js" */

import assert from "node:assert/strict";
import { connect } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { exactly } from "../src/address.js";
import { checkDownload, open, page, text } from "./browser.js";
import { Lab } from "./lab.js";

const ENDPOINTS = `feed agent.
observed setting(-> value: text) from agent.
observed probe(pod: text) from agent.
observed endpoint(pod: text) from agent.
explain listing: endpoint(Pod) :- probe(Pod).
explain edit: endpoint(_) :- changed setting(_).`;

/** @param {string} words */
const squeezed = (words) => words.replace(/\s+/g, " ").trim();

/** @param {import("node:test").TestContext} t @param {(lab: Lab) => string[]} options */
async function start(t, options) {
  const lab = new Lab();
  t.after(() => lab.down());
  await lab.run("lab", "up", ...options(lab));
  return { lab, url: await lab.serve() };
}

/** @param {Lab} lab */
const line = (lab) => [
  "--topology",
  lab.file("links", "r-0 r-1 1\nr-1 r-2 1\nr-2 r-3 1\nr-3 r-4 1\nr-4 r-5 1\n"),
];

/** Returns the labels that were compared. @param {Lab} lab @param {string} url @param {string[][]} questions */
async function compare(lab, url, questions) {
  const labels = new Set();
  for (const words of questions) {
    const { question } = JSON.parse(await lab.run(...words, "--json"));
    const screen = await lab.run(...words, "--at", question.to);
    await open(url, exactly(question));
    let rest = squeezed(await text("#verdict dl"));
    for (const row of screen.split("\n").slice(1)) {
      // The page draws trails, trust and next questions, and unfolds what the command counts.
      if (
        /^(TRUST|ASKED|NOTE|$| {2}(\d\d:|\d{4}-|\.\.\.| {12}))|--json lists|`inquest why-not/.test(
          row,
        )
      )
        continue;
      const [, label = "", said = ""] = row.match(/^([A-Z]*)(.*)/) ?? [];
      const at = rest.indexOf(squeezed(said));
      assert.ok(at >= 0, `${words.join(" ")}: the page lacks "${row}" in "${rest}"`);
      rest = rest.slice(at + squeezed(said).length);
      labels.add(label);
    }
  }
  return labels;
}

process.env.TZ = "UTC";

test("routes and jobs have the command's causes, waits and retries", async (t) => {
  const { lab, url } = await start(t, line);
  await lab.run("put", "r-1", "deny(r-2, 10.4.0.0/16)", "deny(r-2, 10.5.0.0/16)");
  await lab.run("put", "r-0", "originate(10.4.0.0/16)", "originate(10.5.0.0/16)");
  await lab.run("drop", "r-1", "deny(r-2, 10.4.0.0/16)");
  const tasks = [...Array(20).keys()].map((n) => ({ id: `t${n}`, worker: `r-${1 + (n % 4)}` }));
  await lab.run(
    "lab",
    "submit",
    "r-0",
    lab.file("job.json", JSON.stringify({ workflow: { tasks } })),
    "--job",
    "j",
  );
  await lab.run("put", "r-3", "evict(j, t2)");
  await lab.until("given up after r-3 put evict", "why", "r-0", "done(j)");
  const subjects = [
    ["r-0", "done(j)"],
    ["r-4", "route(10.4.0.0/16)"],
    ["r-4", "route(10.5.0.0/16)"],
  ];
  const verbs = [["why"], ["why-late"], ["why-not"], ["why-not", "--gone"]];
  const questions = subjects.flatMap((subject) => verbs.map((verb) => [...verb, ...subject]));
  const labels = await compare(lab, url, [...questions, ["effects", "r-3", "evict(j, t2)"]]);
  for (const label of ["CAUSE", "TOOK", "RETRIED", "EFFECTS"]) assert.ok(labels.has(label), label);
});

test("observed tables have the command's caveats", async (t) => {
  const { lab, url } = await start(t, (lab) => [
    "--nodes",
    "4",
    "--program",
    lab.file("rules", ENDPOINTS),
  ]);
  const feed = connect(join(lab.dir, "sockets/r-0")).resume();
  const since = Date.now() - 10_000;
  let sequence = 0;
  /** @param {Params[]} changes */
  const see = (...changes) => {
    const lease = { feed: "agent", since, sequence: ++sequence };
    feed.write(`${JSON.stringify({ id: sequence, changes, lease })}\n`);
  };
  const renewals = setInterval(() => see(), 200);
  try {
    see({ put: "probe(web)" }, { put: "endpoint(web)" }, { put: "endpoint(stray)" });
    await lab.until("endpoint(web)\n", "get", "r-0", "endpoint(web)");
    see({ put: "setting(new)" }, { drop: "endpoint(web)" });
    await lab.until("GUESS", "why", "r-0", "endpoint(web)");
    const questions = ["web", "stray"].flatMap((pod) =>
      ["why", "why-not", "why-late"].map((verb) => [verb, "r-0", `endpoint(${pod})`]),
    );
    const labels = await compare(lab, url, questions);
    for (const label of ["GUESS", "OBSERVED"]) assert.ok(labels.has(label), label);
  } finally {
    clearInterval(renewals);
    feed.destroy();
  }
});

test("a liar's effects and faults are found after its quarantine and under its next key", async (t) => {
  const { lab, url } = await start(t, line);
  const tuple = "route(10.66.0.0/16)";
  await lab.run("lab", "lie", "r-5", "false-send", "--about", tuple);
  await lab.until("LIAR", "why", "r-3", tuple);
  await lab.until("LIAR", "faults");
  await open(url, { verb: "why", node: "r-3", tuple });
  await text("#verdict.faulty");
  await lab.run("roster", "quarantine", "r-5");
  await lab.until("NONE", "get", "r-3", tuple);
  await page.getByRole("link", { name: "What else did r-5 cause?" }).first().click();
  await page.locator("#verdict", { hasText: /[1-9]\d* results? on .* on a false step/ }).waitFor();
  assert.doesNotMatch(await text("#verdict"), /roster quarantine/);

  await lab.run("roster", "readmit", "r-5");
  await lab.until("FORMER", "faults");
  await open(url, { verb: "status" });
  await page.getByText("no longer has").waitFor();
  assert.match(JSON.stringify(await checkDownload(lab, "Download evidence")), /r-5/);
});
