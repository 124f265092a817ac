// The lines of the command's verdict. The gateway decides which there are, and in which order.

/** @import { Child } from "./dom.js" */
/** @import { Graph } from "./graph.js" */
/** @import { Line, Reply, Select } from "./types.js" */

import { followUp } from "./address.js";
import { button, el, someOf } from "./dom.js";
import { observedBadge } from "./rows.js";
import { clock } from "./words.js";

/** For the labels that are cut short to fit a terminal. @type {Record<string, string>} */
const TITLES = {
  PENDING: "In flight",
  OWNWORD: "Own word",
  KNOWN: "Known liars",
  LATE: "Sealed late",
  MISSING: "Still lost",
};
const WARNINGS = [
  "LIMIT",
  "GUESS",
  "EITHER",
  "UNEXPLAINED",
  "UNSEEN",
  "UNTESTED",
  "GAP",
  "LIAR",
  "LOST",
];

/** Whether a line says that something is not established. @param {Reply} reply */
export function hasCaveat({ lines }) {
  return lines.some(({ label }) => WARNINGS.includes(label));
}

/**
 * One term for each run of lines with one label. The first is left to the heading.
 * @param {Graph} graph
 * @param {Select} select
 * @param {Child} trust Stands for the line `TRUST`.
 * @returns {[string, Child][]}
 */
export function commandLines(graph, select, trust) {
  /** @type {[string, Line[]][]} */
  const runs = [];
  const hasHeadline = graph.answer.tuples.length === 0;
  const isOut = graph.reply.quarantined.includes(graph.answer.question.node ?? "");
  for (const line of graph.reply.lines.slice(hasHeadline ? 1 : 0)) {
    // The command knows no later roster, and would advise the quarantine again.
    if (isOut && line.label === "NEXT" && line.text.includes("roster quarantine")) continue;
    const last = runs.at(-1);
    if (last && ["", last[0]].includes(line.label)) last[1].push(line);
    else if (line.label) runs.push([line.label, [line]]);
  }
  return runs.map(([label, lines]) => {
    const title = TITLES[label] ?? label[0] + label.slice(1).toLowerCase();
    const tone = WARNINGS.includes(label) ? "warning" : "";
    const rows = lines.map((line) => el("p", tone, ...content(graph, select, label, line)));
    return [
      title,
      label === "TRUST" ? trust : someOf(rows, lines.filter((it) => !it.folded).length),
    ];
  });
}

/**
 * A line leads to its vertex, or to the question that it suggests.
 * @param {Graph} graph @param {Select} select @param {string} label @param {Line} line
 * @returns {Child[]}
 */
function content(graph, select, label, { text, vertex: id }) {
  const [vertex] = graph.all(id ? [id] : []);
  if (vertex) {
    const isTimed = label === "CAUSE" && vertex.kind !== "absent";
    return [
      button("link strong", () => select(vertex), text),
      isTimed && el("time", "", ` ${clock(vertex.time)}`),
      " ",
      observedBadge(vertex),
    ];
  }
  const [waits, more] = text.split("--json lists more");
  const showWaits = () => document.getElementById("waits")?.scrollIntoView();
  if (label === "WAITS" && more !== undefined)
    return [waits, button("link", showWaits, "show more")];
  const href = suggestion(graph, label, text);
  return [href ? el("a", { href }, text) : text];
}

/** @param {Graph} graph @param {string} label @param {string} text */
function suggestion({ answer }, label, text) {
  const event = text.match(/: inquest why --event (\S+)$/)?.[1];
  if (event) return followUp({ verb: "why", event });
  const { node, tuple } = answer.question;
  const burst = label === "ALSO" && text.match(/: ask again with --at '?([\d-]+T[\d:.]+Z)/)?.[1];
  if (burst) return followUp({ verb: "why", node, tuple, at: burst });
  // An attempt that never got going lost nothing, so the question is what stood in its way.
  const attempts = label === "RETRIED" ? (answer.retries ?? []).flatMap((it) => it.earlier) : [];
  const at = attempts.find(({ tuple }) => text.startsWith(`${tuple}: `))?.until;
  return at && followUp({ verb: "why-not", node, tuple, at });
}
