import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import {
  Code,
  ConnectError,
  createClient,
  createRouterTransport,
  type ConnectRouter,
  type ServiceImpl,
} from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { createConnectTransport } from "@connectrpc/connect-web";

import { GatewayService, RefusalSchema } from "../src/gen/harborline/v1/gateway_pb.js";
import { Client, type Draft, type Outcome, HarborlineError, Key, type Network, type Submission } from "../src/index.js";
import { zeroHash } from "../src/wire.js";
import { bridge, serve } from "./bridge.js";

export { serve };

export const packageDir = fileURLToPath(new URL("../..", import.meta.url));

export type LocalNetwork = Awaited<ReturnType<typeof startNetwork>>;

/** Builds harborline and runs `harborline up` in a new folder. */
export async function startNetwork() {
  const scratch = mkdtempSync(join(tmpdir(), "harborline-"));
  const [program, dir] = [join(scratch, "harborline"), join(scratch, "net")];
  execFileSync("go", ["build", "-o", program, "./cmd/harborline"], {
    cwd: join(packageDir, "../.."),
    stdio: "inherit",
  });
  for (let tries = 1; ; tries++) {
    const drawn = 9_000 + 100 * Math.floor(Math.random() * 10); // below the ports of the Go tests and the checker
    const up = spawn(program, ["up", "--dir", dir, "--port", process.env.HARBORLINE_TEST_PORT ?? String(drawn)]);
    process.once("exit", () => up.kill("SIGINT")); // also if the tests crash
    const exited = once(up, "exit");
    let output = "";
    const ready = new Promise((resolve) => {
      for (const stream of [up.stdout, up.stderr]) {
        stream.on("data", (text: Buffer) => (output += text.toString()).includes("is ready") && resolve(true));
      }
    });
    if (!(await Promise.race([ready, exited.then(() => false)]))) {
      assert.ok(tries < 5 && output.includes("in use"), output);
      rmSync(dir, { recursive: true, force: true });
      continue;
    }
    const genesis = readFileSync(join(dir, "genesis.json"), "utf8");
    const client = await Client.connect(genesis);
    const key = (name: string) => Key.fromSeed(readFileSync(join(dir, "keys", `${name}.key`), "utf8"));
    const stop = async () => {
      up.kill("SIGINT");
      await exited;
      rmSync(scratch, { recursive: true, force: true });
    };
    const url = client.network.genesis.gateways[0]?.url ?? "";
    /** Finds nodes by their folders' names, among the processes that this network started. */
    const pidsNamed = (pattern: string) =>
      execFileSync("pgrep", ["-P", String(up.pid), "-f", pattern], { encoding: "utf8" })
        .trim()
        .split("\n")
        .map(Number);
    const pidsOf = (chain: string) => pidsNamed(`executor-${chain}-`);
    return {
      pidsNamed,
      pidsOf,
      scratch,
      program,
      dir,
      genesis,
      url,
      client,
      operator: key("operator"),
      alice: key("alice"),
      bob: key("bob"),
      stop,
    };
  }
}

/** Pays an account on both the payments chain and the points chain. */
export function payTwice(to: Key, money: number | bigint, points: number | bigint): Draft {
  return {
    legs: [
      { chain: "payments", method: "transfer", args: { to: to.account, amount: money } },
      { chain: "points", method: "transfer", args: { to: to.account, amount: points } },
    ],
  };
}

/** Adds to a lookup's outcome what only the sender knows: who signed each leg, and what it called. */
export function asSent(outcome: Outcome, signer: Key, method: string): Outcome {
  return { ...outcome, legs: outcome.legs.map((leg) => ({ ...leg, signer: signer.account, method })) };
}

/**
 * Holds an outcome's legs to their executors' roots, and gives one to each leg that was signed ahead. Two answers of one
 * outcome are then equal.
 */
export async function rooted(client: Client, outcome: Outcome): Promise<Outcome> {
  const legs = outcome.legs.map(async (leg) => {
    for (let tries = 0; tries < 300; tries++) {
      const [known] = (await client.roots(leg.chain, leg.slot, 1)).flatMap((executor) => executor?.roots ?? []);
      if (known) {
        assert.deepEqual(known, { slot: leg.slot, root: leg.root === zeroHash ? known.root : leg.root });
        return { ...leg, root: known.root };
      }
      await sleep(100); // the executors have yet to run the final slot
    }
    return assert.fail(`${leg.chain} has no root for slot ${leg.slot}`);
  });
  return { ...outcome, legs: await Promise.all(legs) };
}

export const balances = (of: Key) =>
  ["payments", "points"].map((chain) => ({ chain, name: "balance", args: { account: of.account } }));

/** The fate, if given, is what the error must say of its submission. */
export async function rejectsWith(
  call: Promise<unknown>,
  code: string,
  fate?: "refused" | "declined" | "unknown",
): Promise<void> {
  await assert.rejects(call, (error) => {
    assert.ok(error instanceof HarborlineError, String(error));
    assert.equal(error.code, code, error.message);
    if (fate) assert.deepEqual([error.refused, error.declined], [fate === "refused", fate === "declined"]);
    return true;
  });
}

/** Makes a gateway's refusal from "CODE [RETRY_AFTER_MS [CHAIN]]". */
export function refusing(text: string): ConnectError {
  const [code, ms = 0, chain] = text.split(" ");
  const value = { code, retryAfterMs: Number(ms), chain };
  return new ConnectError(text, Code.Unavailable, {}, [{ desc: RefusalSchema, value }]);
}

type Methods = ServiceImpl<typeof GatewayService>;
export type Honest = ReturnType<typeof createClient<typeof GatewayService>>;

/** Stands in front of a real gateway, and passes on the calls that it has no method for, but hides the registry. */
export function proxy(
  t: TestContext,
  { url, client }: Pick<LocalNetwork, "url" | "client">,
  own: (honest: Honest) => Partial<Methods>,
): Promise<string> {
  const honest = createClient(GatewayService, createConnectTransport({ baseUrl: url, useBinaryFormat: true }));
  const passed: Partial<Methods> = {
    follow: (request) => honest.follow(request),
    lookup: (request) => honest.lookup(request),
    read: (request) => honest.read(request),
    fetch: (request) => honest.fetch(request),
  };
  return serveMethods(t, client.network, { ...passed, ...own(honest) });
}

/** Serves a gateway's methods, and a stream that is made of them. */
export function serveMethods(t: TestContext, network: Network, methods: Partial<Methods>): Promise<string> {
  const routes = (router: ConnectRouter) => void router.service(GatewayService, methods);
  const rpc = createClient(GatewayService, createRouterTransport(routes));
  return serve(t, connectNodeAdapter({ routes }), (socket) => bridge(socket, network, rpc));
}

/** Adds the zero that says "no takeback" to a cursor of the frozen vectors, which were written before there was one. */
export const marked = (cursor = ""): string => cursor.replace(/^(\d+)\.?/, "$1.0");

/** Ends a call just after its first attempt has begun. Its bytes have not left by then, but the client must assume that they have. */
export async function giveUp(client: Client, submission: Submission): Promise<void> {
  const stop = new AbortController();
  const end = client.submit(submission, stop);
  stop.abort();
  await assert.rejects(end, { name: "AbortError" });
}
