// The address decides what is shown, so every view is a link and Back works.

/** @import { Answer, Params } from "./types.js" */

import { answerPage } from "./answer.js";
import { ask, exactly, linkTo, Problem, status, useToken } from "./api.js";
import { button, el, facts } from "./dom.js";
import { fleetPage } from "./fleet.js";
import { fillForm, form, offerNodes, readForm } from "./form.js";
import { timeline } from "./timeline.js";

/** How much history is drawn for a question about one instant. */
const RECENT_MS = 3_600_000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
let asking = new AbortController();

window.addEventListener("hashchange", () => {
  if (here().tuple || here().node) fillForm(here());
  void render();
});
form.addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", linkTo(readForm()));
  void render();
});
form.addEventListener("focusin", () => status().then(offerNodes, () => {}), { once: true });
if (here().verb !== "status") fillForm(here());
void render();

/** @returns {Params} */
function here() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** Abandons the last question, which stops its walk at the gateway. */
async function render() {
  asking.abort();
  asking = new AbortController();
  const { signal } = asking;
  const waiting = "Asking. A question about now waits about two seconds for its seal.";
  main.replaceChildren(el("p", { class: "waiting muted", role: "status" }, waiting));
  const page = await pageFor(here(), signal).catch(problemPage);
  if (signal.aborted) return;
  main.replaceChildren(...page);
  const title = main.querySelector("h1")?.textContent;
  document.title = title ? `${title} · Inquest` : "Inquest";
}

/** @param {Params} view @param {AbortSignal} signal */
async function pageFor({ vertex, ...question }, signal) {
  if (!question.verb || question.verb === "status") {
    const fleet = await status(signal);
    offerNodes(fleet);
    return fleetPage(fleet);
  }
  const reply = await ask(question, signal);
  signal.throwIfAborted();
  const changes = el("div", "slot");
  // A link from a timeline names one event, and keeps the timeline's tuple and window beside it.
  const permalink = { ...(question.event && question), ...exactly(reply.answer.question) };
  void listChanges(reply.answer, permalink, signal).then((listing) =>
    changes.append(timeline(listing, reply.answer.root) ?? ""),
  );
  return answerPage(reply, permalink, vertex, changes);
}

/**
 * An answer about one event or instant lists no other changes, so `history` is asked for them.
 * @param {Answer} answer
 * @param {Params} question
 * @param {AbortSignal} signal
 */
async function listChanges(answer, { verb, event, node, tuple, from, to }, signal) {
  if (verb !== "why" || !node || !tuple || !from || !to || (from !== to && !event)) return answer;
  const start = from === to ? new Date(Date.parse(to) - RECENT_MS).toJSON() : from;
  const listed = ask({ verb: "history", node, tuple, from: start, to }, signal);
  return listed.then((reply) => reply.answer).catch(() => answer);
}

/** @param {Error} error */
function problemPage(error) {
  const fix = error instanceof Problem ? error.fix : "ask again";
  const card = el(
    "section",
    { id: "problem", class: "card unverified", role: "alert" },
    el("h1", "", "No answer"),
  );
  if (error.cause === "token") card.append(el("p", "", `${error.message}.`), tokenForm());
  else
    card.append(
      facts([
        ["Cause", error.message],
        ["Fix", fix],
      ]),
      el("p", "", button("", render, "Ask again")),
    );
  return [card];
}

function tokenForm() {
  const input = el("input", {
    type: "password",
    size: 40,
    placeholder: "Token",
    "aria-label": "Token",
  });
  const made = el("form", "actions", input, el("button", "primary", "Use token"));
  made.addEventListener("submit", (event) => {
    event.preventDefault();
    useToken(input.value);
    void render();
  });
  return made;
}
