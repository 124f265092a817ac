// One vertex, gap or fault, as every part of the page shows it.

/** @import { Graph } from "./graph.js" */
/** @import { Fault, Gap, Select, Vertex } from "./types.js" */

import { badge, button, el } from "./dom.js";
import { clock, place } from "./words.js";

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

/** @param {Vertex} vertex */
export function statusBadges(vertex) {
  return el(
    "span",
    "badges",
    vertex.live && badge("note", "still live"),
    vertex.self_reported && badge("note", "self-reported"),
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
