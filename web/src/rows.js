// One vertex, gap or fault, as every part of the page shows it.

/** @import { Graph } from "./graph.js" */
/** @import { Answer, Fault, Gap, Select, Vertex } from "./types.js" */

import { followUp } from "./address.js";
import { badge, button, el, paged, section } from "./dom.js";
import { clock, count, place } from "./words.js";

/** @param {Graph} graph @param {Vertex} vertex @param {Select} select */
export function vertexRow(graph, vertex, select) {
  return button(
    { class: "row", "data-id": vertex.id },
    () => select(vertex),
    el("time", "", vertex.kind !== "absent" && clock(vertex.time)),
    el("b", "", vertex.node),
    el("span", "deed", graph.deed(vertex)),
    statusBadges(vertex),
  );
}

/** The mark of an observation whose link needs one. @param {Vertex} vertex */
export function observedBadge({ observed }) {
  const basis = observed?.basis;
  if (observed?.guessed) return badge("unverified", "trigger guessed");
  if (basis === "matched") return badge("note", "signed at both ends");
  if (basis === "possible") return badge("note", "possible");
  if (basis === "unprompted") return badge("unverified", "cause not seen");
  return basis === "unexplained" && badge("unverified", "unexplained");
}

/** @param {Vertex} vertex */
export function statusBadges(vertex) {
  return el(
    "span",
    "badges",
    vertex.folded && badge("note", `${count(vertex.folded.changes, "change")} folded`),
    vertex.live && badge("note", "still live"),
    vertex.self_reported && badge("note", "self-reported"),
    observedBadge(vertex),
    vertex.tested === false && badge("unverified", "untested"),
    badge(vertex.status, vertex.status),
  );
}

/** @param {Gap} gap */
export function gapRow(gap) {
  const retry = gap.retry ? "asking again may help" : "asking again will not help";
  return el(
    "div",
    "row gap",
    el("time", ""),
    el("b", "", gap.node),
    el("span", "deed", `${gap.reason} (${place(gap)}; ${retry})`),
    badge("unverified", "gap"),
  );
}

/** @param {Fault} fault */
export function faultBadge(fault) {
  return fault.kind === "lied" ? badge("faulty", "lied") : badge("unverified", "lost data");
}

/** @param {Fault} fault @param {import("./dom.js").Child[]} actions */
export function faultCard(fault, ...actions) {
  const statement = (/** @type {string} */ text, /** @type {number} */ at) =>
    el("blockquote", "", el("small", "", `Statement ${at + 1}`), text);
  return el(
    "article",
    "fault",
    el("p", "", faultBadge(fault), " ", el("strong", "", fault.summary)),
    el("div", "statements", ...fault.statements.map(statement)),
    el("p", "actions", ...actions),
  );
}

/** What to do about a proven liar. @param {string} node @param {boolean} isQuarantined */
export function nextStep(node, isQuarantined) {
  const command = `inquest roster ${isQuarantined ? "readmit" : "quarantine"} ${node}`;
  const text = isQuarantined
    ? " Rebuild the machine, and then "
    : "Next: keep the evidence, and then ";
  return el("p", "", isQuarantined && badge("note", "quarantined"), text, el("code", "", command));
}

/** What `get` or `find` found. @param {Answer} answer */
export function holdings(answer) {
  /** @param {[number, string]} held */
  const row = ([at, tuple]) => {
    const node = answer.nodes[at] ?? answer.question.node ?? "";
    const href = followUp({ verb: "why", node, tuple, at: answer.question.to });
    const parts = [el("b", "", node), el("code", "deed", tuple), el("span", "link", "Why?")];
    return el("a", { class: "row", href }, ...parts);
  };
  return (
    answer.tuples.length > 0 && section("held", "Held", paged([...answer.tuples.entries()], row))
  );
}

/** The gateway's notes. A command that ends one becomes a link. @param {string[]} texts */
export function notes(texts) {
  const lines = texts.map((text) => {
    const [words, event] = text.split(": inquest why --event ");
    const link = event && el("a", { href: followUp({ verb: "why", event }) }, "Why?");
    return el("p", "warning", words, " ", link);
  });
  return lines.length > 0 && el("div", "", ...lines);
}

/** A button that says so if its work fails. @param {string} label @param {() => Promise<void>} work */
export function action(label, work) {
  const failure = el("span", { class: "failure", role: "alert" });
  const made = button("", async () => {
    made.disabled = true;
    failure.textContent = "";
    await work().catch((error) => failure.append(` Failed: ${error.message}`));
    made.disabled = false;
  });
  made.append(label);
  return el("span", "", made, failure);
}
