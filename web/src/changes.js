// Which keys changed, where and how often. Each leads to its explanation.

/** @import { ChangedKey, Changes, Gap, Reply } from "./types.js" */

import { followUp, given, inClusterTime, linkTo } from "./address.js";
import { faults } from "./answer.js";
import { ask, save } from "./api.js";
import { badge, bar, button, el, facts, paged, section } from "./dom.js";
import { gapRow, holdings, notes } from "./rows.js";
import { accused, isClean, trustFacts } from "./verdict.js";
import { clock, count, dated, span, table } from "./words.js";

const LISTED = 8;
const WIDER = { "-1h": "the last hour", "-24h": "the last day" };

/** @param {Changes} answer @param {AbortSignal} signal */
export async function changesPage(answer, signal) {
  const tables = [...new Set(answer.tuples.map((it) => table(it.tuple)))];
  const outcome = await holders(answer, signal).catch((/** @type {Error} */ error) => error);
  const [held, failure] = outcome instanceof Error ? [undefined, outcome] : [outcome];
  signal.throwIfAborted();
  const file = () => save("changes.json", new Blob([JSON.stringify(answer)]));
  const again = section(
    "exports",
    "Ask it elsewhere",
    el("p", "actions", el("code", "", answer.command), button("", file, "Download JSON")),
  );
  const parts = [
    headline(answer, held, failure),
    ...tables.map((name) => busiest(answer, name)),
    ...(held ? [holdings(held.answer), faults(held)] : []),
    gaps([...answer.missing, ...(held?.answer.missing ?? [])]),
    again,
  ];
  return parts.filter((part) => part !== false);
}

/**
 * If nothing changed, the next thing to know is who has it.
 * @param {Changes} answer
 * @param {AbortSignal} signal
 */
async function holders({ keys, question: { node, tuple, to } }, signal) {
  if (keys.length > 0 || !tuple?.includes("(") || /\(_|^reset\(/.test(tuple)) return undefined;
  return ask(inClusterTime(given({ verb: node ? "get" : "find", node, tuple, at: to })), signal);
}

/** @param {Gap[]} all */
function gaps(all) {
  return all.length > 0 && section("gaps", count(all.length, "gap"), paged(all, gapRow, LISTED));
}

/** @param {Changes} answer @param {Reply} [held] @param {Error} [failure] Why `held` is not known. */
function headline(answer, held, failure) {
  const { node, tuple } = answer.question;
  const isEmpty = answer.keys.length === 0;
  const where = node ? `at ${node}` : `on ${count(answer.nodes_changed, "node")}`;
  const none = answer.complete ? "No change" : "Unknown: no change in what could be read";
  const some = `${answer.complete ? "" : "At least "}${count(answer.change_count, "change")} ${where}`;
  const wider = Object.entries(WIDER).map(([from, text]) =>
    el("a", { class: "chip", href: linkTo({ verb: "changes", node, tuple, from }) }, text),
  );
  const liars = held && accused(held.answer);
  const isSure = answer.complete && !answer.notes && !failure && (!held || isClean(held.answer));
  return el(
    "section",
    { id: "verdict", class: `card ${liars ? "faulty" : isSure ? "note" : "unverified"}` },
    el("h1", "", isEmpty ? none : some, liars),
    el("p", "muted", `${tuple === "_" ? "Inputs and resets" : tuple} ${span(answer.question)}`),
    facts([
      ["Note", notes(answer.notes ?? [])],
      [
        "Trust",
        el(
          "span",
          "",
          answer.complete
            ? badge("verified", "complete")
            : badge("unverified", `partial: ${count(answer.missing.length, "gap")}`),
          ` ${count(answer.nodes_counted, "log")} counted. Unless it is marked verified, a count is that node’s own word.`,
        ),
      ],
      ["Who holds it", held ? facts(trustFacts(held.answer)) : failure?.message],
      ["Look at", el("span", "actions", ...wider)],
    ]),
  );
}

/** @param {Changes} answer @param {string | undefined} name */
function busiest(answer, name) {
  const tuples = answer.tuples.filter((it) => table(it.tuple) === name);
  const most = tuples[0]?.count ?? 1;
  /** @param {Changes["tuples"][number]} it */
  const row = (it) => {
    const others = answer.keys.filter((key) => key.tuple === it.tuple).slice(1);
    const nodes = el(
      "details",
      "others",
      el("summary", "", `and ${count(it.nodes - 1, "other node")}`),
    );
    /** @param {ChangedKey} key */
    const other = (key) => keyRow(answer, key, key.count, most);
    const all = followUp({ verb: "changes", tuple: it.tuple, ...windowOf(answer) });
    const rest = others.length < it.nodes - 1 && el("a", { href: all }, "All of them");
    nodes.addEventListener("toggle", () => nodes.append(paged(others, other, LISTED), rest || ""), {
      once: true,
    });
    return el("div", "", keyRow(answer, it.busiest, it.count, most), it.nodes > 1 && nodes);
  };
  const made = section(`changes-${name}`, `${name}, busiest first`, paged(tuples, row, LISTED));
  made.classList.add("changes");
  return made;
}

/** @param {Changes} answer @param {ChangedKey} key @param {number} total @param {number} most */
function keyRow(answer, key, total, most) {
  const { node, tuple } = key;
  // A question about the window would explain how its ends differ, which need not be what flaps.
  const about = {
    event: key.last,
    ...(table(tuple) !== "reset" && { node, tuple, ...windowOf(answer) }),
  };
  const word = key.counted_by ? `word of ${key.counted_by}` : "own word";
  return el(
    "a",
    { class: "row", href: followUp({ verb: "why", ...about }) },
    el("b", "number", total.toLocaleString("en")),
    bar(0, total / most),
    el("code", "deed", tuple),
    el(
      "span",
      "",
      total === key.count ? `at ${node}` : `${key.count.toLocaleString("en")} at ${node}`,
    ),
    el("time", { title: `Last changed by ${dated(key.until)}` }, clock(key.until).slice(0, 8)),
    key.self_reported ? badge("note", word) : badge("verified", "verified"),
    el("span", "link", "Why?"),
  );
}

/** @param {Changes} answer */
function windowOf({ question: { from, to } }) {
  return { from, to };
}
