// The question form, to and from a view's parameters.

/** @import { Params } from "./types.js" */

import { given, typedWindow } from "./address.js";
import { ask, status, tables } from "./api.js";
import { el } from "./dom.js";
import { table } from "./words.js";

/** A quoted text, a path, or any other value. */
const COLUMN = /"(?:\\.|[^"\\])*"|\[[^\]]*\]|[^,\s][^,]*/g;

export const form = /** @type {HTMLFormElement} */ (document.getElementById("ask"));

/** The nodes' names in lower case, once they are known. @type {Set<string>} */
let nodeNames = new Set();
/** @type {Promise<unknown> | undefined} */
let offered;

/**
 * With no start, the end is read as `--at`, so that `03:12` means that minute. The questions that
 * list changes read it as `--to`.
 * @param {AbortSignal} signal
 */
export async function readForm(signal) {
  const [verb = "", node = "", tuple = "", from, to] = ["verb", "node", "tuple", "from", "to"].map(
    (name) => field(name).value.trim(),
  );
  const kind = verb === "why-still" ? { verb: "why-not", gone: true } : { verb };
  if (await isEventId(tuple)) {
    const change = verb === "why" ? undefined : await changeOf(tuple, signal);
    // `why` also says what is wrong with an id.
    if (!change) return { verb: "why", event: tuple };
    const { time, ...key } = change;
    const at = verb === "effects" ? await latestFor(tuple, change, to, signal) : time;
    const when = verb === "history" || verb === "changes" ? { from, to } : { at };
    return given({ ...kind, ...key, ...when, ...(verb === "find" && { node: "" }) });
  }
  const about = (await splitOffNode(tuple, to, signal)) ?? { node, tuple };
  if (verb === "find") about.node = "";
  if (!about.tuple && verb === "why") kind.verb = "changes";
  const isUntil = from || verb === "history" || verb === "changes";
  return given({ ...kind, ...about, ...(isUntil ? { from, to } : { at: to }) });
}

/** Without them, as before the token is given, the words of the form may be misread. */
export function knowsNames() {
  return nodeNames.size > 0;
}

/** A job may be called `build@123`. @param {string} words */
async function isEventId(words) {
  const node = words.match(/^(\S+)@\d+(?:e\d+)?$/)?.[1]?.toLowerCase();
  if (!node) return false;
  await offerNames();
  return [node, node.split(".")[0] ?? ""].some((name) => nodeNames.has(name));
}

/** The node, key and time of an event. @param {string} event @param {AbortSignal} signal */
async function changeOf(event, signal) {
  const asked = Promise.all([ask({ verb: "why", event }, signal), tables(signal)]);
  const [reply, all] = await asked.catch(() => []);
  const root = reply?.answer.vertices.find(({ id }) => id === reply.answer.root);
  const declared = all?.find(({ name }) => name === table(root?.tuple ?? ""));
  if (!root || !declared) return undefined;
  const columns = root.tuple.slice(declared.name.length + 1, -1).match(COLUMN) ?? [];
  const tuple = `${declared.name}(${columns.slice(0, declared.key_columns).join(", ")})`;
  return { node: root.node, tuple, time: `${root.time} cluster` };
}

/**
 * The latest time, up to `to`, at which an event is still the last change of its key.
 * @param {string} event
 * @param {{node: string, tuple: string, time: string}} change
 * @param {string | undefined} to
 * @param {AbortSignal} signal
 * @returns {Promise<string | undefined>}
 */
async function latestFor(event, change, to, signal) {
  const { time, ...key } = change;
  const { answer } = await ask(given({ verb: "history", ...key, from: time, to }), signal);
  const position = (/** @type {string} */ id) => Number(id.split("@").at(-1));
  const next = answer.changes.find(({ id }) => position(id) > position(event));
  if (!next) return to;
  if (time.startsWith(next.time)) return time;
  const before = `${new Date(Date.parse(next.time) - 1).toISOString()} cluster`;
  // A history lists only its latest changes.
  return next === answer.changes[0] ? latestFor(event, change, before, signal) : before;
}

/**
 * The node whose name starts the words, and the rest. None if the words are the name of a job.
 * @param {string} words
 * @param {string | undefined} at
 * @param {AbortSignal} signal
 */
async function splitOffNode(words, at, signal) {
  const [, node = "", tuple = ""] = words.match(/^(\S*)\s*(.*)$/s) ?? [];
  if (/[(/]/.test(node)) return undefined;
  await offerNames();
  if (!nodeNames.has(node.toLowerCase())) return undefined;
  // With no node, the gateway answers only about a name that some node was given.
  const isJob = () =>
    ask({ verb: "get", tuple: words, at: at || "sealed" }, signal).then(Boolean, () => false);
  return tuple && !tuple.includes("(") && (await isJob()) ? undefined : { node, tuple };
}

/** @param {Params} view */
export function fillForm(view) {
  const { verb = "why", gone, node, found_node, tuple, event } = view;
  const { typed_from: from, typed_to: to } = typedWindow(view);
  const values = {
    verb: gone ? "why-still" : verb,
    node: found_node ? "" : node,
    tuple: tuple ?? event,
    from,
    to: to === "now" ? "" : to,
  };
  for (const [name, value] of Object.entries(values)) field(name).value = value ?? "";
}

/** Fetches the names of nodes and tables, for the browser to suggest. */
export function offerNames() {
  /** @param {string} id @param {[string, string][]} options */
  const offer = (id, options) =>
    document
      .getElementById(id)
      ?.replaceChildren(...options.map(([value, label]) => el("option", { value, label })));
  offered ??= Promise.all([status(), tables()]).then(
    ([{ nodes }, all]) => {
      nodeNames = new Set(nodes.map(({ name }) => name.toLowerCase()));
      offer(
        "nodes",
        nodes.map(({ name }) => [name, ""]),
      );
      offer(
        "tables",
        all.map(({ name, usage }) => [name, usage]),
      );
    },
    () => {
      offered = undefined;
    },
  );
  return offered;
}

/** @param {string} name */
function field(name) {
  return /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
}
