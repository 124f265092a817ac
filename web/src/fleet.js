// The first page: how the cluster is now, and who is proven at fault. It keeps itself up to date.

/** @import { Fault, Fleet, Table } from "./types.js" */

import { given, inClusterTime, linkTo } from "./address.js";
import { download, Problem, status, tables } from "./api.js";
import { badge, el, facts, paged, section, showTitle, someOf } from "./dom.js";
import { action, faultCard, nextStep } from "./rows.js";
import { clock, count, dated, duration, named } from "./words.js";

const REFRESH_MS = 2000;
/** A status that is older than this is not shown as the present. */
const FRESH_MS = 2 * REFRESH_MS;
const LISTED = 20;
/** In a fleet up to this size, each node's tile has its name on it. */
const NAMED_TILES = 150;

/**
 * @param {AbortSignal} signal Ends the updates.
 * @param {() => unknown} reopen Opens the page again, which asks for a token if it needs one.
 */
export async function fleetPage(signal, reopen) {
  let [fleet, program] = await Promise.all([status(signal), tables(signal)]);
  const [head, faults, nodes] = [new Part(), new Part(), new Part()];
  /** @type {Fleet | undefined} */
  let earlier;
  /** @type {Error | undefined} */
  let failure;
  let heardAt = Date.now();
  const draw = () => {
    const [states, ageMs] = [statesOf(fleet), Date.now() - heardAt];
    const silence = `nothing has been heard for ${Math.round(ageMs / 1000)} s`;
    const trouble = failure?.message ?? (ageMs > FRESH_MS ? silence : undefined);
    head.show([heardAt, trouble], () => summary(fleet, states, earlier, trouble));
    faults.show([fleet.faults, fleet.former_faults, barred(fleet)], () => provenFaults(fleet));
    nodes.show([[...states], troubles(fleet), fleet.waiting], () => nodeMap(fleet, states));
    if (head.element.isConnected) showTitle();
  };
  const refresh = async () => {
    if (!document.hidden) {
      try {
        [earlier, fleet, failure] = [fleet, await status(signal), undefined];
        heardAt = Date.now();
      } catch (error) {
        if (error instanceof Problem && error.cause === "token") return reopen();
        [earlier, failure] = [undefined, /** @type {Error} */ (error)];
      }
      draw();
    }
    if (!signal.aborted) setTimeout(refresh, REFRESH_MS);
  };
  draw();
  setTimeout(refresh, REFRESH_MS);
  const ageing = setInterval(draw, FRESH_MS / 8);
  signal.addEventListener("abort", () => clearInterval(ageing));
  document.addEventListener("visibilitychange", draw, { signal });
  return [head.element, firstQuestions(program), nodes.element, faults.element];
}

/** Redrawn only when what it shows has changed, so that it keeps its focus and what was unfolded. */
class Part {
  element = el("div", "slot");
  #shown = "";

  /** @param {unknown} content @param {() => Node | false} draw */
  show(content, draw) {
    const text = JSON.stringify(content);
    if (text !== this.#shown) this.element.replaceChildren(draw() || "");
    this.#shown = text;
  }
}

/** What is wrong with each node, the worst thing only. @param {Fleet} fleet */
function statesOf(fleet) {
  const states = new Map(fleet.nodes.map(({ name }) => [name, ""]));
  for (const [state, names] of troubles(fleet)) for (const name of names) states.set(name, state);
  return states;
}

/** Each state with its nodes, the worst last. @param {Fleet} fleet @returns {[string, string[]][]} */
function troubles(fleet) {
  return [
    ["skewed", fleet.skewed],
    ["late", fleet.late],
    ["short of copies", fleet.short_of_copies],
    ["silent", fleet.not_serving],
    ["overdue", fleet.overdue],
    ["lost data", atFault(fleet, "lost_data")],
    ["lied", atFault(fleet, "lied")],
    ["quarantined", barred(fleet)],
    ["retired", fleet.nodes.filter((n) => n.standing === "retired").map((n) => n.name)],
  ];
}

/**
 * @param {Fleet} fleet
 * @param {Map<string, string>} states
 * @param {Fleet | undefined} earlier
 * @param {string | undefined} failure Why `fleet` may be out of date.
 */
function summary(fleet, states, earlier, failure) {
  const liars = atFault(fleet, "lied");
  const isKnown = fleet.faults_complete && !failure;
  const isStale = fleet.horizon_state !== "current" || Boolean(failure);
  const isTroubled =
    isStale ||
    !isKnown ||
    Boolean(fleet.needs_recovery) ||
    [fleet.overdue, fleet.not_serving, fleet.short_of_copies, fleet.faults].flat().length > 0 ||
    [fleet.lapsed_feeds ?? [], fleet.conflicts ?? [], fleet.cut_short].flat().length > 0 ||
    Object.keys(fleet.waiting).length > 0;
  const isLoose = liars.some((name) => states.get(name) === "lied");
  const tone = isLoose ? "faulty" : isTroubled ? "unverified" : "verified";
  const proven = count(liars.length, "proven liar");
  const known = liars.length > 0 ? proven : "no proven liar";
  const unknown = liars.length > 0 ? `at least ${proven}` : "liars unknown";
  const elapsed = earlier ? Date.parse(fleet.horizon) - Date.parse(earlier.horizon) : 0;
  const rate =
    earlier && elapsed > 0 && Math.round(((fleet.events - earlier.events) * 1e3) / elapsed);
  const lag =
    fleet.horizon_state === "ahead"
      ? `${duration(fleet.horizon_lead_ms)} ahead of now`
      : `${duration(fleet.horizon_lag_ms)} behind now`;
  const unfed = named((fleet.lapsed_feeds ?? []).map(({ node }) => node));
  return el(
    "section",
    { id: "fleet", class: `card ${tone}` },
    el("h1", "", `${count(fleet.nodes.length, "node")}, ${isKnown ? known : unknown}`),
    failure && el("p", "warning", `Out of date: ${failure}. Still trying.`),
    !failure &&
      !fleet.faults_complete &&
      el("p", "warning", "Too few notaries replied, so more faults may be proven."),
    fleet.cut_short.length > 0 &&
      el("p", "warning", `Writes may be missing from the log of ${fleet.cut_short.join(", ")}.`),
    ...(fleet.conflicts ?? []).map((it) =>
      el(
        "p",
        "warning",
        `Two histories have written ${count(it.count, "key")} at ${it.node}. See inquest status.`,
      ),
    ),
    unfed !== "" && el("p", "warning", `A feed has stopped, or is behind, at ${unfed}.`),
    fleet.needs_recovery && el("p", "warning", fleet.needs_recovery),
    el(
      "div",
      "figures",
      figure(
        "Sealed until",
        `${clock(fleet.horizon)} UTC`,
        failure ? "when last heard" : lag,
        isStale,
      ),
      figure(
        "Events",
        fleet.events.toLocaleString("en"),
        rate ? `${count(rate, "event")} a second` : "",
      ),
      figure("Overdue", count(fleet.overdue.length, "node"), "", fleet.overdue.length > 0),
      figure("Quarantined", count(barred(fleet).length, "node"), ""),
    ),
    fleet.horizon_state === "stale" &&
      el(
        "p",
        "",
        badge("unverified", "stalled"),
        ` Nothing after ${dated(fleet.horizon)} can be asked.`,
      ),
  );
}

/** @param {string} label @param {string} value @param {string} remark */
function figure(label, value, remark, isAmiss = false) {
  const parts = [el("small", "", label), el("strong", "", value), el("small", "", remark)];
  return el("div", isAmiss ? "warning" : "", ...parts);
}

/** For someone who knows only that something is wrong. @param {Table[]} program */
function firstQuestions(program) {
  /** @param {string} tuple @param {string} text */
  const link = (tuple, text) => {
    const href = linkTo({ verb: "changes", tuple, at: "sealed", typed_to: "now" });
    return el("a", { class: "chip", href }, text);
  };
  const results = program.filter((table) => table.kind === "derived" && table.key_columns === 1);
  return section(
    "start",
    "Where to start",
    el(
      "p",
      "muted",
      "Paste a prefix, an address or a job into the box above, or look at the last ten minutes.",
    ),
    el(
      "p",
      "actions",
      link("_", "What was changed or reset?"),
      ...results.map(({ name }) => link(name, `Where is “${name}” flapping?`)),
    ),
  );
}

/** @param {Fleet} fleet */
function provenFaults(fleet) {
  const [out, former] = [barred(fleet), fleet.former_faults ?? []];
  /** @param {Fault} fault */
  const card = (fault) => {
    const isFormer = former.includes(fault);
    const path = `faults/${encodeURIComponent(fault.node)}/${fault.kind}${isFormer ? ".former" : ""}`;
    if (isFormer) {
      const remark = el("span", "muted", `Under a key that ${fault.node} no longer has.`);
      return faultCard(
        fault,
        action("Download evidence", () => download(path)),
        remark,
      );
    }
    const href = linkToEffects(fault.node, fleet);
    const made = faultCard(
      fault,
      action("Download evidence", () => download(path)),
      el("a", { href }, `What did ${fault.node} cause?`),
    );
    if (fault.kind === "lied") made.append(nextStep(fault.node, out.includes(fault.node)));
    return made;
  };
  const ranked = fleet.faults.toSorted((a, b) => +out.includes(a.node) - +out.includes(b.node));
  ranked.push(...former);
  const title = count(ranked.length, "proven fault");
  return ranked.length > 0 && section("faults", title, paged(ranked, card, 3));
}

/** The log of a node that is out has ended, so the question is about then. @param {string} node @param {Fleet} fleet */
export function linkToEffects(node, fleet) {
  const ended = fleet.nodes.find(({ name, standing }) => name === node && standing !== "active");
  return linkTo(inClusterTime(given({ verb: "effects", node, at: ended?.sealed_until })));
}

/** @param {Fleet} fleet @param {Map<string, string>} states */
function nodeMap(fleet, states) {
  /** @param {string} node */
  const href = (node) => linkTo({ verb: "changes", node, at: "sealed", typed_to: "now" });
  const isNamed = states.size <= NAMED_TILES;
  const tiles = [...states].map(([node, state]) => {
    const title = state ? `${node}: ${state}` : node;
    return el("a", { href: href(node), title, "data-state": state, tabindex: -1 }, isNamed && node);
  });
  /** @param {[string, string[]]} trouble @returns {[string, Node | undefined]} */
  const listed = ([state, names]) => {
    const links = names.map((node) => el("a", { href: href(node) }, node));
    return [state[0]?.toUpperCase() + state.slice(1), someOf(links, LISTED, "names")];
  };
  const map = el(
    "div",
    { class: isNamed ? "tiles named" : "tiles", "aria-hidden": "true" },
    ...tiles,
  );
  const reasons = Object.entries(fleet.waiting).map(([node, why]) =>
    el("p", "", `${node}: ${why}`),
  );
  const lists = facts([
    ...troubles(fleet).reverse().map(listed),
    ["Not recording", someOf(reasons, 3)],
  ]);
  return section("nodes-map", "Nodes", map, lists);
}

/** @param {Fleet} fleet @param {Fault["kind"]} kind */
function atFault(fleet, kind) {
  return fleet.faults.filter((fault) => fault.kind === kind).map((fault) => fault.node);
}

/** @param {Fleet} fleet */
function barred(fleet) {
  return fleet.nodes.filter((node) => node.standing === "quarantined").map((node) => node.name);
}
