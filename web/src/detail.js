// One vertex: before and after, what its status rests on, and its causes.

/** @import { Graph } from "./graph.js" */
/** @import { Select, Vertex } from "./types.js" */

import { followUp } from "./address.js";
import { badge, button, el, facts, paged, section } from "./dom.js";
import { gapRow, statusBadges } from "./rows.js";
import { beforeAndAfter } from "./verdict.js";
import { count, dated } from "./words.js";

const LISTED = 6;

/** @param {Graph} graph @param {Vertex} vertex @param {Select} select */
export function detail(graph, vertex, select) {
  const { runner_up: second } = vertex;
  const [causes, gaps] = [graph.all(vertex.causes), graph.gapsUnder(vertex)];
  /** @param {Vertex} cause */
  const causeLine = (cause) =>
    el(
      "p",
      "",
      button("link", () => select(cause), `${cause.node} ${graph.deed(cause)}`),
      " ",
      cause.id === vertex.trigger && badge("note", "trigger"),
      cause.tested === false && badge("unverified", "untested"),
      cause.status !== "verified" && badge(cause.status, cause.status),
    );
  const isRecord = /@\d+(e\d+)?$/.test(vertex.id) && vertex !== graph.root;
  return section(
    "detail",
    "Selected step",
    el("p", "", el("strong", "", `${vertex.node} ${graph.deed(vertex)}`)),
    vertex.kind !== "absent" && beforeAndAfter(vertex),
    facts([
      ["Time", dated(vertex.time)],
      ["Id", el("code", "", vertex.id)],
      ["Rule", vertex.rule],
      ["Won on", second?.decided_by],
      [
        "Runner-up",
        second &&
          el(
            "span",
            "",
            el("code", "", second.tuple),
            " ",
            second.status && badge(second.status, second.status),
          ),
      ],
    ]),
    vertex.folded && folded(vertex.folded),
    vertex.folded_causes &&
      events("Folded causes", "What this passing value rested on:", vertex.folded_causes),
    el("h3", "", "Basis of trust ", statusBadges(vertex)),
    el("ul", "basis", ...basis(vertex).map((line) => el("li", "", line)), test(graph, vertex)),
    gaps.length > 0 &&
      el("div", "", el("h3", "", "Could not be read"), paged(gaps, gapRow, LISTED)),
    causes.length > 0 && el("div", "", el("h3", "", "Causes"), paged(causes, causeLine, LISTED)),
    isRecord &&
      el(
        "p",
        "",
        el("a", { href: followUp({ verb: "why", event: vertex.id }) }, "Ask about this step alone"),
      ),
  );
}

/** @param {NonNullable<Vertex["folded"]>} skipped */
function folded({ changes, ids }) {
  const text = `The path skips ${count(changes, "change")} in which the node tried other values. The last of them:`;
  return events("Folded", text, ids);
}

/** @param {string} title @param {string} text @param {string[]} ids */
function events(title, text, ids) {
  const links = ids.map((event) => el("a", { href: followUp({ verb: "why", event }) }, event));
  return el("div", "", el("h3", "", title), el("p", "", text), el("p", "names", ...links));
}

/** What the test of docs/causes.md gave. @param {Graph} graph @param {Vertex} vertex */
function test({ isForward }, { tested }) {
  const doubt = isForward ? "it may have come anyway" : "it may have made no difference";
  const said = tested ? "It passed its test." : `It failed its test, or had none, so ${doubt}.`;
  return tested !== undefined && el("li", "", said);
}

/** How an observation is linked to its causes, as in docs/observed.md. */
const OBSERVED = new Map([
  ["matched", "Another node’s sealed log has the other half."],
  ["explained", "A rule and its time link it to other observations."],
  ["cited", "Its feed named its causes."],
  ["possible", "Only time links it, and another cause was nearer."],
  ["unprompted", "It has its grounds, but nothing that was seen set it off."],
  ["unexplained", "Nothing that its node saw accounts for it."],
  ["unknown", "A feed was dead, behind or blind, so its cause is not known."],
]);

/** The conditions of docs/trust.md that apply to this kind of vertex. @param {Vertex} vertex */
function basis({ status, reason, kind, node, rule, self_reported, observed }) {
  if (status !== "verified") {
    const meaning =
      status === "faulty"
        ? "Evidence shows that this step is false."
        : "This is not proven, so do not rely on it.";
    return reason ? [meaning, `Reason: ${reason}.`] : [meaning];
  }
  if (kind === "absent") return [`The sealed log of ${node} was searched for the whole window.`];
  const lines = [`It is in the log of ${node}, under the notaries’ seal.`];
  if (self_reported)
    lines.push(`That it really happened is only the word of ${node}. Nobody can check that.`);
  else if (kind === "standing")
    lines.push("It is older than the lookback, so its causes were not followed.");
  else if (kind === "receive") lines.push("It matches what the sender sealed or signed.");
  else if (kind === "in_flight")
    lines.push("The receiver had not logged it by the end of the window.");
  else if (rule) lines.push(`Rule ${rule} was run again on its causes, and gave this result.`);
  const link = OBSERVED.get(observed?.basis ?? "");
  if (link) lines.push(link);
  if (observed?.guessed) lines.push("Its trigger is a guess: only time speaks for it.");
  return [...lines, "Only verified steps link it to the question."];
}
