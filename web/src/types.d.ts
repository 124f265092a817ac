// The gateway's JSON, as far as the page reads it. docs/reference.md describes each field.

export type Status = "verified" | "unverified" | "faulty";

export interface Vertex {
  id: string;
  node: string;
  time: string;
  kind: string;
  tuple: string;
  before: string | null;
  rule: string | null;
  status: Status;
  reason: string | null;
  self_reported: boolean;
  /** Only causes and effects have it. */
  tested?: boolean;
  trigger: string | null;
  causes: string[];
  withdrawal?: boolean;
  runner_up?: { tuple: string; decided_by: string; status?: Status };
  live?: boolean;
  folded?: { changes: number; ids: string[] };
  folded_causes?: string[];
  behind?: string;
  observed?: { logged: string; found: boolean; guessed?: boolean; basis?: string };
}

export interface Change {
  id: string;
  time: string;
  change: "appear" | "flip" | "disappear";
  tuple: string;
  before: string | null;
}

export interface Burst {
  from: string;
  to: string;
  before: string | null;
  after: string | null;
  changes: number;
  first: string;
  last: string;
  cut?: boolean;
  causes: string[];
}

export interface Attempt {
  id: string;
  tuple: string;
  until: string;
  lapse?: string;
}

export interface Wait {
  node: string;
  peer?: string;
  kind: string;
  ms: number;
  vertex: string;
  from: string;
  work?: { tuple: string; records: number };
  self_reported?: boolean;
}

export interface Gap {
  node: string;
  under: string | null;
  reason: string;
  on_trigger_path: boolean;
  retry: boolean;
}

export interface Fault {
  node: string;
  kind: "lied" | "lost_data";
  offence: string;
  summary: string;
  statements: string[];
  on_trigger_path: boolean;
}

export interface Asked {
  verb: string;
  node: string | null;
  tuple: string | null;
  event: string | null;
  change: string | null;
  gone: boolean;
  burst?: boolean;
  from: string;
  to: string;
  lookback_ms: number;
}

export interface Answer {
  question: Asked;
  digest: string;
  complete: boolean;
  root: string | null;
  root_causes: string[];
  outcome: string | null;
  tuples: string[];
  nodes: string[];
  changes: Change[];
  change_count: number;
  more_changes: boolean;
  checked_from?: string;
  searched_from?: string;
  limits?: string[];
  unexplained?: string[];
  nearest: Change[];
  vertices: Vertex[];
  missing: Gap[];
  cut_off?: string[];
  faults: Fault[];
  known_liars?: Fault[];
  bursts?: Burst[];
  net_change?: Burst;
  more_bursts?: boolean;
  retries?: { vertex: string; earlier: Attempt[] }[];
  leads?: string[];
  in_flight?: { from: string; to: string; since: string }[];
  waits?: Wait[];
  waits_from?: string;
  more_waits?: boolean;
  lost?: string[];
  tainted?: string[];
  late: string[];
  seal: { height: number; horizon: string; roster: string };
  stats: { nodes: number; round_trips: number; bytes: number };
}

/** The reply to `format=page`. */
/** A line of the command's verdict. */
export interface Line {
  /** Empty if it goes on from the line before. */
  label: string;
  text: string;
  vertex: string | null;
  /** The command only counts it. */
  folded: boolean;
}

export interface Reply {
  lines: Line[];
  answer: Answer;
  deeds: string[];
  outcome: string | null;
  command: string;
  checked_by: string;
  evidence: { node: string; offence: string; text: string }[];
  saved: string;
  notes: string[];
  quarantined: string[];
}

export interface ChangedKey {
  node: string;
  tuple: string;
  count: number;
  last: string;
  until: string;
  self_reported: boolean;
  counted_by?: string;
}

export interface Changes {
  question: Asked;
  complete: boolean;
  keys: ChangedKey[];
  tuples: { tuple: string; count: number; nodes: number; busiest: ChangedKey }[];
  change_count: number;
  nodes_counted: number;
  nodes_changed: number;
  missing: Gap[];
  command: string;
  notes?: string[];
}

export interface Fleet {
  horizon: string;
  horizon_lag_ms: number;
  horizon_lead_ms: number;
  horizon_state: "current" | "stale" | "ahead";
  events: number;
  overdue: string[];
  late: string[];
  /** Why each overdue node that replied is not recording. */
  waiting: Record<string, string>;
  not_serving: string[];
  short_of_copies: string[];
  skewed: string[];
  lapsed_feeds?: { node: string; feed: string; until: string | null }[];
  faults: Fault[];
  /** Those under keys that their nodes no longer have. */
  former_faults?: Fault[];
  faults_complete: boolean;
  /** Nodes that are out, and whose logs a restore may have cut short. */
  cut_short: string[];
  conflicts?: { node: string; count: number }[];
  needs_recovery: string | null;
  nodes: {
    name: string;
    standing: "active" | "quarantined" | "retired";
    sealed_until: string | null;
  }[];
}

export interface Table {
  name: string;
  kind: string;
  key_columns: number;
  usage: string;
}

/** A question or a view, as in a URL. */
export type Params = Record<string, string>;

/** Shows a vertex's details, and the path through it. */
export type Select = (vertex: Vertex) => void;
