// The question form, to and from a view's parameters.

/** @import { Fleet, Params } from "./types.js" */

import { el } from "./dom.js";

export const form = /** @type {HTMLFormElement} */ (document.getElementById("ask"));

/** With no start, the end is read as `--at`, so that `03:12` means that minute. */
export function readForm() {
  const [verb, node, tuple, from, to] = ["verb", "node", "tuple", "from", "to"].map((name) =>
    field(name).value.trim(),
  );
  const kind = verb === "why-still" ? { verb: "why-not", gone: "true" } : { verb };
  const typed = {
    ...kind,
    node: verb === "find" ? "" : node,
    tuple,
    ...(from ? { from, to } : { at: to }),
  };
  return /** @type {Params} */ (
    Object.fromEntries(Object.entries(typed).filter(([, value]) => value))
  );
}

/** @param {Params} view */
export function fillForm({ verb = "why", gone, node, tuple, at, from, to = at }) {
  const values = {
    verb: gone ? "why-still" : verb,
    node,
    tuple,
    from: from === to ? "" : from,
    to,
  };
  for (const [name, value] of Object.entries(values)) field(name).value = value ?? "";
}

/** @param {Fleet} fleet */
export function offerNodes({ nodes }) {
  document
    .getElementById("nodes")
    ?.replaceChildren(...nodes.map(({ name }) => el("option", { value: name })));
}

/** @param {string} name */
function field(name) {
  return /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
}
