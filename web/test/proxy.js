// A TLS proxy that serves a gateway under a path, as a site's front door would.

/** @import { AddressInfo } from "node:net" */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { request } from "node:http";
import { createServer } from "node:https";
import { join } from "node:path";

const PREFIX = "/tools/inquest";

/** @param {string} gateway @param {string} dir Where its certificate goes. */
export async function startProxy(gateway, dir) {
  const [key, cert] = [join(dir, "proxy.key"), join(dir, "proxy.pem")];
  const kind = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes"];
  const names = ["-subj", "/CN=proxy", "-addext", "subjectAltName=IP:127.0.0.1"];
  const leaf = ["-addext", "basicConstraints=critical,CA:FALSE"];
  const made = ["req", "-x509", ...kind, ...names, ...leaf, "-keyout", key, "-out", cert];
  execFileSync("openssl", made, { stdio: "ignore" });
  const server = createServer({ key: readFileSync(key), cert: readFileSync(cert) }, (from, to) => {
    const { url = "", method, headers } = from;
    if (!url.startsWith(`${PREFIX}/`)) return void to.writeHead(404).end();
    // A kept connection that the gateway has closed would give a 502 while it still runs.
    const options = { method, headers, agent: false };
    const onward = request(gateway + url.slice(PREFIX.length), options, (reply) =>
      reply.pipe(to.writeHead(reply.statusCode ?? 502, reply.headers)),
    );
    onward.on("error", () => (to.headersSent ? to : to.writeHead(502)).end("<h1>Bad Gateway</h1>"));
    from.pipe(onward);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {AddressInfo} */ (server.address());
  return { url: `https://127.0.0.1:${port}${PREFIX}`, cert };
}
