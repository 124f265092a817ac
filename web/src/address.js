// The address after `#` says what is shown. Beside an exact window it keeps the window as it was
// typed, so that a link gives the same answer while the next question still runs up to now.

/** @import { Asked, Params } from "./types.js" */

const DATE = /^[\d-]+T[\d:.]+Z$/;

/** @returns {Params} */
export function here() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** @param {Record<string, unknown>} view Empty values are left out. */
export function linkTo(view) {
  return `#${new URLSearchParams(given(view))}`;
}

/** A link to a follow-up about the same time as this page. @param {Record<string, unknown>} view */
export function followUp(view) {
  return linkTo({ ...view, ...typedWindow(here()) });
}

/** @param {Params} view */
export function typedWindow({ typed_from, typed_to, typed_around, from, to, at, around }) {
  if (typed_to) return { typed_from, typed_to };
  // The form has no such field, so it shows the exact window.
  if (around || typed_around) return { typed_around: around ?? typed_around };
  return { typed_from: from === to ? undefined : from, typed_to: to ?? at ?? "now" };
}

/** The parameters that ask exactly this question again, at any later time. @param {Asked} asked */
export function exactly({ verb, node, tuple, event, change, gone, burst, from, to, lookback_ms }) {
  const last = verb === "why" && !burst && !change;
  const about = event ? { event } : { node, tuple, change, gone, last, from, to };
  return given({ verb, ...about, lookback: `${lookback_ms}ms` });
}

/** Whether a view's window is from an answer, and was not typed. @param {Params} view */
export function isFromAnswer(view) {
  return Boolean(view.typed_to || view.typed_around);
}

/**
 * Says that a window is from an answer. After fast clocks, it could else be taken for real times.
 * @param {Params} question @returns {Params}
 */
export function inClusterTime(question) {
  const dated = ["at", "from", "to"].filter((name) => DATE.test(question[name] ?? ""));
  const named = dated.map((name) => [name, `${question[name]} cluster`]);
  return { ...question, ...Object.fromEntries(named) };
}

/** @param {Record<string, unknown>} view @returns {Params} */
export function given(view) {
  const pairs = Object.entries(view).filter(([, value]) => value);
  return Object.fromEntries(pairs.map(([name, value]) => [name, String(value)]));
}
