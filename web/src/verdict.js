// The first thing on the page: what happened, why, and how far that is proven.

/** @import { Graph } from "./graph.js" */
/** @import { Select, Vertex } from "./types.js" */

import { badge, button, el, facts } from "./dom.js";
import { isMessage } from "./graph.js";
import { faultBadge } from "./rows.js";
import { count, dated, place, span, table } from "./words.js";

const LISTED = 3;
const PUNCTUATION = /([\s(),[\]]+)/;
/** How many values and separators of a tuple are compared. */
const MAX_MARKED = 400;

/** @param {Graph} graph @param {Select} select */
export function verdict(graph, select) {
  const { answer } = graph;
  const flawless = answer.complete && answer.faults.length === 0;
  const clean = flawless && answer.vertices.every((vertex) => vertex.status === "verified");
  const liars = [...new Set(answer.faults.filter((f) => f.kind === "lied").map((f) => f.node))];
  const named = liars.length > LISTED ? count(liars.length, "node") : liars.join(", ");
  const tone = named ? "faulty" : clean ? "verified" : "unverified";
  const [title, when] = headline(graph);
  const unproven = !clean && !graph.isForward && graph.root;
  return el(
    "section",
    { id: "verdict", class: `card ${tone}` },
    el("h1", "", title, named && el("span", "accused", ` · ${named} lied`)),
    el("p", "muted", when),
    graph.root && graph.root.kind !== "absent" && beforeAndAfter(graph.root),
    facts([
      [
        "Cause",
        causes(graph, select) ??
          (unproven && "Not established: the trail ends at a fault or a gap."),
      ],
      ["Trust", trust(graph)],
      ["Faults", faults(graph)],
      ["Late", answer.late.length > 0 && `Sealed late: ${answer.late.slice(0, 8).join(", ")}`],
      ["Checked by", checker(graph)],
    ]),
  );
}

/** @param {Vertex} vertex */
export function beforeAndAfter(vertex) {
  const gone = isGone(vertex);
  const [before, after] = gone ? [vertex.tuple, null] : [vertex.before, vertex.tuple];
  /** @param {string} label @param {string | null} tuple @param {string | null} other */
  const side = (label, tuple, other) =>
    el(
      "div",
      "",
      el("small", "", label),
      tuple ? contrasted(tuple, other ?? tuple) : el("i", "", "nothing"),
    );
  // Only a step that is known to start, replace or end a tuple says what was there before.
  const knowsBefore = before || vertex.kind === "appear";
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

/** @param {Vertex} vertex */
function isGone(vertex) {
  return vertex.withdrawal || vertex.kind === "disappear" || vertex.kind === "retract";
}

/** @param {Graph} graph @returns {[string, string]} */
function headline({ answer, root, reply, isForward }) {
  const { verb, node, gone, event } = answer.question;
  const searched = answer.searched_from ? `, searched back to ${dated(answer.searched_from)}` : "";
  const [tuple, during] = [answer.question.tuple ?? event, span(answer.question) + searched];
  if (verb === "why-not" && answer.outcome !== "happened") {
    return [`${gone ? "Stayed" : "Absent"} at ${node}: ${reply.outcome}`, `${tuple} ${during}`];
  }
  if (isForward && (root || !tuple)) {
    const changes = answer.vertices.filter((vertex) => vertex !== root && !isMessage(vertex));
    const nodes = count(new Set(changes.map((vertex) => vertex.node)).size, "node");
    const live = changes.filter((vertex) => vertex.live).length.toLocaleString("en");
    const what = root ? `this change at ${node}, ${dated(root.time)}` : `${node} ${during}`;
    return [
      `${count(changes.length, "change")} on ${nodes}, ${live} still live`,
      `Effects of ${what}`,
    ];
  }
  if (verb === "get" || verb === "find") {
    const found = `${count(answer.tuples.length, "match", "matches")} ${node ? `at ${node}` : "in the fleet"}`;
    return [
      answer.complete ? found : `At least ${found}`,
      `${tuple} at ${dated(answer.question.to)}`,
    ];
  }
  if (verb === "history" && answer.change_count > 0) {
    const least = answer.more_changes ? "At least " : "";
    return [`${least}${count(answer.change_count, "change")} at ${node}`, `${tuple} ${during}`];
  }
  if (!root) {
    const known = answer.complete || answer.nearest.length > 0;
    return [
      known ? `No change at ${node}` : `Unknown: ${node} could not be read`,
      `${tuple} ${during}`,
    ];
  }
  const did =
    root.kind === "standing"
      ? "Standing"
      : isGone(root)
        ? "Gone"
        : root.before
          ? "Flipped"
          : "Appeared";
  const matched =
    answer.change_count > 1 ? `, the last of ${count(answer.change_count, "matching change")}` : "";
  return [
    `${did} at ${root.node}${verb === "why-not" ? " after all" : ""}`,
    dated(root.time) + matched,
  ];
}

/** Most direct first, with those of one kind and table folded into the first. @param {Graph} graph @param {Select} select */
function causes(graph, select) {
  /** @type {Map<string, {cause: Vertex, more: number}>} */
  const sorts = new Map();
  for (const cause of graph.all(graph.answer.root_causes)) {
    const sort = `${cause.kind} ${table(cause.tuple)}`;
    const known = sorts.get(sort) ?? { cause, more: -1 };
    sorts.set(sort, { ...known, more: known.more + 1 });
  }
  const lines = [...sorts.values()].map(({ cause, more }) =>
    el(
      "p",
      "",
      button("link strong", () => select(cause), `${cause.node} ${graph.deed(cause)}`),
      more > 0 && `, and ${more.toLocaleString("en")} more like it`,
      " ",
      cause.self_reported && badge("note", "self-reported"),
    ),
  );
  return someOf(lines);
}

/** @param {Graph} graph */
function trust({ answer }) {
  const { vertices, missing } = answer;
  const having = (/** @type {string} */ status) =>
    vertices.filter((v) => v.status === status).length;
  const [verified, all] = [having("verified"), vertices.length].map((n) => n.toLocaleString("en"));
  const onPath = missing.some((gap) => gap.on_trigger_path);
  return el(
    "span",
    "badges",
    answer.complete
      ? badge("verified", "complete")
      : badge(
          "unverified",
          `partial: ${count(missing.length, "gap")}, ${place({ on_trigger_path: onPath })}`,
        ),
    vertices.length > 0 &&
      badge(verified === all ? "verified" : "note", `${verified} of ${all} verified`),
    ...["unverified", "faulty"].map(
      (status) => having(status) > 0 && badge(status, count(having(status), status, status)),
    ),
  );
}

/** @param {Graph} graph */
function faults({ answer }) {
  const ranked = answer.faults.toSorted((a, b) => +b.on_trigger_path - +a.on_trigger_path);
  const lines = new Map();
  for (const fault of ranked) {
    const key = `${fault.kind} ${fault.node}`;
    if (!lines.has(key))
      lines.set(key, el("p", "", faultBadge(fault), ` ${fault.summary} (${place(fault)})`));
  }
  return someOf([...lines.values()]);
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

/** @param {HTMLElement[]} lines */
function someOf(lines) {
  const more = lines.length > LISTED && el("p", "muted", `and ${lines.length - LISTED} more below`);
  return lines.length > 0 ? el("div", "", ...lines.slice(0, LISTED), more) : undefined;
}
