// The page for one answer: the verdict, then ever more detail.

/** @import { Gap, Params, Reply, Select, Vertex } from "./types.js" */

import { download, exactly, linkTo, pathOf, save } from "./api.js";
import { detail } from "./detail.js";
import { button, el, facts, paged, section } from "./dom.js";
import { Graph } from "./graph.js";
import { Lanes } from "./lanes.js";
import { action, faultCard, gapRow, vertexRow } from "./rows.js";
import { verdict } from "./verdict.js";
import { count, place } from "./words.js";

const LISTED = 5;

/**
 * Also keeps the address bar a permalink to the answer and the selected step.
 * @param {Reply} reply
 * @param {Params} permalink
 * @param {string | undefined} selected
 * @param {HTMLElement} changes Where the timeline goes.
 */
export function answerPage(reply, permalink, selected, changes) {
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
    history.replaceState(null, "", linkTo({ ...permalink, vertex: vertex.id }));
    lanes.element.querySelector("[aria-current]")?.scrollIntoView({ block: "nearest" });
  };
  const lanes = new Lanes(graph, select);
  const lead = graph.get(selected) ?? graph.lead();
  if (lead) show(lead);
  history.replaceState(null, "", linkTo(selected ? { ...permalink, vertex: selected } : permalink));
  const parts = [
    holdings(graph),
    changes,
    lead && lanes.element,
    faults(graph),
    gaps(graph, select),
    lead && everything(graph, select),
    exports(graph),
  ];
  return [
    verdict(graph, select),
    el("div", "columns", el("div", "stack", ...parts), lead && aside),
  ];
}

/** @param {Graph} graph */
function holdings({ answer }) {
  /** @param {[number, string]} held */
  const row = ([at, tuple]) => {
    const node = answer.nodes[at] ?? answer.question.node ?? "";
    const href = linkTo({ verb: "why", node, tuple, at: answer.question.to });
    return el(
      "a",
      { class: "row", href },
      el("b", "", node),
      el("code", "deed", tuple),
      el("span", "link", "Why?"),
    );
  };
  return (
    answer.tuples.length > 0 && section("held", "Held", paged([...answer.tuples.entries()], row))
  );
}

/** @param {Graph} graph */
function faults({ answer, reply }) {
  /** @param {[number, import("./types.js").Fault]} numbered */
  const card = ([, fault]) => {
    const text = reply.evidence.find(
      (e) => e.node === fault.node && e.offence === fault.offence,
    )?.text;
    const file = `${fault.node}.${fault.offence}.json`;
    return faultCard(
      fault,
      text && button("", () => save(file, new Blob([text])), "Download evidence"),
      el(
        "a",
        { href: linkTo({ verb: "effects", node: fault.node }) },
        `What else did ${fault.node} cause?`,
      ),
      el("span", "muted", `${fault.offence}, ${place(fault)}`),
    );
  };
  const title = count(answer.faults.length, "proven fault");
  return (
    answer.faults.length > 0 &&
    section("faults", title, paged([...answer.faults.entries()], card, LISTED))
  );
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
  const filter = () => {
    const words = search.value.split(/\s+/).filter((word) => word);
    /** @param {Vertex} v */
    const matches = (v) =>
      words.every(
        (word) => v.id.includes(word) || v.tuple.includes(word) || graph.deed(v).includes(word),
      );
    const found = sets[which.value]?.().filter(matches) ?? [];
    total.textContent = count(found.length, "step");
    list.replaceChildren(paged(found, (vertex) => vertexRow(graph, vertex, select), 2 * LISTED));
  };
  for (const control of [which, search]) control.addEventListener("input", filter);
  filter();
  return section("steps", "The whole answer", el("p", "actions", which, search, total), list);
}

/** @param {Graph} graph */
function exports({ answer, reply }) {
  /** @param {string} label @param {string} format */
  const file = (label, format) =>
    action(label, () => download(pathOf(exactly(answer.question), format)));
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
      file("Download answer with proof", "saved"),
      file("DOT", "dot"),
      file("PROV-JSON", "prov"),
      action("Copy permalink", async () => navigator.clipboard.writeText(location.href)),
    ),
    facts([
      ["Command", el("code", "", reply.command)],
      ["Digest", el("code", "", answer.digest)],
      ["Read", `${count(nodes, "log")} in ${count(round_trips, "round trip")}`],
    ]),
  );
}
