// Times the Go client, this one in Node, and this one in Chromium, in turn on one new network.
// Usage: npm run speed -- [--rounds N] [--seconds N] [KIND:IN_FLIGHT]...

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { parseArgs } from "node:util";

import { build } from "esbuild";

import { launchBrowser } from "../browser.js";
import { packageDir, startNetwork } from "../support.js";
import { type Load, run, type Speed } from "./load.js";

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { rounds: { type: "string", default: "3" }, seconds: { type: "string", default: "2" } },
});
const usual = ["small:512", "bundle:512", "read:512", "large:32", "small:1", "bundle:1", "read:1", "large:1"];

const net = await startNetwork();
const program = join(net.scratch, "client-speed");
execFileSync("go", ["build", "-o", program, "./scripts/client-speed"], { cwd: join(packageDir, "../..") });

const entryPoints = [join(packageDir, "dist/test/speed/load.js")];
const { outputFiles } = await build({ entryPoints, bundle: true, globalName: "load", write: false });
const server = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
await once(server, "listening");
const browser = await launchBrowser();
try {
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  await page.addScriptTag({ content: outputFiles[0]?.text });

  const clients: Record<string, (load: Load) => Speed | Promise<Speed>> = {
    Go: (load) => {
      const input = JSON.stringify({ ...load, path: join(net.dir, "genesis.json") });
      return JSON.parse(execFileSync(program, { input, encoding: "utf8" })) as Speed;
    },
    Node: run,
    Chromium: (load) => page.evaluate<Speed>(`load.run(${JSON.stringify(load)})`),
  };
  const median = (all: number[]) => all.sort((a, b) => a - b)[all.length >> 1] ?? 0;
  for (const name of positionals.length > 0 ? positionals : usual) {
    const [kind, inFlight] = name.split(":") as [Load["kind"], string];
    const load = { genesis: net.genesis, seed: net.alice.exportSeed(), kind };
    const runs = Object.entries(clients).map(([client, time]) => ({ client, time, speeds: [] as Speed[] }));
    for (let round = 0; round < Number(values.rounds); round++) {
      for (const { time, speeds } of runs) {
        speeds.push(await time({ ...load, inFlight: Number(inFlight), seconds: Number(values.seconds) }));
      }
    }
    for (const { client, speeds } of runs) {
      const rates = speeds.map(({ perSecond }) => Math.round(perSecond));
      const latency = median(speeds.map(({ medianMs }) => medianMs)).toFixed(1);
      console.log(`${name}\t${client}\t${median([...rates])} a second (${rates.join(", ")})\t${latency} ms`);
    }
  }
} finally {
  await browser.close();
  server.close();
  await net.stop();
}
