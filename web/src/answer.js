// The page for one answer: the verdict, then ever more detail.

/** @import { Answer, Fault, Gap, Params, Reply, Select, Vertex } from "./types.js" */

import { linkTo } from "./address.js";
import { download, save, status } from "./api.js";
import { detail } from "./detail.js";
import { button, el, facts, paged, section } from "./dom.js";
import { linkToEffects } from "./fleet.js";
import { Graph, isMessage, isUntested } from "./graph.js";
import { Lanes } from "./lanes.js";
import { action, faultCard, gapRow, holdings, nextStep, vertexRow } from "./rows.js";
import { bursts, waits } from "./spans.js";
import { nextChange, timeline } from "./timeline.js";
import { verdict } from "./verdict.js";
import { count, place } from "./words.js";

const LISTED = 5;

/**
 * Also keeps the address bar a permalink to the answer and the selected step.
 * @param {Reply} reply
 * @param {Params} permalink
 * @param {{vertex?: string, through?: string}} shown The selected step, and one whose path it is on.
 * @param {Promise<Answer>} nearby An answer that lists the changes round this one.
 */
export function answerPage(reply, permalink, shown, nearby) {
  const graph = new Graph(reply);
  const aside = el("aside", "");
  /** @type {Select} */
  const show = (vertex) => {
    lanes.show(vertex);
    aside.replaceChildren(detail(graph, vertex, select));
  };
  /** @type {Select} */
  const select = (vertex) => {
    show(vertex);
    history.replaceState(
      null,
      "",
      linkTo({ ...permalink, vertex: vertex.id, through: lanes.through?.id }),
    );
    reveal();
  };
  const reveal = () => {
    // On a narrow screen the details lie below the whole answer.
    const isBeside = getComputedStyle(aside).position === "sticky";
    const target = isBeside ? lanes.element.querySelector("[aria-current]") : aside;
    target?.scrollIntoView({ block: isBeside ? "nearest" : "start" });
  };
  const lanes = new Lanes(graph, select);
  const through = graph.get(shown.through) ?? graph.lead();
  const lead = graph.get(shown.vertex) ?? through;
  if (through) lanes.show(through);
  if (lead) show(lead);
  history.replaceState(null, "", linkTo({ ...permalink, ...shown }));
  // By the next frame, the page is in the document.
  if (graph.get(shown.vertex)) requestAnimationFrame(reveal);
  const [top, changes] = [verdict(graph, select), el("div", "slot")];
  void nearby.then((listing) => {
    top.querySelector("dl")?.before(nextChange(listing, reply.answer) ?? "");
    changes.append(timeline(listing, reply.answer.root) ?? "");
  });
  const parts = [
    holdings(reply.answer),
    waits(graph, select),
    tainted(graph, select),
    bursts(graph),
    lead && lanes.element,
    changes,
    faults(reply),
    gaps(graph, select),
    lead && everything(graph, select),
    exports(graph),
  ];
  return [top, el("div", "columns", el("div", "stack", ...parts), lead && aside)];
}

/** @param {Graph} graph @param {Select} select */
function tainted(graph, select) {
  const all = graph.all(graph.answer.tainted ?? []).filter((vertex) => !isMessage(vertex));
  const rows = paged(all, (vertex) => vertexRow(graph, vertex, select), LISTED);
  return all.length > 0 && section("tainted", "Still rests on a false step", rows);
}

/** Each proven fault, with its evidence. @param {Reply} reply */
export function faults(reply) {
  const { answer } = reply;
  /** @param {Fault} fault */
  const card = (fault) => {
    const { node, offence } = fault;
    const text = reply.evidence.find((it) => it.node === node && it.offence === offence)?.text;
    const file = `${node}.${offence}.json`;
    const href = linkTo({ verb: "effects", node });
    const effects = el("a", { href }, `What else did ${node} cause?`);
    // It may have been quarantined since this answer.
    effects.addEventListener("click", async (click) => {
      if (click.ctrlKey || click.metaKey || click.shiftKey) return;
      click.preventDefault();
      location.hash = await status().then(
        (fleet) => linkToEffects(node, fleet),
        () => href,
      );
    });
    const made = faultCard(
      fault,
      text && button("", () => save(file, new Blob([text])), "Download evidence"),
      effects,
      el("span", "muted", `${offence}, ${place(fault)}`),
    );
    if (fault.kind === "lied") made.append(nextStep(node, reply.quarantined.includes(node)));
    return made;
  };
  const title = count(answer.faults.length, "proven fault");
  return answer.faults.length > 0 && section("faults", title, paged(answer.faults, card, LISTED));
}

/** @param {Graph} graph @param {Select} select */
function gaps(graph, select) {
  /** @param {Gap} gap */
  const row = (gap) => {
    const [made, under] = [gapRow(gap), graph.get(gap.under)];
    if (under) made.append(button("link", () => select(under), `under ${under.id}`));
    return made;
  };
  const ranked = graph.answer.missing.toSorted((a, b) => +b.on_trigger_path - +a.on_trigger_path);
  return (
    ranked.length > 0 && section("gaps", count(ranked.length, "gap"), paged(ranked, row, LISTED))
  );
}

/** @param {Graph} graph @param {Select} select */
function everything(graph, select) {
  const { vertices, root_causes } = graph.answer;
  /** @type {Record<string, () => Vertex[]>} */
  const sets = {
    "All steps": () => vertices,
    "Root causes": () => graph.all(root_causes),
    "Not verified": () => vertices.filter((vertex) => vertex.status !== "verified"),
    ...(vertices.some(isUntested) && { Untested: () => vertices.filter(isUntested) }),
    ...(graph.isForward && { "Still live": () => vertices.filter((vertex) => vertex.live) }),
  };
  const which = el(
    "select",
    { "aria-label": "Which steps" },
    ...Object.keys(sets).map((name) => el("option", "", name)),
  );
  const search = el("input", {
    type: "search",
    placeholder: "Node, tuple or id",
    "aria-label": "Search the steps",
  });
  const [total, list] = [el("span", "muted"), el("div", "")];
  const nodes = new Set(vertices.map((vertex) => vertex.node.toLowerCase()));
  const filter = () => {
    const words = search.value
      .toLowerCase()
      .split(/\s+/)
      .filter((word) => word);
    const tests = words.map((word) => {
      // A node's name finds its own steps. A number is whole, so that t-1 does not find t-10.
      if (nodes.has(word)) return (/** @type {Vertex} */ v) => v.node.toLowerCase() === word;
      const literal = word.replace(/[^\w]/g, "\\$&");
      const [start, end] = [/^\d/.test(word) ? "(?<!\\d)" : "", /\d$/.test(word) ? "(?!\\d)" : ""];
      const pattern = new RegExp(start + literal + end, "i");
      return (/** @type {Vertex} */ v) =>
        [v.id, v.tuple, graph.deed(v)].some((it) => pattern.test(it));
    });
    const matches = (/** @type {Vertex} */ v) => tests.every((test) => test(v));
    const found = sets[which.value]?.().filter(matches) ?? [];
    total.textContent = count(found.length, "step");
    list.replaceChildren(paged(found, (vertex) => vertexRow(graph, vertex, select), 2 * LISTED));
  };
  for (const control of [which, search]) control.addEventListener("input", filter);
  filter();
  return section("steps", "The whole answer", el("p", "actions", which, search, total), list);
}

/** A page that came by plain HTTP has no clipboard, so there it shows the link, selected. */
function permalinkButton() {
  const said = el("span", { role: "status" });
  const copy = async () => {
    try {
      await navigator.clipboard.writeText(location.href);
      said.replaceChildren(" Copied");
    } catch {
      const link = el("input", {
        readonly: "true",
        value: location.href,
        "aria-label": "Permalink",
      });
      said.replaceChildren(" Copy it from here: ", link);
      link.select();
    }
  };
  return el("span", "", button("", copy, "Copy permalink"), said);
}

/** @param {Graph} graph */
function exports({ answer, reply }) {
  const saved = () => save(`answer-${answer.digest.slice(0, 8)}.json`, new Blob([reply.saved]));
  /** @param {string} label @param {string} format */
  const file = (label, format) =>
    action(label, () =>
      download(`export?format=${format}`, JSON.stringify({ ...answer, proof: undefined })),
    );
  const { nodes, round_trips } = answer.stats;
  return section(
    "exports",
    "Check it yourself",
    el(
      "p",
      "muted",
      "Anyone with the roster can run ",
      el("code", "", "inquest check FILE"),
      " on the answer or on evidence, offline.",
    ),
    el(
      "p",
      "actions",
      button("", saved, "Download answer with proof"),
      file("DOT", "dot"),
      file("PROV-JSON", "prov"),
      permalinkButton(),
    ),
    facts([
      ["Command", el("code", "", reply.command)],
      ["Digest", el("code", "", answer.digest)],
      ["Read", `${count(nodes, "log")} in ${count(round_trips, "round trip")}`],
    ]),
  );
}
