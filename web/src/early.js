// The cause of a change, shown while the rest of a slow answer is still being checked.

/** @import { Params } from "./types.js" */

import { ask } from "./api.js";
import { el } from "./dom.js";

/** Most answers are there by then, and cost no second question. */
const SLOW_MS = 1000;

/**
 * `why-late` follows triggers alone, so it is a small question with the same trail.
 * @param {Params} question
 * @param {HTMLElement} place
 * @param {AbortSignal} signal Ends once the whole answer is there.
 */
export function showEarlyCause({ last, ...question }, place, signal) {
  if (question.verb !== "why" || question.event || question.change) return;
  const show = async () => {
    const { answer, deeds } = await ask({ ...question, verb: "why-late" }, signal);
    const at = answer.vertices.findIndex((vertex) => vertex.id === answer.root_causes[0]);
    if (at < 0 || signal.aborted) return;
    const cause = `${answer.vertices[at]?.node} ${deeds[at]}`;
    const text = `Unfinished: only the trail of the last change has been checked. Its cause: ${cause}.`;
    place.append(el("p", { class: "waiting", role: "status" }, text));
  };
  const timer = setTimeout(() => show().catch(() => {}), SLOW_MS);
  signal.addEventListener("abort", () => clearTimeout(timer));
}
