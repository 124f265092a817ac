// Numbers, times and places as the page writes them. Every time is UTC.

/** @param {number} number @param {string} one */
export function count(number, one, many = `${one}s`) {
  return `${number.toLocaleString("en")} ${number === 1 ? one : many}`;
}

/** @param {string} time RFC 3339 */
export function clock(time) {
  return time.slice(11, 23);
}

/** @param {string} time RFC 3339 */
export function dated(time) {
  return `${time.slice(0, 10)} ${clock(time)} UTC`;
}

/** @param {{from: string, to: string}} window */
export function span({ from, to }) {
  if (from === to) return `at ${dated(to)}`;
  const end = from.slice(0, 10) === to.slice(0, 10) ? `${clock(to)} UTC` : dated(to);
  return `from ${from.slice(0, 10)} ${clock(from)} to ${end}`;
}

/** @param {{on_trigger_path: boolean}} flaw */
export function place(flaw) {
  return flaw.on_trigger_path ? "on the trigger path" : "in the background";
}

/** @param {string} tuple */
export function table(tuple) {
  return tuple.split("(", 1)[0];
}

/** @param {number} ms */
export function duration(ms) {
  if (ms < 1000) return `${ms} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

/** What a burst came to. @param {{before: string | null, after: string | null}} burst */
export function burstVerb({ before, after }) {
  if (before === after) return "Flapped";
  return before ? (after ? "Flipped" : "Gone") : "Appeared";
}

/** A few nodes by name, and more by their number. @param {string[]} nodes */
export function named(nodes) {
  const distinct = [...new Set(nodes)];
  return distinct.length > 3 ? count(distinct.length, "node") : distinct.join(", ");
}
