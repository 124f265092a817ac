// The gateway's JSON, as far as the page reads it. docs/questions.md describes each field.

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
  trigger: string | null;
  causes: string[];
  withdrawal?: boolean;
  runner_up?: { tuple: string; decided_by: string };
  live?: boolean;
}

export interface Change {
  id: string;
  time: string;
  change: "appear" | "flip" | "disappear";
  tuple: string;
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
  searched_from?: string;
  nearest: Change[];
  vertices: Vertex[];
  missing: Gap[];
  faults: Fault[];
  late: string[];
  seal: { height: number; horizon: string; roster: string };
  stats: { nodes: number; round_trips: number; bytes: number };
}

/** The reply to `format=page`. */
export interface Reply {
  answer: Answer;
  deeds: string[];
  outcome: string | null;
  command: string;
  checked_by: string;
  evidence: { node: string; offence: string; text: string }[];
  saved: string;
  notes: string[];
}

export interface Fleet {
  horizon: string;
  horizon_lag_ms: number;
  events: number;
  overdue: string[];
  late: string[];
  faults: Fault[];
  nodes: { name: string }[];
}

/** A question or a view, as in a URL. */
export type Params = Record<string, string>;

/** Shows a vertex's details, and the path through it. */
export type Select = (vertex: Vertex) => void;
