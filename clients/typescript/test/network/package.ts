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
import * as payments from "./payments.js";
import * as points from "./points.js";
import * as exchange from "./exchange.js";

const client = await Client.connect(${JSON.stringify(genesis)});
const args = { to: Key.generate().account, amount: 30n };
const legs = [payments.call("transfer", args), points.call("transfer", args)];
// @ts-expect-error: the amount is missing
payments.call("transfer", { to: args.to });
// @ts-expect-error: it has no such call
payments.call("order", {});
exchange.call("order", { market: 0, side: "buy", price: 1, size: 1, receive: [{ chain: payments.id, amount: 1 }] });
const outcome = await client.submit(client.build({ legs }, Key.fromSeed("${seed}")), { verifySaved: true });
const { balance } = await points.read(client, "balance", { account: args.to });
const paid = payments.eventsOf(outcome).map((event) => event.name === "transfer" && event.data.amount);
const twice = { legs: [{ ...payments.call("transfer", args), then: [payments.call("transfer", args)] }] };
const listed = await client.submit(client.build(twice, Key.fromSeed("${seed}")));
if (payments.resultOf(listed, "transfer") !== undefined) throw new Error("a list of results passes for one");
for await (const { outcomes } of client.watch("points", { from: outcome.slot })) {
  console.log(JSON.stringify([outcome.committed, balance, paid, outcomes.some(({ id }) => id === outcome.id)]));
  break;
}
`;
const expected = "[true,30,[30],true]";

export function testPackage({ scratch, genesis, alice, program: harborline, dir }: LocalNetwork): void {
  const project = join(scratch, "project");
  const run = async (cwd: string, command: string, ...args: string[]) =>
    (await promisify(execFile)(command, args, { cwd })).stdout.trim();

  before(async () => {
    mkdirSync(project);
    const tarball = await run(packageDir, "npm", "pack", "--silent", "--ignore-scripts", "--pack-destination", project);
    writeFileSync(join(project, "package.json"), '{"type": "module"}');
    writeFileSync(join(project, "main.ts"), program(genesis, alice.exportSeed()));
    for (const chain of ["payments", "points", "exchange"])
      writeFileSync(
        join(project, `${chain}.ts`),
        await run(project, harborline, "describe", chain, "--typescript", "--dir", dir),
      );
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
