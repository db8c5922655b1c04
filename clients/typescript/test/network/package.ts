// Uses the package as its users do: installed from its tarball into an empty project, in Node and in a browser.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { promisify } from "node:util";

import { build } from "esbuild";

import { needsBrowser, openPage } from "../browser.js";
import { type LocalNetwork, packageDir, serve } from "../support.js";

const program = (genesis: string, seed: string) => `
import { Client, Key } from "@harborline/client";

const client = await Client.connect(${JSON.stringify(genesis)});
const args = { to: Key.generate().account, amount: 30n };
const legs = ["payments", "points"].map((chain) => ({ chain, method: "transfer", args }));
const outcome = await client.submit(client.build({ legs }, Key.fromSeed("${seed}")), { verifySaved: true });
const { readings } = await client.read([{ chain: "points", name: "balance", args: { account: args.to } }]);
for await (const { outcomes } of client.watch("points", { from: outcome.slot })) {
  console.log(JSON.stringify([outcome.committed, readings[0]?.result, outcomes.some(({ id }) => id === outcome.id)]));
  break;
}
`;
const expected = '[true,{"balance":30},true]';

export function testPackage({ scratch, genesis, alice }: LocalNetwork): void {
  const project = join(scratch, "project");
  const run = async (cwd: string, command: string, ...args: string[]) =>
    (await promisify(execFile)(command, args, { cwd })).stdout.trim();

  before(async () => {
    mkdirSync(project);
    const tarball = await run(packageDir, "npm", "pack", "--silent", "--ignore-scripts", "--pack-destination", project);
    writeFileSync(join(project, "package.json"), '{"type": "module"}');
    writeFileSync(join(project, "main.ts"), program(genesis, alice.exportSeed()));
    await run(project, "npm", "install", "--prefer-offline", "--no-audit", `./${tarball}`);
    const compiler = join(packageDir, "node_modules/typescript/bin/tsc");
    await run(project, process.execPath, compiler, "--strict", "--module", "nodenext", "--target", "es2022", "main.ts");
  });

  test("runs in Node, and lets the process end", async () => {
    assert.equal(await run(project, process.execPath, "main.js"), expected);
  });

  test("runs in a browser, on another origin", needsBrowser, async (t) => {
    const [entry, outfile] = [join(project, "main.js"), join(project, "bundle.js")];
    await build({ entryPoints: [entry], outfile, bundle: true, format: "esm", platform: "browser" });
    const url = await serve(t, (request, response) => {
      const isScript = request.url === "/bundle.js";
      response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
      response.end(isScript ? readFileSync(outfile) : '<script type="module" src="/bundle.js"></script>');
    });
    const errors: string[] = [];
    const page = await openPage(t, errors);
    const [message] = await Promise.all([page.waitForEvent("console"), page.goto(url)]);
    assert.deepEqual([message.text(), errors], [expected, []]);
  });
}
