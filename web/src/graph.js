// Finding ways through an answer, and folding them. Nothing here touches the document.

/** @import { Gap, Reply, Vertex } from "./types.js" */

/** The most places on a path that stay unfolded because something is wrong there. */
const MAX_PINS = 30;
/** How many steps are shown on each side of such a place, and at each end. */
const CONTEXT = 3;

export class Graph {
  /** @type {Map<string, number>} */
  #index = new Map();
  /** For each vertex, the effect that leads to the root. @type {Map<string, Vertex>} */
  #towardRoot = new Map();
  /** @type {Map<string | null, Gap[]>} */
  #gaps = new Map();

  /** @param {Reply} reply */
  constructor(reply) {
    this.reply = reply;
    this.answer = reply.answer;
    for (const [at, vertex] of this.answer.vertices.entries()) this.#index.set(vertex.id, at);
    for (const gap of this.answer.missing) {
      if (!this.#gaps.get(gap.under)?.push(gap)) this.#gaps.set(gap.under, [gap]);
    }
    this.root = this.get(this.answer.root);
    this.isForward = this.answer.question.verb === "effects";
    const { bursts = [], net_change } = this.answer;
    /** The changes that a `why` explains first. */
    this.explained = net_change ?? bursts[0];
    if (this.isForward) return;
    const net = net_change ? [net_change.first, net_change.last] : [];
    const firsts = this.all([...net, ...bursts.map((burst) => burst.first)]);
    const behind = this.answer.vertices.filter((vertex) => vertex.behind);
    // A rerun links a lead straight to the question. The steps that it set off tell more.
    const triggers = new Set(this.answer.vertices.map((vertex) => vertex.trigger));
    const isPassed = (/** @type {Vertex} */ v) => triggers.has(v.id) && v.trigger === null;
    const starts = behind.filter((vertex) => !isPassed(vertex));
    const link = (/** @type {Vertex} */ v) => this.#towardRoot.set(v.id, this.get(v.behind) ?? v);
    starts.forEach(link);
    this.#spreadFrom([...firsts, this.root ?? [], ...starts].flat());
    const unreached = behind.filter((vertex) => !this.#towardRoot.has(vertex.id));
    unreached.forEach(link);
    this.#spreadFrom(unreached);
  }

  /** @param {string | null | undefined} id */
  get(id) {
    return this.answer.vertices[this.#index.get(id ?? "") ?? -1];
  }

  /** @param {string[]} ids */
  all(ids) {
    return ids.flatMap((id) => this.get(id) ?? []);
  }

  /** What the node did, to follow its name. @param {Vertex} vertex */
  deed(vertex) {
    return this.reply.deeds[this.#index.get(vertex.id) ?? -1] ?? vertex.tuple;
  }

  /** @param {Vertex} vertex */
  gapsUnder(vertex) {
    return this.#gaps.get(vertex.id) ?? [];
  }

  /** Whether its path goes on by `behind`, and not by an edge. @param {Vertex} [vertex] */
  isLoose(vertex) {
    return Boolean(vertex?.behind && this.#towardRoot.get(vertex.id)?.id === vertex.behind);
  }

  /** The vertex whose path best tells the story. */
  lead() {
    const { vertices, root_causes } = this.answer;
    if (this.isForward) {
      const { tainted = [], lost = [] } = this.answer;
      const harmed = this.all(tainted.length > 0 ? tainted : lost);
      return (harmed.length > 0 ? harmed : vertices).findLast((vertex) => !isMessage(vertex));
    }
    const { before, first, last } = this.explained ?? {};
    if (this.root?.kind !== "absent") return this.get(before ? first : last) ?? this.root;
    return this.get(root_causes[0]) ?? vertices.find((v) => v.status === "faulty") ?? this.root;
  }

  /** From what first set `vertex` off, through it, to the question. @param {Vertex} vertex */
  pathThrough(vertex) {
    const seen = new Set([vertex]);
    /** @param {(at: Vertex) => Vertex | undefined} step */
    const follow = (step) => {
      const chain = [];
      for (let at = step(vertex); at && !seen.has(at); at = step(at)) {
        seen.add(at);
        chain.push(at);
      }
      return chain;
    };
    const after = follow((at) => this.#towardRoot.get(at.id));
    const before = follow((at) => this.get(at.trigger ?? (this.isForward ? at.causes[0] : null)));
    return before.reverse().concat(vertex, after);
  }

  /** Whether each step set off the next, or is why it never happened. @param {Vertex[]} path */
  isTriggerPath(path) {
    return path
      .slice(1)
      .every((next, at) => next.kind === "absent" || next.trigger === path[at]?.id);
  }

  /**
   * The rows of a path: a vertex, or a run of vertices that is folded. Both ends are kept, and so
   * is each place where the status changes, something is missing, or the reader has asked to see.
   * @param {Vertex[]} path
   * @param {{opened: Set<Vertex>, messages: boolean, selected?: Vertex}} wanted
   * @returns {(Vertex | Vertex[])[]}
   */
  fold(path, { opened, messages, selected }) {
    /** @param {Vertex} vertex @param {number} at */
    const isFlaw = (vertex, at) =>
      this.gapsUnder(vertex).length > 0 ||
      this.#isLongWait(vertex) ||
      [path[at - 1], path[at + 1]].some((next) => next && next.status !== vertex.status);
    const pins = new Set([path[0], path.at(-1), selected, ...path.filter(isFlaw).slice(-MAX_PINS)]);
    const isQuiet = (/** @type {Vertex} */ v) => isMessage(v) && v.status === "verified";
    const steps = path.filter((vertex) => messages || pins.has(vertex) || !isQuiet(vertex));
    /** @type {(Vertex | Vertex[])[]} */
    const rows = [];
    for (const [at, step] of steps.entries()) {
      const near = steps.slice(Math.max(0, at - CONTEXT), at + CONTEXT + 1);
      const last = rows.at(-1);
      if (opened.has(step) || near.some((vertex) => pins.has(vertex))) rows.push(step);
      else if (Array.isArray(last)) last.push(step);
      else rows.push([step]);
    }
    return rows.flatMap((row) => (Array.isArray(row) && row.length < CONTEXT ? row : [row]));
  }

  /** @param {Vertex} vertex */
  #isLongWait(vertex) {
    return this.answer.waits?.slice(0, CONTEXT).some((wait) => wait.vertex === vertex.id);
  }

  /** Breadth first, but along each trigger chain to its end before any standing condition. @param {Vertex[]} starts */
  #spreadFrom(starts) {
    const queue = [...starts];
    /** @param {string | null} id @param {Vertex} effect */
    const reach = (id, effect) => {
      const cause = this.get(id);
      if (!cause || cause === this.root || this.#towardRoot.has(cause.id)) return undefined;
      this.#towardRoot.set(cause.id, effect);
      queue.push(cause);
      return cause;
    };
    for (const vertex of queue) {
      /** @type {Vertex | undefined} */
      let at = vertex;
      while (at) at = reach(at.trigger, at);
      for (const id of vertex.causes) reach(id, vertex);
    }
  }
}

/** @param {Vertex} vertex */
export function isMessage(vertex) {
  return vertex.kind === "send" || vertex.kind === "receive";
}

/** @param {Vertex} vertex */
export function isGone(vertex) {
  return vertex.withdrawal || vertex.kind === "disappear" || vertex.kind === "retract";
}

/** Whether it is named as a cause or an effect without having passed its test. @param {Vertex} vertex */
export function isUntested(vertex) {
  return vertex.tested === false;
}
