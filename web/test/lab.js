// A real lab cluster, a real gateway and a real browser.

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

const TARGET = process.env.CARGO_TARGET_DIR ?? join(import.meta.dirname, "../../target");
const BINARY = process.env.INQUEST ?? join(TARGET, "debug/inquest");
const SCREENSHOTS = join(TARGET, "screenshots");
/** Long enough for a machine with two busy cores. A test that passes never waits this long. */
export const PATIENCE_MS = 90_000;
/** Longer than the quiet that ends a burst. */
export const QUIET_MS = 5500;

export class Lab {
  dir = mkdtempSync(join(tmpdir(), "inquest-web-"));
  /** @type {import("node:child_process").ChildProcess[]} */
  #gateways = [];

  /** @param {string[]} args @returns {Promise<string>} Its output, if it gave an answer. */
  run(...args) {
    return new Promise((resolve, reject) => {
      execFile(BINARY, [...args, "--dir", this.dir], { maxBuffer: 1 << 28 }, (error, stdout) =>
        error && error.code !== 3 && error.code !== 4 ? reject(error) : resolve(stdout),
      );
    });
  }

  /** Asks until the output contains `text`. @param {string} text @param {string[]} args */
  async until(text, ...args) {
    for (const end = Date.now() + PATIENCE_MS; Date.now() < end; await setTimeout(200)) {
      if ((await this.run(...args).catch(() => "")).includes(text)) return;
    }
    throw new Error(`${args.join(" ")} never said ${text}`);
  }

  /** @param {string} name @param {string} text */
  file(name, text) {
    writeFileSync(join(this.dir, name), text);
    return join(this.dir, name);
  }

  /** @param {string[]} args @returns {Promise<string>} The gateway's URL. */
  async serve(...args) {
    const all = ["serve", "--listen", "127.0.0.1:0", "--json", "--dir", this.dir, ...args];
    const gateway = spawn(BINARY, all, { stdio: ["ignore", "pipe", "inherit"] });
    this.#gateways.push(gateway);
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const [line] = await once(createInterface(gateway.stdout), "line", { signal });
    return JSON.parse(line).url;
  }

  /** Sends a signal to the gateway that was started last. @param {NodeJS.Signals} signal */
  signalGateway(signal) {
    this.#gateways.at(-1)?.kill(signal);
  }

  async down() {
    for (const gateway of this.#gateways) gateway.kill("SIGKILL");
    await this.run("lab", "down");
    rmSync(this.dir, { recursive: true });
  }
}

export function launchBrowser() {
  const onPath = () => execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" });
  return chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath().trim() });
}

/** For people to look at, in target/screenshots. @param {import("playwright-core").Page} page @param {string} name */
export async function screenshot(page, name) {
  mkdirSync(SCREENSHOTS, { recursive: true });
  await page.screenshot({ path: join(SCREENSHOTS, `${name}.png`), fullPage: true });
}
