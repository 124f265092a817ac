// The first thing on the page: what happened, why, and how far that is proven.

/** @import { Child } from "./dom.js" */
/** @import { Graph } from "./graph.js" */
/** @import { Answer, Fault, Select, Vertex } from "./types.js" */

import { followUp } from "./address.js";
import { badge, el, facts, someOf } from "./dom.js";
import { isGone, isUntested } from "./graph.js";
import { headline } from "./headline.js";
import { commandLines, hasCaveat } from "./lines.js";
import { faultBadge, notes } from "./rows.js";
import { count, named, place } from "./words.js";

const LISTED = 3;
/** How long before and after a change other nodes may have changed with it. */
const SPREAD_MS = 60_000;
const PUNCTUATION = /([\s(),[\]]+)/;
/** How many values and separators of a tuple are compared. */
const MAX_MARKED = 400;
const IN_SERVING = ["false-reply", "damage"];

/** @param {Graph} graph @param {Select} select */
export function verdict(graph, select) {
  const { answer, reply } = graph;
  const [clean, liars] = [isClean(answer), accused(answer)];
  const isSure = clean && reply.notes.length === 0 && !hasCaveat(reply);
  const tone = liars ? "faulty" : isSure ? "verified" : "unverified";
  const burst = graph.explained;
  const [title, when] = headline(graph);
  // Only the list of changes says what an input or a receive replaced.
  const before =
    graph.root?.before ?? answer.changes.find(({ id }) => id === answer.root)?.before ?? null;
  return el(
    "section",
    { id: "verdict", class: `card ${tone}` },
    el("h1", "", title, liars),
    el("p", "muted", when),
    burst && (burst.changes > 1 || answer.net_change)
      ? states(burst.before, burst.after, true)
      : graph.root && graph.root.kind !== "absent" && beforeAndAfter({ ...graph.root, before }),
    facts([
      ["Note", notes(reply.notes)],
      ...commandLines(graph, select, trust(answer)),
      ["Checked by", checker(graph)],
      ["Ask next", nextQuestions(graph)],
    ]),
  );
}

/** Whether the command would exit 0. @param {Answer} answer */
export function isClean(answer) {
  const isVerified = answer.vertices.every(({ status }) => status === "verified");
  return answer.complete && isVerified && bearingFaults(answer).length === 0;
}

/** All but those of nodes that only served bad pages, and are not shown. @param {Answer} answer */
function bearingFaults({ faults, question, nodes, tuples, vertices }) {
  const shown = [question.node, ...nodes.slice(0, tuples.length), ...vertices.map((it) => it.node)];
  return faults.filter((it) => !IN_SERVING.includes(it.offence) || shown.includes(it.node));
}

/** The end of a heading, if the answer proves a lie. @param {Answer} answer */
export function accused(answer) {
  const lies = bearingFaults(answer).filter(({ kind }) => kind === "lied");
  const liars = named(lies.map(({ node }) => node));
  return liars !== "" && el("span", "accused", ` · ${liars} lied`);
}

/** How far an answer is proven, and who is at fault. @param {Answer} answer @returns {[string, Child][]} */
export function trustFacts(answer) {
  return [
    ["Trust", trust(answer)],
    ["Cut off", answer.cut_off && named(answer.cut_off)],
    ["Faults", faults(answer.faults, place)],
    ["Known liars", faults(answer.known_liars ?? [], () => "nothing read here is disproved")],
  ];
}

/** @param {Vertex} vertex */
export function beforeAndAfter(vertex) {
  if (isGone(vertex)) return states(vertex.tuple, null, true);
  // Only a step that is known to start, replace or end a tuple says what was there before.
  return states(vertex.before, vertex.tuple, Boolean(vertex.before) || vertex.kind === "appear");
}

/** @param {string | null} before @param {string | null} after @param {boolean} knowsBefore */
function states(before, after, knowsBefore) {
  /** @param {string} label @param {string | null} tuple @param {string | null} other */
  const side = (label, tuple, other) =>
    el(
      "div",
      "",
      el("small", "", label),
      tuple ? contrasted(tuple, other ?? tuple) : el("i", "", "nothing"),
    );
  return el(
    "div",
    "states",
    knowsBefore && side("Before", before, after),
    side(knowsBefore ? "After" : "Tuple", after, before),
  );
}

/** `tuple`, with the values that `other` lacks marked. @param {string} tuple @param {string} other */
function contrasted(tuple, other) {
  const shared = new Set(other.split(PUNCTUATION));
  const parts = tuple.split(PUNCTUATION).slice(0, MAX_MARKED);
  const rest = tuple.slice(parts.join("").length);
  return el(
    "code",
    "",
    ...parts.map((part, at) => (at % 2 || shared.has(part) ? part : el("mark", "", part))),
    rest,
  );
}

/** @param {Graph} graph */
function nextQuestions(graph) {
  const { answer, root } = graph;
  const { verb, node, tuple, from, to, burst } = answer.question;
  if (!node || !tuple) return undefined;
  const hasChanged = root ? root.kind !== "absent" : answer.changes.length > 0;
  /** @type {[unknown, string, Record<string, unknown>][]} */
  const offers = [
    [!root && !hasChanged && verb !== "why-not", "Why did it not appear?", { verb: "why-not" }],
    [hasChanged && verb !== "why", "Why did it change?", { verb: "why" }],
    [hasChanged && verb !== "why-late", "Why was it late?", { verb: "why-late" }],
    [hasChanged && verb !== "effects", "What did it cause?", { verb: "effects" }],
    [hasChanged && burst, "The last change’s whole trail", { verb: "why", last: true }],
    [true, "Where else did it change?", { verb: "changes", node: "", ...windowAround(graph) }],
  ];
  const links = offers.flatMap(([applies, text, view]) => {
    const href = followUp({ node, tuple, from, to, ...view });
    return applies ? el("a", { class: "chip", href }, text) : [];
  });
  return el("span", "actions", ...links);
}

/** The question's window, widened to the changes that are on the screen. @param {Graph} graph */
function windowAround({ answer, root, explained }) {
  const { question, vertices, root_causes, changes, seal } = answer;
  const isChange = (/** @type {Vertex} */ { kind }) => kind !== "absent" && kind !== "standing";
  const cause = vertices.find((it) => it.id === root_causes[0] && isChange(it));
  const shown = root && isChange(root) ? root : (cause ?? changes.at(-1));
  const isInstant = question.from === question.to;
  if (!shown) return isInstant && { from: "" };
  const times = [shown.time, ...(explained ? [explained.from, explained.to] : [])].map(Date.parse);
  const ends = times.flatMap((time) => [time - SPREAD_MS, time + SPREAD_MS]);
  if (!isInstant) ends.push(Date.parse(question.from), Date.parse(question.to));
  const [from, to] = [Math.min(...ends), Math.min(Math.max(...ends), Date.parse(seal.horizon))];
  return { from: new Date(from).toJSON(), to: new Date(to).toJSON() };
}

/** @param {Answer} answer */
function trust(answer) {
  const { vertices, missing } = answer;
  const having = (/** @type {string} */ status) =>
    vertices.filter((v) => v.status === status).length;
  const [verified, all] = [having("verified"), vertices.length].map((n) => n.toLocaleString("en"));
  const untested = vertices.filter(isUntested).length;
  const gaps = [true, false].flatMap((on_trigger_path) => {
    const nodes = missing
      .filter((it) => it.on_trigger_path === on_trigger_path)
      .map((it) => it.node);
    const some = nodes.length > 1 ? "gaps" : "a gap";
    return nodes.length > 0 ? `${some} at ${named(nodes)}, ${place({ on_trigger_path })}` : [];
  });
  return el(
    "span",
    "badges",
    answer.complete
      ? badge("verified", "complete")
      : badge("unverified", `partial: ${gaps.join("; ")}`),
    vertices.length > 0 &&
      badge(verified === all ? "verified" : "note", `${verified} of ${all} verified`),
    ...["unverified", "faulty"].map(
      (status) => having(status) > 0 && badge(status, count(having(status), status, status)),
    ),
    untested > 0 && badge("unverified", count(untested, "untested", "untested")),
  );
}

/** One line for each node and kind. @param {Fault[]} all @param {(fault: Fault) => string} remark */
function faults(all, remark) {
  const lines = new Map();
  for (const fault of all.toSorted((a, b) => +b.on_trigger_path - +a.on_trigger_path)) {
    const key = `${fault.kind} ${fault.node}`;
    if (!lines.has(key))
      lines.set(key, el("p", "", faultBadge(fault), ` ${fault.summary} (${remark(fault)})`));
  }
  return someOf([...lines.values()], LISTED);
}

/** @param {Graph} graph */
function checker({ answer, reply }) {
  const { height, roster } = answer.seal;
  return el(
    "span",
    "muted",
    `The gateway at ${location.host} (key “${reply.checked_by}”), against seal ${height} and roster `,
    el("code", { title: roster }, roster.slice(0, 12)),
    ". This browser checked nothing.",
  );
}
