// A path in order of time, top to bottom, with a lane for each node.

/** @import { Graph } from "./graph.js" */
/** @import { Gap, Select, Vertex } from "./types.js" */

import { button, el, section, svg } from "./dom.js";
import { gapRow, vertexRow } from "./rows.js";
import { count, table } from "./words.js";

/** The height of `.lanes .row` in style.css. */
const ROW_PX = 44;
const HEAD_PX = 46;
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
    this.element = section("path", TITLE, option, this.#body);
  }

  /** Marks `vertex`, and changes to its path if it is not on this one. @param {Vertex} vertex */
  show(vertex) {
    if (!this.#path.includes(vertex)) this.#path = this.graph.pathThrough(vertex);
    this.#wanted.selected = vertex;
    const title = this.graph.isTriggerPath(this.#path)
      ? TITLE
      : "Path through a standing condition";
    this.element.querySelector("h2")?.replaceChildren(title);
    this.#draw();
  }

  #draw() {
    const hadFocus = this.#body.contains(document.activeElement);
    /** A log that many steps need is drawn as missing once. @type {Set<string>} */
    const drawn = new Set();
    const rows = this.graph.fold(this.#path, this.#wanted).flatMap((row) => this.#rows(row, drawn));
    this.#body.replaceChildren(
      picture(rows),
      el("div", "steps", ...rows.map((row) => row.element)),
    );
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

/** The rows beside it say the same in words. @param {Row[]} rows */
function picture(rows) {
  const nodes = [...new Set(rows.flatMap((row) => row.node ?? []))];
  const lanePx = LANE_PX * Math.min(1, WIDE_LANES / nodes.length);
  const x = (/** @type {string} */ node) => LANE_PX / 2 + nodes.indexOf(node) * lanePx;
  const [width, height] = [(nodes.length + 1) * lanePx, HEAD_PX + rows.length * ROW_PX];
  const [lanes, links, dots] = [svg("g", {}), svg("g", {}), svg("g", {})];
  for (const node of nodes) {
    lanes.append(svg("path", { class: "lane", d: `M${x(node)} ${HEAD_PX}V${height}` }));
    const transform = `translate(${x(node)} ${HEAD_PX - 6}) rotate(-50)`;
    if (nodes.length <= 2 * WIDE_LANES) lanes.append(svg("text", { transform }, node));
  }
  /** Where the line has got to, and whether it has skipped anything since. */
  let [last, broken] = ["", false];
  for (const [at, { node, vertex }] of rows.entries()) {
    if (node === undefined) {
      broken = true;
      continue;
    }
    const [cx, cy] = [x(node), HEAD_PX + (at + 0.5) * ROW_PX];
    dots.append(svg("circle", { class: vertex?.status ?? "missing", cx, cy, r: 6 }));
    if (!vertex) continue;
    if (last)
      links.append(
        svg("path", { class: broken ? "edge broken" : "edge", d: `M${last}L${cx} ${cy}` }),
      );
    [last, broken] = [`${cx} ${cy}`, false];
  }
  return svg("svg", { width, height, "aria-hidden": "true" }, lanes, links, dots);
}
