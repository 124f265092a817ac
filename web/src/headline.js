// An answer in one line, with a second that says when.

/** @import { Graph } from "./graph.js" */
/** @import { Answer, Vertex } from "./types.js" */

import { isGone, isMessage } from "./graph.js";
import { burstVerb, count, dated, duration, named, span } from "./words.js";

/** @param {Graph} graph @returns {[string, string]} */
export function headline(graph) {
  const { answer, root, reply, isForward } = graph;
  const { verb, node, gone, event } = answer.question;
  const searched = answer.searched_from ? `, searched back to ${dated(answer.searched_from)}` : "";
  const about = `${answer.question.tuple ?? event} ${span(answer.question)}${searched}`;
  const unread = `Unknown: ${unreadNodes(answer)} could not be read`;
  const isUnread = !answer.complete && !root && answer.vertices.length === 0;
  if (verb === "get" || verb === "find") {
    const found = `${count(answer.tuples.length, "match", "matches")} ${node ? `at ${node}` : "in the fleet"}`;
    const partial = answer.tuples.length > 0 ? `At least ${found}` : unread;
    return [
      answer.complete ? found : partial,
      `${answer.question.tuple} at ${dated(answer.question.to)}`,
    ];
  }
  if (verb === "why-not" && answer.outcome !== "happened") {
    const isUnseen = answer.missing.some((gap) => gap.node === node) && root?.status !== "verified";
    const hasStayed = gone && answer.outcome !== "never_held";
    const title = `${hasStayed ? "Stayed" : "Absent"} at ${node}: ${reply.outcome}`;
    return [isUnread || (isUnseen && answer.outcome === "unknown") ? unread : title, about];
  }
  if (isForward && (root || !answer.question.tuple)) {
    const what = root
      ? `this change at ${node}, ${dated(root.time)}`
      : `${node} ${span(answer.question)}`;
    return [isUnread ? unread : effects(graph), `Effects of ${what}`];
  }
  if (verb === "history" && answer.change_count > 0) {
    const least = answer.more_changes || !answer.complete ? "At least " : "";
    return [`${least}${count(answer.change_count, "change")} at ${node}`, about];
  }
  if (!root && event && answer.missing[0]) {
    const { node, reason } = answer.missing[0];
    return [`Event ${event} was not found`, `${node}: ${reason}`];
  }
  if (!root) {
    const isBeside = answer.nearest.length > 0 && !answer.missing.some((it) => it.on_trigger_path);
    return [answer.complete || isBeside ? `No change at ${node}` : unread, about];
  }
  if (verb === "why-late" && answer.waits) {
    return [
      isGone(root) ? `Gone at ${root.node}` : took(answer, root),
      `${root.tuple}, ${dated(root.time)}`,
    ];
  }
  const burst = graph.explained;
  if (burst && (burst.changes > 1 || answer.net_change)) {
    const least = burst.cut ? "at least " : "";
    return [
      `${burstVerb(burst)} at ${root.node}`,
      `${least}${count(burst.changes, "change")} of ${answer.question.tuple} ${span(burst)}`,
    ];
  }
  const before = root.before ?? answer.changes.find((change) => change.id === root.id)?.before;
  const changed = isGone(root) ? "Gone" : before ? "Flipped" : "Appeared";
  const matched =
    answer.change_count > 1 ? `, the last of ${count(answer.change_count, "matching change")}` : "";
  return [
    `${root.kind === "standing" ? "Standing" : changed} at ${root.node}${verb === "why-not" ? " after all" : ""}`,
    dated(root.time) + matched,
  ];
}

/** Those on the trigger path, if any are. @param {Answer} answer */
function unreadNodes({ missing }) {
  const onPath = missing.filter((gap) => gap.on_trigger_path);
  return named((onPath.length > 0 ? onPath : missing).map((gap) => gap.node));
}

/** From the start of the first wait, as the command counts. @param {Answer} answer @param {Vertex} root */
function took({ waits = [], waits_from, more_waits }, root) {
  if (root.kind === "standing") return "Unknown: the change is older than the lookback";
  const starts = waits.map((wait) => Date.parse(wait.from));
  const ends = waits.map((wait) => Date.parse(wait.from) + wait.ms);
  const end = Math.max(Date.parse(root.time), ...ends);
  const start = waits_from ? Date.parse(waits_from) : Math.min(end, ...starts);
  return `Took ${more_waits ? "at least " : ""}${duration(end - start)} to reach ${root.node}`;
}

/** @param {Graph} graph */
function effects(graph) {
  const { answer, root } = graph;
  const isOld = answer.vertices.some((vertex) => vertex.kind === "standing");
  const least = answer.complete && !isOld ? "" : "At least ";
  const { tainted } = answer;
  const all = tainted?.length ? graph.all(tainted) : answer.vertices;
  /** @param {Vertex} vertex */
  const isRenewal = ({ kind, before, tuple }) =>
    !tainted?.length && kind === "replace" && before === tuple;
  const changes = all.filter(
    (vertex) => vertex !== root && !isMessage(vertex) && !isRenewal(vertex),
  );
  const nodes = count(new Set(changes.map((vertex) => vertex.node)).size, "node");
  if (tainted?.length) {
    return `${least}${count(changes.length, "result")} on ${nodes} still ${changes.length === 1 ? "rests" : "rest"} on a false step`;
  }
  const lost = (answer.lost ?? []).filter((id) => id !== answer.root).length;
  const losses = lost > 0 ? `${lost.toLocaleString("en")} still lost, ` : "";
  const live = changes.filter((vertex) => vertex.live).length.toLocaleString("en");
  return `${least}${count(changes.length, "change")} on ${nodes}, ${losses}${live} still live`;
}
