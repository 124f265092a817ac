// Requests to the gateway that served the page.

/** @import { Asked, Fleet, Params, Reply } from "./types.js" */

const TOKEN = "inquest-token";

/** A refusal, with the gateway's word for its cause and a likely fix. */
export class Problem extends Error {
  /** @param {{cause: string, error: string, fix: string}} said */
  constructor({ cause, error, fix }) {
    super(error, { cause });
    this.fix = fix;
  }
}

/** Kept for this tab only, and never put in a link. @param {string} token */
export function useToken(token) {
  sessionStorage.setItem(TOKEN, token.replace(/[^!-~]/g, ""));
}

/** @param {Params} question @param {AbortSignal} signal @returns {Promise<Reply>} */
export async function ask(question, signal) {
  const reply = await (await get(pathOf(question, "page"), signal)).json();
  return { ...reply, answer: JSON.parse(reply.saved) };
}

/** @param {AbortSignal} [signal] @returns {Promise<Fleet>} */
export async function status(signal) {
  return (await get("status", signal)).json();
}

/** @param {Params} question @param {string} format */
export function pathOf({ verb = "why", ...parameters }, format) {
  return `${encodeURIComponent(verb)}?${new URLSearchParams({ ...parameters, format })}`;
}

/** The parameters that ask exactly this question again, at any later time. @param {Asked} asked */
export function exactly({ verb, node, tuple, event, change, gone, from, to, lookback_ms }) {
  const about = event ? { event } : { node, tuple, change, gone, from, to };
  const pairs = Object.entries({ verb, ...about, lookback: `${lookback_ms}ms` });
  return Object.fromEntries(pairs.filter(([, value]) => value).map(([k, v]) => [k, String(v)]));
}

/** @param {Params} view */
export function linkTo(view) {
  return `#${new URLSearchParams(view)}`;
}

/** A plain link could not carry the token. @param {string} path */
export async function download(path) {
  const response = await get(path);
  const name = response.headers.get("content-disposition")?.match(/"(.+)"/)?.[1];
  save(name ?? "answer", await response.blob());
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
async function get(path, signal) {
  const token = sessionStorage.getItem(TOKEN);
  const headers = new Headers(token ? { authorization: `Bearer ${token}` } : {});
  const silent = { cause: "silent", error: "the gateway did not answer" };
  const fix = "check that `inquest serve` is running, and ask again";
  const response = await fetch(`api/${path}`, { headers, signal }).catch(() => undefined);
  if (response?.ok) return response;
  throw new Problem((await response?.json().catch(() => undefined)) ?? { ...silent, fix });
}
