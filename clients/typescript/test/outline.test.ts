// The Go tests make clients/outline-vectors.json, and hold the Go client to the same.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { createRouterTransport } from "@connectrpc/connect";
import { hexToBytes } from "@noble/hashes/utils.js";

import { RegistryService } from "../src/gen/harborline/v1/registry_pb.js";
import { Client, Network, parseJson, stringifyJson } from "../src/index.js";

const vectors = parseJson(readFileSync(new URL("../../../outline-vectors.json", import.meta.url), "utf8")) as {
  genesis: unknown;
  chains: string[];
  lost_root: string;
  outline: string;
  forged: Record<string, string>;
  cases: { name: string; proven_registry: string; holds: boolean; view: { chain_counts: number[]; epoch: number } }[];
};
const { chains } = vectors;
const genesis = stringifyJson(vectors.genesis);

function viewOf(network: Network, slots: number, epoch: number) {
  const entries = chains
    .flatMap((name) => network.find(name) ?? [])
    .map(({ id, name, executors }) => [
      name,
      {
        id,
        executor: executors[0]?.key,
        first_contended: network.firstEntry(name).contended,
        empty: network.takesAsEmpty(id, { slot: 1, group: 0, root: vectors.lost_root }),
      },
    ]);
  const header = { view: BigInt(epoch) << 40n } as Parameters<Network["isOfNewestEpoch"]>[0];
  return {
    changes: network.changes,
    era: network.era,
    gateways: network.gateways,
    chain_counts: Array.from({ length: slots }, (_, slot) => network.chainCountAt(slot + 1)),
    epoch: network.isOfNewestEpoch(header) && epoch,
    ...(Object.fromEntries(entries) as object),
  };
}

for (const { name, proven_registry, holds, view } of vectors.cases) {
  test(`an outline, and then ${name}`, async () => {
    const transport = () =>
      createRouterTransport((router) =>
        router.rpc(RegistryService.method.registry, ({ outlineOf }) =>
          outlineOf.length > 0 ? { outline: hexToBytes(vectors.outline) } : { provenRegistry },
        ),
      );
    let provenRegistry = new Uint8Array();
    const client = await Client.connect(genesis, {
      chains,

      transport,
      retryForMs: 0,
    });
    provenRegistry = hexToBytes(proven_registry);
    if (holds) await client.refresh();
    else await assert.rejects(client.refresh(), /undoes a change of the admins/);
    assert.deepEqual(viewOf(client.network, view.chain_counts.length, view.epoch), view);
    await assert.rejects(client.read([{ chain: "other", name: "balance" }]), { code: "unknown_chain" });
  });
}

for (const [name, outline] of Object.entries(vectors.forged)) {
  test(`a forged outline: ${name}`, async () => {
    const network = Network.parse(genesis).limitedTo(chains);
    await assert.rejects(network.learnOutline(hexToBytes(outline)));
    assert.equal(network.changes, 0);
  });
}
