// The first page: how the cluster is, and who is proven at fault.

/** @import { Fault, Fleet } from "./types.js" */

import { download, linkTo } from "./api.js";
import { badge, el, facts, paged, section } from "./dom.js";
import { action, faultCard } from "./rows.js";
import { count, dated } from "./words.js";

const MAX_LAG_MS = 10_000;
const LISTED = 20;

/** @param {Fleet} fleet */
export function fleetPage(fleet) {
  const liars = fleet.faults.filter((fault) => fault.kind === "lied").length;
  const stalled = fleet.horizon_lag_ms > MAX_LAG_MS;
  const troubled = stalled || fleet.overdue.length > 0 || fleet.faults.length > 0;
  const tone = liars > 0 ? "faulty" : troubled ? "unverified" : "verified";
  const lag = `${(fleet.horizon_lag_ms / 1000).toFixed(1)} s behind now`;
  const summary = el(
    "section",
    { id: "fleet", class: `card ${tone}` },
    el(
      "h1",
      "",
      `${count(fleet.nodes.length, "node")}, ${liars > 0 ? count(liars, "proven liar") : "no proven liar"}`,
    ),
    el(
      "p",
      "muted",
      "Ask above about any node and tuple. A tuple’s key is enough, and _ matches anything.",
    ),
    facts([
      [
        "Sealed until",
        el(
          "span",
          "",
          `${dated(fleet.horizon)}, ${lag} `,
          stalled && badge("unverified", "stalled"),
        ),
      ],
      ["Events", fleet.events.toLocaleString("en")],
      ["Overdue", names(fleet.overdue)],
      ["Late", names(fleet.late)],
    ]),
  );
  if (fleet.faults.length === 0) return [summary];
  return [
    summary,
    section("faults", count(fleet.faults.length, "proven fault"), paged(fleet.faults, card)),
  ];
}

/** @param {Fault} fault */
function card(fault) {
  return faultCard(
    fault,
    action("Download evidence", () =>
      download(`faults/${encodeURIComponent(fault.node)}/${fault.kind}`),
    ),
    el(
      "a",
      { href: linkTo({ verb: "effects", node: fault.node }) },
      `What did ${fault.node} cause?`,
    ),
  );
}

/** @param {string[]} nodes */
function names(nodes) {
  const more = nodes.length > LISTED ? ` and ${nodes.length - LISTED} more` : "";
  return nodes.slice(0, LISTED).join(", ") + more || "none";
}
