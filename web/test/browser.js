// A fresh tab for each test, which fails if the page breaks a rule. Importing this sets that up.

/** @import { Browser, Page } from "playwright-core" */
/** @import { Lab } from "./lab.js" */
/** @import { Params } from "../src/types.js" */

import assert from "node:assert/strict";
import { after, afterEach, beforeEach } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launchBrowser, PATIENCE_MS } from "./lab.js";

/** A test that reads the page straight after a click then fails every time, and not now and then. */
const HASHCHANGE_DELAY_MS = 700;

/** @type {Browser} */
const browser = await launchBrowser();
/** @type {Page} */
export let page;
/** Script errors, breaches of the content policy, dialogs, and requests to anywhere else. @type {string[]} */
export let offences;

after(() => browser.close());

beforeEach(async () => {
  offences = [];
  page = await browser.newPage({ viewport: { width: 1400, height: 900 }, ignoreHTTPSErrors: true });
  page.setDefaultTimeout(PATIENCE_MS);
  await page.addInitScript(delayHashChanges, HASHCHANGE_DELAY_MS);
  page.on("pageerror", (error) => offences.push(error.message));
  page.on("dialog", (dialog) => offences.push(dialog.message()));
  page.on(
    "console",
    (said) => /Content Security|Trusted/.test(said.text()) && offences.push(said.text()),
  );
  page.on(
    "request",
    (request) => request.url().includes("://127.0.0.1:") || offences.push(request.url()),
  );
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(offences, []);
});

/** @param {string} gateway @param {Params} view */
export async function open(gateway, view) {
  await page.goto("about:blank");
  await page.goto(`${gateway}/#${new URLSearchParams(view)}`);
}

/** @param {string} selector */
export function text(selector) {
  return page.locator(selector).innerText();
}

/** Fills in these fields of the form, and asks. @param {Record<string, string>} fields */
export async function ask({ verb, ...fields }) {
  if (verb) await page.locator("#ask [name=verb]").selectOption(verb);
  for (const [name, value] of Object.entries(fields)) {
    await page.locator(`#ask [name=${name}]`).fill(value);
  }
  await page.getByRole("button", { name: "Ask", exact: true }).click();
}

/** Waits until a field of the form has this value. @param {string} name @param {string} value */
export async function awaitField(name, value) {
  const field = page.locator(`#ask [name=${name}]`);
  const deadline = Date.now() + PATIENCE_MS;
  while ((await field.inputValue()) !== value && Date.now() < deadline) await setTimeout(50);
  assert.equal(await field.inputValue(), value);
}

/** What `inquest check` says about the file behind a button. @param {Lab} lab @param {string} name */
export async function checkDownload(lab, name) {
  const [file] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name }).first().click(),
  ]);
  return JSON.parse(await lab.run("check", await file.path(), "--json"));
}

/** Runs in the page, before its own scripts. @param {number} ms */
function delayHashChanges(ms) {
  window.addEventListener("hashchange", (event) => {
    if (!event.isTrusted) return;
    event.stopImmediatePropagation();
    window.setTimeout(() => window.dispatchEvent(new HashChangeEvent("hashchange")), ms);
  });
}
