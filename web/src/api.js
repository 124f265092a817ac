// Requests to the gateway that served the page.

/** @import { Changes, Fleet, Params, Reply, Table } from "./types.js" */

const TOKEN = "inquest-token";
/** While a request is out, the gateway must show this often that it is alive. */
const PULSE_MS = 4000;
const LONGEST_MS = 300_000;
const RUNNING = "check that the gateway is running, and ask again";

/** A refusal, with the gateway's word for its cause and a likely fix. */
export class Problem extends Error {
  /** @param {{cause: string, error: string, fix: string, meant?: string, lacks?: string}} said */
  constructor({ cause, error, fix, meant, lacks }) {
    super(error, { cause });
    this.fix = fix;
    this.meant = meant;
    this.lacks = lacks;
  }
}

/** Kept for this tab only, and never put in a link. @param {string} token */
export function useToken(token) {
  sessionStorage.setItem(TOKEN, token.replace(/[^!-~]/g, ""));
}

/** @param {Params} question @param {AbortSignal} signal @returns {Promise<Reply>} */
export async function ask({ verb = "why", ...parameters }, signal) {
  const query = new URLSearchParams({ ...parameters, format: "page" });
  const reply = await json(`${encodeURIComponent(verb)}?${query}`, signal);
  return { ...reply, answer: JSON.parse(reply.saved) };
}

/** @param {Params} parameters @param {AbortSignal} signal @returns {Promise<Changes>} */
export function changes(parameters, signal) {
  return json(`changes?${new URLSearchParams(parameters)}`, signal);
}

/** @param {AbortSignal} [signal] @returns {Promise<Fleet>} */
export function status(signal) {
  return json("status", signal);
}

/** @param {AbortSignal} [signal] @returns {Promise<Table[]>} */
export async function tables(signal) {
  return (await json("tables", signal)).tables;
}

/** A plain link could not carry the token. @param {string} path @param {string} [body] */
export async function download(path, body) {
  const { headers, content } = await request(path, body ? { method: "POST", body } : {});
  save(headers.get("content-disposition")?.match(/"(.+)"/)?.[1] ?? "answer", content);
}

/** @param {string} name @param {Blob} content */
export function save(name, content) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(content);
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}

/** @param {string} path @param {AbortSignal} [signal] */
async function json(path, signal) {
  return JSON.parse(await (await request(path, { signal })).content.text());
}

/** @param {string} path @param {RequestInit} options */
async function request(path, options) {
  const token = sessionStorage.getItem(TOKEN);
  const headers = new Headers(token ? { authorization: `Bearer ${token}` } : {});
  const hung = new AbortController();
  const pulse = setInterval(() => {
    fetch("ready", { signal: AbortSignal.timeout(PULSE_MS) }).catch(() => hung.abort());
  }, PULSE_MS);
  const limits = [hung.signal, AbortSignal.timeout(LONGEST_MS), options.signal ?? []].flat();
  const { response, content } = await fetch(`api/${path}`, {
    ...options,
    headers,
    signal: AbortSignal.any(limits),
  })
    .then(async (response) => ({ response, content: await response.blob() }))
    .catch(() => {
      throw new Problem({ cause: "silent", error: "the gateway did not answer", fix: RUNNING });
    })
    .finally(() => clearInterval(pulse));
  if (response.ok) return { headers: response.headers, content };
  const said = await new Response(content).json().catch(() => undefined);
  if (said?.cause) throw new Problem(said);
  const error = `a proxy in front of the gateway replied ${response.status}`;
  throw new Problem({ cause: "proxy", error, fix: RUNNING });
}
