// A path in order of time, top to bottom, with a lane for each node.

/** @import { Graph } from "./graph.js" */
/** @import { Gap, Select, Vertex } from "./types.js" */

import { button, el, section, svg } from "./dom.js";
import { gapRow, vertexRow } from "./rows.js";
import { count, table } from "./words.js";

const LANE_PX = 26;
/** Past this many lanes they get narrower, and past twice as many they lose their names. */
const WIDE_LANES = 12;
const UNFOLD_STEPS = 20;
const GAPS_IN_PLACE = 3;
const TITLE = "Trigger path";

/** @typedef {{element: HTMLElement, node?: string, vertex?: Vertex}} Row */

export class Lanes {
  #body = el("div", "lanes");
  /** @type {Vertex[]} */
  #path = [];
  /** The vertex whose path is shown. @type {Vertex | undefined} */
  through;
  // `messages` shows each hop's send and receive. It is off because verified ones hide the steps
  // that decide. Turn it on to see when a message left and arrived. The gain was not measured, and
  // it has no journal entry.
  /** @type {Parameters<Graph["fold"]>[1]} */
  #wanted = { opened: new Set(), messages: false };

  /** @param {Graph} graph @param {Select} select */
  constructor(graph, select) {
    this.graph = graph;
    this.select = select;
    const toggle = el("input", { type: "checkbox" });
    toggle.addEventListener("change", () => {
      this.#wanted.messages = toggle.checked;
      this.#draw();
    });
    const option = el("label", "option", toggle, " Show verified sends and receives");
    this.element = section(
      "path",
      TITLE,
      el("p", "actions", ...this.#trails(), option),
      this.#body,
    );
  }

  /** Marks `vertex`, and changes to its path if it is not on this one. @param {Vertex} vertex */
  show(vertex) {
    if (!this.#path.includes(vertex)) {
      this.through = vertex;
      this.#path = this.graph.pathThrough(vertex);
    }
    this.#wanted.selected = vertex;
    const isLead = this.graph.answer.leads?.includes(this.#path[0]?.id ?? "");
    const other = isLead ? "Path from a lead" : "Path through a standing condition";
    const title = this.graph.isTriggerPath(this.#path) ? TITLE : other;
    this.element.querySelector("h2")?.replaceChildren(title);
    this.#draw();
  }

  /** A burst has two trails: that of its first change, and that of its last. */
  #trails() {
    const [burst] = this.graph.answer.bursts ?? [];
    const [first, last] = [this.graph.get(burst?.first), this.graph.get(burst?.last)];
    if (!first || !last || first === last || !burst?.before || !burst.after) return [];
    /** @param {Vertex} vertex @param {string} text */
    const trail = (vertex, text) => {
      const show = () => {
        this.#path = [];
        this.select(vertex);
      };
      return button("chip", show, text);
    };
    return [trail(first, "Why the old value ended"), trail(last, "Why the new value holds")];
  }

  #draw() {
    const hadFocus = this.#body.contains(document.activeElement);
    /** A log that many steps need is drawn as missing once. @type {Set<string>} */
    const drawn = new Set();
    const rows = this.graph.fold(this.#path, this.#wanted).flatMap((row) => this.#rows(row, drawn));
    this.#body.replaceChildren(...withLanes(rows, this.graph), this.#foldAgain() ?? "");
    const marked = rows.find((row) => row.vertex === this.#wanted.selected)?.element;
    marked?.setAttribute("aria-current", "true");
    if (hadFocus) marked?.focus({ preventScroll: true });
  }

  /** @param {Vertex | Vertex[]} row @param {Set<string>} drawn @returns {Row[]} */
  #rows(row, drawn) {
    if (Array.isArray(row)) return [{ element: this.#folded(row) }];
    const isNew = (/** @type {Gap} */ gap) => row === this.#wanted.selected || !drawn.has(gap.node);
    const gaps = this.graph.gapsUnder(row).filter(isNew).slice(0, GAPS_IN_PLACE);
    for (const gap of gaps) drawn.add(gap.node);
    const step = { element: vertexRow(this.graph, row, this.select), node: row.node, vertex: row };
    const missing = gaps.map((gap) => ({ element: gapRow(gap), node: gap.node }));
    return this.graph.isForward ? [step, ...missing] : [...missing, step];
  }

  #foldAgain() {
    const fold = () => {
      this.#wanted.opened.clear();
      this.#draw();
    };
    const isUnfolded = this.#path.some((vertex) => this.#wanted.opened.has(vertex));
    return isUnfolded ? button("link more", fold, "Fold again") : undefined;
  }

  /** @param {Vertex[]} run */
  #folded(run) {
    const unfold = () => {
      for (const vertex of run.slice(0, UNFOLD_STEPS)) this.#wanted.opened.add(vertex);
      this.#draw();
    };
    const nodes = count(new Set(run.map((vertex) => vertex.node)).size, "node");
    const tables = [...new Set(run.map((vertex) => table(vertex.tuple)))].slice(0, 5).join(", ");
    const flawed = run.filter((vertex) => vertex.status !== "verified").length;
    const trust = flawed > 0 ? `${flawed.toLocaleString("en")} not verified` : "all verified";
    const text = `${count(run.length, "step")} on ${nodes} folded (${tables}), ${trust}`;
    return button("row folded", unfold, el("span", "deed", text), el("span", "link", "Unfold"));
  }
}

/**
 * Gives each row its own piece of the picture, so that a row can be as tall as its text.
 * @param {Row[]} rows @param {Graph} graph
 */
function withLanes(rows, graph) {
  const nodes = [...new Set(rows.flatMap((row) => row.node ?? []))];
  const lanePx = LANE_PX * Math.min(1, WIDE_LANES / nodes.length);
  const x = (/** @type {string} */ node) => LANE_PX / 2 + nodes.indexOf(node) * lanePx;
  /** @param {Element[]} shapes @param {HTMLElement} [beside] */
  const line = (shapes, beside) => {
    const piece = el("div", { class: "piece", "aria-hidden": "true" }, svg("svg", {}, ...shapes));
    piece.style.width = `${(nodes.length + 1) * lanePx}px`;
    return el("div", beside ? "step" : "step lane-names", piece, beside);
  };
  /** @param {string} kind @param {number} x1 @param {string} y1 @param {number} x2 @param {string} y2 */
  const stroke = (kind, x1, y1, x2, y2) => svg("line", { class: kind, x1, y1, x2, y2 });
  const steps = [...rows.entries()].filter(([, row]) => row.vertex);
  /** Where the path crosses the top of each row, and whether it skips rows there. */
  const crossings = new Map();
  for (const [index, [end, { node = "" }]] of steps.entries()) {
    const [start, earlier] = steps[index - 1] ?? [end, {}];
    const [from, to] = [x(earlier.node ?? node), x(node)];
    const kind = end - start > 1 || graph.isLoose(earlier.vertex) ? "edge broken" : "edge";
    for (let at = start + 1; at <= end; at++) {
      crossings.set(at, { kind, x: from + ((to - from) * (at - start - 0.5)) / (end - start) });
    }
  }
  const pieces = rows.map(({ element, node, vertex }, at) => {
    const shapes = nodes.map((lane) => stroke("lane", x(lane), "0", x(lane), "100%"));
    const [top, bottom] = [crossings.get(at), crossings.get(at + 1)];
    const middle = vertex && node ? x(node) : (top?.x + bottom?.x) / 2;
    if (top) shapes.push(stroke(top.kind, top.x, "0", middle, "50%"));
    if (bottom) shapes.push(stroke(bottom.kind, middle, "50%", bottom.x, "100%"));
    const dot = { class: vertex?.status ?? "missing", cx: x(node ?? ""), cy: "50%", r: 6 };
    return line(node ? [...shapes, svg("circle", dot)] : shapes, element);
  });
  const name = (/** @type {string} */ node) =>
    svg("text", { transform: `translate(${x(node)} 34) rotate(-50)` }, node);
  return [line(nodes.length <= 2 * WIDE_LANES ? nodes.map(name) : []), ...pieces];
}
