// Bursts and waits: stretches of time, each drawn against one axis.

/** @import { Graph } from "./graph.js" */
/** @import { Burst, Select, Wait } from "./types.js" */

import { followUp } from "./address.js";
import { badge, bar, button, el, paged, section } from "./dom.js";
import { isUntested } from "./graph.js";
import { burstVerb, clock, count, dated, duration } from "./words.js";

const LISTED = 6;

/** @param {Graph} graph */
export function bursts(graph) {
  const { bursts = [], question } = graph.answer;
  if (bursts.length < 2) return undefined;
  const axis = new Axis(bursts.flatMap((it) => [Date.parse(it.from), Date.parse(it.to)]));
  const { node, tuple } = question;
  /** @param {Burst} burst */
  const row = (burst) => {
    const [from, to] = [Date.parse(burst.from), Date.parse(burst.to)];
    const href = followUp({ verb: "why", node, tuple, from: burst.from, to: burst.to });
    const cause = graph.get(burst.causes[0]);
    return el(
      "a",
      { class: "row", href, "aria-current": String(burst === graph.explained) },
      el("time", { title: dated(burst.from) }, clock(burst.from)),
      el("b", "", burstVerb(burst).toLowerCase()),
      el(
        "span",
        "deed",
        `${burst.cut ? "at least " : ""}${count(burst.changes, "change")}`,
        to > from && ` in ${duration(to - from)}`,
        cause && `, as ${cause.node} ${graph.deed(cause)}`,
        cause && isUntested(cause) && badge("unverified", "untested"),
      ),
      axis.bar(from, to),
    );
  };
  return section(
    "bursts",
    `${graph.answer.more_bursts ? "The last " : ""}${count(bursts.length, "burst")}`,
    paged(bursts, row, LISTED),
    axis.ends(),
  );
}

/** @param {Graph} graph @param {Select} select */
export function waits(graph, select) {
  const all = graph.answer.waits ?? [];
  if (all.length === 0) return undefined;
  /** @param {Wait} wait */
  const end = (wait) => Date.parse(wait.from) + wait.ms;
  const axis = new Axis(all.flatMap((wait) => [end(wait) - wait.ms, end(wait)]));
  /** @param {Wait} wait */
  const row = (wait) => {
    const vertex = graph.get(wait.vertex);
    return button(
      "row",
      () => vertex && select(vertex),
      el("b", "number", duration(wait.ms)),
      el("b", "", wait.node),
      el(
        "span",
        "deed",
        waitWords(graph, wait),
        " ",
        wait.self_reported && badge("note", "self-reported"),
      ),
      axis.bar(end(wait) - wait.ms, end(wait)),
    );
  };
  return section(
    "waits",
    "Where the time went, longest first",
    paged(all, row, LISTED),
    axis.ends(),
  );
}

/** What the node waited for, to follow its name. @param {Graph} graph @param {Wait} wait */
export function waitWords(graph, { node, kind, peer, work, vertex }) {
  const step = graph.get(vertex);
  /** @type {Record<string, string>} */
  const words = {
    in_flight: `waited for a message from ${peer}`,
    unsent: `had yet to send ${peer} a message`,
    choice: peer ? "had an earlier attempt" : "waited for its application",
    reset: `waited for its link${peer ? ` with ${peer}` : ""} to come back`,
    held: `held it up${peer ? ` at ${peer}` : ""}`,
    queued: `was busy with ${work ? `${count(work.records, "record")}, mostly from ${work.tuple}` : "other work"}`,
  };
  const who = step?.node === node ? "" : `${step?.node} `;
  return `${words[kind] ?? kind}${step ? `, and then ${who}${graph.deed(step)}` : ""}`;
}

class Axis {
  /** @param {number[]} times */
  constructor(times) {
    this.start = times.reduce((a, b) => Math.min(a, b));
    this.end = times.reduce((a, b) => Math.max(a, b));
  }

  /** @param {number} from @param {number} to */
  bar(from, to) {
    const length = Math.max(1, this.end - this.start);
    return bar((from - this.start) / length, (to - from) / length);
  }

  ends() {
    const ends = [this.start, this.end].map((ms) => el("span", "", clock(new Date(ms).toJSON())));
    return el("p", "ends muted under-bars", ...ends);
  }
}
