import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient, custom, decodeFunctionData } from "viem";
import { errandAbi, errandCall } from "../src/errands.js";

test("an errand's only leg decides, unless it is on the home", async () => {
  const chains = [
    { name: "exchange", number: 1, app: "exchange" },
    { name: "home", number: 2, app: "evm", evmId: 7 },
  ];
  const request = async ({ method }: { method: string }) => (method === "eth_chainId" ? "0x7" : chains);
  const server = createClient({ transport: custom({ request }) });
  const deciderFor = async (leg: Parameters<typeof errandCall>[1]["legs"][number]) =>
    decodeFunctionData({ abi: errandAbi, data: (await errandCall(server, { legs: [leg] })).data }).args[0].decider;
  assert.equal(await deciderFor({ chain: "exchange", method: "order", args: {} }), 1);
  assert.equal(await deciderFor({ chain: "home", calls: [] }), 0);
});
