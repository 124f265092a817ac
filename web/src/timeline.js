// The changes of one tuple along time. Each leads to its own explanation.

/** @import { Answer, Change } from "./types.js" */

import { followUp } from "./address.js";
import { badge, el, facts, paged, section, svg } from "./dom.js";
import { isClean, trustFacts } from "./verdict.js";
import { clock, count, dated, duration, span } from "./words.js";

const DID = { appear: "appeared", flip: "flipped", disappear: "disappeared" };
/** A triangle up, a diamond and a triangle down, so that colour is not needed. */
const SHAPE = { appear: "M0-8L7 5H-7Z", flip: "M0-8L7 0 0 8-7 0Z", disappear: "M0 8L7-5H-7Z" };

/**
 * Points from an instant to the change that came next, which may be the one that was meant.
 * @param {Answer} listing
 * @param {Answer} answer
 */
export function nextChange(listing, { question }) {
  const next = listing.changes.find((change) => change.time > question.to);
  if (!next || question.event || question.from !== question.to) return undefined;
  // A long list has only its latest changes.
  if (next === listing.changes[0] && listing.change_count > listing.changes.length)
    return undefined;
  const { node, tuple, from, to } = listing.question;
  const href = followUp({ verb: "why", event: next.id, node, tuple, from, to });
  const later = duration(Date.parse(next.time) - Date.parse(question.to));
  const text = `It ${did(next)} ${later} after the time that you asked about. `;
  return el("p", { id: "next", class: "warning" }, text, el("a", { href }, "Explain that change"));
}

/** @param {Change} change */
function did({ change, before, tuple }) {
  return change === "flip" && before === tuple ? "renewed" : DID[change];
}

/** @param {Answer} answer Any answer that lists changes. @param {string | null} current */
export function timeline(answer, current) {
  const { node, tuple, from, to } = answer.question;
  const changes = [...answer.changes, ...answer.nearest].sort((a, b) =>
    a.time.localeCompare(b.time),
  );
  const [first, last] = [changes[0], changes.at(-1)];
  if (!first || !last || !node || !tuple) return undefined;
  if (first === last && first.id === current) return undefined;
  const [start, length] = [Date.parse(first.time), Date.parse(last.time) - Date.parse(first.time)];
  /** @param {Change} change */
  const link = (change) => ({
    href: followUp({ verb: "why", event: change.id, node, tuple, from, to }),
    "aria-current": String(change.id === current),
  });
  /** @param {Change} change */
  const mark = (change) => {
    const share = length > 0 ? (Date.parse(change.time) - start) / length : 0.5;
    const shape = svg(
      "svg",
      { x: `${2 + 96 * share}%`, y: 16 },
      svg("path", { d: SHAPE[change.change] }),
    );
    const title = svg("title", {}, `${did(change)} at ${dated(change.time)}`);
    return svg("a", { ...link(change), tabindex: -1 }, title, shape);
  };
  /** @param {Change} change */
  const row = (change) =>
    el(
      "a",
      { ...link(change), class: "row" },
      el("time", { title: dated(change.time) }, clock(change.time)),
      el("b", "", did(change)),
      el("code", "deed", change.tuple),
      answer.nearest.includes(change) && badge("note", "outside the window"),
      change.id === current && badge("note", "explained here"),
    );
  const total = `${answer.more_changes ? "At least " : ""}${count(answer.change_count, "change")}`;
  const cut =
    answer.changes.length < answer.change_count
      ? `; these are the last ${answer.changes.length}`
      : "";
  return section(
    "timeline",
    "Changes",
    el(
      "p",
      "muted",
      `${total} of ${tuple} ${span(answer.question)}${cut}. `,
      answer.checked_from && `Those before ${dated(answer.checked_from)} are the node’s own word. `,
    ),
    !isClean(answer) && facts(trustFacts(answer)),
    svg(
      "svg",
      { class: "axis", height: 32 },
      svg("line", { x1: 0, x2: "100%", y1: 16, y2: 16 }),
      ...changes.map(mark),
    ),
    el("p", "ends muted", el("span", "", dated(first.time)), el("span", "", dated(last.time))),
    paged(changes.toReversed(), row, current ? 3 : undefined),
  );
}
