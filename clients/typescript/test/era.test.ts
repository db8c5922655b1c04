// The Go tests make clients/era-vectors.json, and hold the Go client to the same steps.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";

import { createRouterTransport } from "@connectrpc/connect";
import { hexToBytes } from "@noble/hashes/utils.js";

import { decode } from "../src/codec.js";
import { GatewayService } from "../src/gen/harborline/v1/gateway_pb.js";
import { RegistryService } from "../src/gen/harborline/v1/registry_pb.js";
import { Client, type ConnectOptions, Network, parseJson, type Rollback, stringifyJson } from "../src/index.js";
import { parseCursor, rollbackOf } from "../src/proof/cursor.js";
import { Verifier } from "../src/proof/judge.js";
import { Joiner, verifySpan } from "../src/proof/span.js";
import * as wire from "../src/wire.js";
import { marked, refusing } from "./support.js";

interface Step {
  proven_registry?: string;
  registry_file?: string;
  final_header?: string;
  signed_span?: string;
  next?: string;
  cursor?: string;
  rollback?: Rollback;
  holds: boolean;
  era: string;
  changes: number;
}

const vectors = parseJson(readFileSync(new URL("../../../era-vectors.json", import.meta.url), "utf8")) as {
  genesis: unknown;
  now_ms: number;
  cases: { name: string; steps: Step[] }[];
};
const genesis = stringifyJson(vectors.genesis);
const bytes = (hex = "") => hexToBytes(hex);

async function take(network: Network, verifier: Verifier, step: Step): Promise<unknown> {
  if (step.proven_registry) return network.learn(bytes(step.proven_registry));
  if (step.registry_file) return network.restore(bytes(step.registry_file));
  if (!step.signed_span) {
    const { header, finality } = decode(wire.finalHeader, bytes(step.final_header));
    return network.checkFinal(header, finality);
  }
  const judge = await verifier.judge(bytes(step.final_header), vectors.now_ms);
  return new Joiner(parseCursor("1")).take(await verifySpan(judge, 1, bytes(step.signed_span), bytes()))?.next;
}

for (const { name, steps } of vectors.cases) {
  test(name, async () => {
    const network = Network.parse(genesis);
    const verifier = new Verifier(network);
    for (const [i, step] of steps.entries()) {
      if (step.cursor) assert.deepEqual(rollbackOf(network, parseCursor(step.cursor))?.rollback, step.rollback);
      else if (step.holds) assert.equal(await take(network, verifier, step), step.next && marked(step.next));
      else await assert.rejects(take(network, verifier, step), Error, `step ${i}`);
      assert.deepEqual([network.era, network.changes], [step.era, step.changes], `step ${i}`);
    }
  });
}

const stepsOf = (name: string) => vectors.cases.find((one) => one.name.includes(name))?.steps ?? [];

/** The gateway shows a registry, and has the span of the slots 1 to 7. It refuses any other cursor. */
function connect(
  t: TestContext,
  shown: { registry?: Step; span?: Step },
  options: ConnectOptions = {},
): Promise<Client> {
  t.mock.method(Date, "now", () => vectors.now_ms);
  const transport = () =>
    createRouterTransport((router) => {
      router.service(GatewayService, {
        async *watch({ fromSlot }) {
          if (fromSlot !== 1n) throw refusing("rolled_back");
          yield await Promise.resolve({
            finalHeader: bytes(shown.span?.final_header),
            signedSpan: bytes(shown.span?.signed_span),
          });
        },
        history: () => Promise.reject(refusing("rolled_back")),
      });
      router.service(RegistryService, {
        registry: () => ({
          provenRegistry: bytes(shown.registry?.proven_registry),
          finalHeader: bytes(shown.span?.final_header),
        }),
      });
    });
  return Client.connect(genesis, { gateways: ["fake"], transport, ...options });
}

test("a follower is told where to go back to, but only with a proof", async (t) => {
  const steps = stepsOf("loses slots");
  const shown: { registry?: Step; span?: Step } = { span: steps[0] };
  const [client, idle] = [await connect(t, shown), await connect(t, shown)];
  await assert.rejects(client.watch("chain-1", { from: 8 }).next(), { code: "unverified" });

  const spans = client.watch("chain-1", { from: 1 });
  const cursor = (await spans.next()).value?.next;
  Object.assign(shown, { registry: steps.find((s) => s.proven_registry), span: steps.findLast((s) => s.signed_span) });
  const bare = { code: "rolled_back", rollback: steps.find((s) => s.rollback)?.rollback };
  const want = { ...bare, rollback: { kept: 5, cursor: marked(bare.rollback?.cursor.replace(/0$/, "5")) } }; // it has seen slot 5
  await assert.rejects(spans.next(), want);
  await assert.rejects(idle.history("chain-1", { cursor, oldestFirst: true }), want);
  for (const from of [8, cursor])
    await assert.rejects((await connect(t, shown)).watch("chain-1", { from }).next(), from === 8 ? bare : want);
  assert.equal(
    (await client.watch("chain-1", { from: 1, signal: AbortSignal.timeout(1000) }).next()).value?.next,
    marked(shown.span?.next),
  );
});

test("an era that only admins have signed must be given beside the genesis", async (t) => {
  const [registry, file, span] = stepsOf("by hand");
  await assert.rejects(connect(t, { registry, span }), { code: "unverified", message: /as the option registry/ });
  const client = await connect(t, { registry, span }, { registry: bytes(file?.registry_file) });
  assert.equal(await client.refresh(), 9);
});

test("a recovery that loses a takeback rolls its slots back", async (t) => {
  const steps = stepsOf("loses slots"); // it keeps slot 5
  const shown = { registry: steps.find((s) => s.proven_registry), span: steps.findLast((s) => s.signed_span) };
  const { origin } = parseCursor(steps[0]?.next ?? "");
  for (const [cursor, kept] of Object.entries({
    [`8${origin}-3-6`]: 2,
    [`4${origin}-3-6`]: 2,
    [`8${origin}-3-5`]: 5,
  })) {
    const client = await connect(t, shown);
    const want = (error: { rollback?: Rollback }) => error.rollback?.kept === kept;
    await assert.rejects(client.watch("chain-1", { from: cursor }).next(), want);
    await assert.rejects(client.history("chain-1", { cursor, oldestFirst: true }), want);
  }
});
