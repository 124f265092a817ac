// The address decides what is shown, so every view is a link and Back works.

/** @import { Answer, Params } from "./types.js" */

import {
  exactly,
  given,
  here,
  inClusterTime,
  isFromAnswer,
  linkTo,
  typedWindow,
} from "./address.js";
import { answerPage } from "./answer.js";
import { ask, changes, Problem } from "./api.js";
import { changesPage } from "./changes.js";
import { el, showTitle } from "./dom.js";
import { showEarlyCause } from "./early.js";
import { fleetPage } from "./fleet.js";
import { fillForm, form, knowsNames, offerNames, readForm } from "./form.js";
import { problemPage } from "./problem.js";

/** How much history is drawn on each side of a question about one instant. */
const NEARBY_MS = 3_600_000;
const RETRY_MS = 2000;
const NO_NODE = {
  cause: "usage",
  error: "this question is about one node",
  fix: "fill in the node",
};

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
let asking = new AbortController();
let isEdited = false;
/** The address of a question that was read from the form before the nodes' names were known. */
let readBlind = "";

window.addEventListener("hashchange", arrive);
form.addEventListener("submit", (event) => {
  event.preventDefault();
  void submit();
});
form.addEventListener("focusin", offerNames);
form.addEventListener("input", () => {
  isEdited = true;
});
arrive();

function arrive() {
  if ((here().verb ?? "status") !== "status") fillForm(here());
  void render();
}

async function submit() {
  const signal = showWaiting();
  const view = await readForm(signal);
  if (signal.aborted) return;
  history.pushState(null, "", linkTo(view));
  readBlind = knowsNames() ? "" : location.href;
  arrive();
}

/** Abandons the last question, which stops its walk at the gateway. */
function showWaiting() {
  asking.abort();
  asking = new AbortController();
  const waiting = "Asking. A question about now waits about two seconds for its seal.";
  main.replaceChildren(el("p", { class: "waiting muted", role: "status" }, waiting));
  return asking.signal;
}

async function render() {
  const signal = showWaiting();
  isEdited = false;
  const again = () => (isEdited || readBlind === location.href ? submit() : render());
  const page = await pageFor(here(), signal).catch((error) => problemPage(error, again));
  if (signal.aborted) return;
  main.replaceChildren(...page);
  showTitle();
  // The status keeps itself up to date, also if it was opened during an outage.
  const isStatus = (here().verb ?? "status") === "status";
  if (isStatus && main.querySelector("#problem") && !main.querySelector("form")) {
    setTimeout(() => signal.aborted || render(), RETRY_MS);
  }
}

/** @param {Params} view @param {AbortSignal} signal @returns {Promise<Node[]>} */
async function pageFor(view, signal) {
  const { vertex, through, typed_from, typed_to, typed_around, found_node, ...question } = view;
  if (!question.verb || question.verb === "status") return fleetPage(signal, render);
  if (question.verb === "changes") return changesFor(view, signal);
  const answered = new AbortController();
  const asked = isFromAnswer(view) ? inClusterTime(question) : question;
  showEarlyCause(asked, main, AbortSignal.any([signal, answered.signal]));
  const reply = await ask(asked, signal)
    .catch((error) => {
      const lacksNode = error instanceof Problem && error.lacks === "node";
      if (!lacksNode) throw error;
      if (question.verb !== "why") throw new Problem(NO_NODE);
    })
    .finally(() => answered.abort());
  // With no node, the first thing to know is where it changed.
  if (!reply) return changesFor(view, signal);
  const { answer } = reply;
  const isJob = !question.node && !question.event && question.verb !== "find";
  if (isJob && !answer.root && /^why(-late)?$/.test(question.verb)) {
    const { node, tuple, to } = answer.question;
    return pageFor(
      given({ verb: "why-not", node, tuple, at: to, ...typedWindow(view), found_node: true }),
      signal,
    );
  }
  signal.throwIfAborted();
  // A link from a timeline names one event, and keeps the timeline's tuple and window beside it.
  const exact = { ...(question.event && question), ...exactly(answer.question) };
  // A job's node was not typed, and in the form it would spoil the next question.
  const permalink = given({ ...exact, ...typedWindow(view), found_node: found_node ?? isJob });
  if (!isEdited)
    fillForm({
      ...permalink,
      node: question.node ?? "",
      tuple: question.tuple ?? permalink.tuple ?? permalink.event ?? "",
    });
  return answerPage(reply, permalink, { vertex, through }, nearbyChanges(answer, exact, signal));
}

/** @param {Params} view @param {AbortSignal} signal */
async function changesFor(view, signal) {
  const { node, tuple, at, around, from, to } = isFromAnswer(view) ? inClusterTime(view) : view;
  const answer = await changes(given({ node, tuple, at, around, from, to }), signal);
  signal.throwIfAborted();
  const { lookback, ...exact } = exactly(answer.question);
  history.replaceState(null, "", linkTo({ ...exact, ...typedWindow(view) }));
  return changesPage(answer, signal);
}

/**
 * An answer about one event or instant lists no other changes, so `history` is asked for them.
 * @param {Answer} answer
 * @param {Params} question
 * @param {AbortSignal} signal
 */
async function nearbyChanges(answer, { verb, event, node, tuple, from, to }, signal) {
  if (verb !== "why" || !node || !tuple || !from || !to || (from !== to && !event)) return answer;
  const [instant, horizon] = [Date.parse(to), Date.parse(answer.seal.horizon)];
  const ends = [instant - NEARBY_MS, Math.min(instant + NEARBY_MS, horizon)];
  const [start, end] = from === to ? ends.map((ms) => new Date(ms).toJSON()) : [from, to];
  const history = given({ verb: "history", node, tuple, from: start, to: end });
  const listed = ask(inClusterTime(history), signal);
  return listed.then((reply) => reply.answer).catch(() => answer);
}
