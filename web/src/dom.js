// The only place where elements are made. Strings become text nodes, never markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number>} Attributes */

/** Control characters, and those that reorder text, could make one tuple look like another. */
const UNPRINTABLE = /[\p{Cc}\p{Bidi_Control}]/gu;
/** Such as `r-12`, which must not be split over two lines. */
const HYPHENATED = /(\b\w{1,16}-\w{1,8}\b)/;
const PAGE_ROWS = 25;

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {string | Attributes} attributes A string is the class.
 * @param {Child[]} children
 */
export function el(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Attributes} attributes @param {Child[]} children */
export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {string | Attributes} attributes @param {() => unknown} act @param {Child[]} children */
export function button(attributes, act, ...children) {
  const made = el("button", attributes, ...children);
  made.type = "button";
  made.addEventListener("click", act);
  return made;
}

/** @param {string} id @param {string} title @param {Child[]} children */
export function section(id, title, ...children) {
  return el("section", { id, class: "card" }, el("h2", "", title), ...children);
}

/** A status in a word, a sign and a colour. @param {string} tone @param {string} word */
export function badge(tone, word) {
  return el("span", `badge ${tone}`, word);
}

/** Terms with their values, leaving out those that have none. @param {[string, Child][]} pairs */
export function facts(pairs) {
  const given = pairs.filter(([, value]) => value);
  return el(
    "dl",
    "",
    ...given.flatMap(([term, value]) => [el("dt", "", term), el("dd", "", value)]),
  );
}

/** A stretch of a track, by its shares of the whole. @param {number} start @param {number} length */
export function bar(start, length) {
  const filled = el("span", "");
  filled.style.setProperty("--start", String(start));
  filled.style.setProperty("--length", String(length));
  return el("span", { class: "bar", "aria-hidden": "true" }, filled);
}

/**
 * The first few, and a button that shows or hides the rest. Nothing if there are none.
 * @param {Node[]} items
 * @param {number} first
 */
export function someOf(items, first, kind = "") {
  if (items.length === 0) return undefined;
  const made = el("div", kind);
  /** @param {boolean} isOpen @returns {HTMLElement | undefined} */
  const draw = (isOpen) => {
    const flip = () => draw(!isOpen)?.focus({ preventScroll: !isOpen });
    const label = isOpen ? "Show fewer" : `and ${(items.length - first).toLocaleString("en")} more`;
    const toggle = items.length > first ? button("link", flip, label) : undefined;
    made.replaceChildren(...items.slice(0, isOpen ? undefined : first), toggle ?? "");
    return toggle;
  };
  draw(false);
  return made;
}

/**
 * A list that makes only the rows that are asked for, however many items there are.
 * @template T
 * @param {T[]} items
 * @param {(item: T) => Child} row
 */
export function paged(items, row, first = PAGE_ROWS) {
  const list = el("ul", "rows");
  /** @param {number} rows */
  const extend = (rows) => {
    const shown = list.childElementCount;
    list.append(...items.slice(shown, shown + rows).map((item) => el("li", "", row(item))));
    const left = items.length - list.childElementCount;
    more.hidden = left === 0;
    more.textContent = `Show more (${left.toLocaleString("en")} left)`;
  };
  const more = button("link more", () => extend(4 * PAGE_ROWS));
  extend(first);
  return el("div", "", list, more);
}

/**
 * @template {Element} E
 * @param {E} element
 * @param {string | Attributes} attributes
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
  const named = typeof attributes === "string" ? { class: attributes } : attributes;
  for (const [name, value] of Object.entries(named)) {
    if (value !== "") element.setAttribute(name, String(value));
  }
  for (const child of children) {
    if (child) element.append(typeof child === "string" ? text(child, element) : child);
  }
  return element;
}

/** @param {string} content @param {Element} parent @returns {string | HTMLElement} */
function text(content, parent) {
  const parts = content.replace(UNPRINTABLE, "\ufffd").split(HYPHENATED);
  if (parts.length === 1 || parent instanceof SVGElement) return parts.join("");
  const line = el("span", "");
  for (const [at, part] of parts.entries()) {
    line.append(at % 2 ? Object.assign(el("span", "whole"), { textContent: part }) : part);
  }
  return line;
}

/** Names the tab after the page's heading. */
export function showTitle() {
  const title = document.querySelector("main h1")?.textContent;
  document.title = title ? `${title} · Inquest` : "Inquest";
}
