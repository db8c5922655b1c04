import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import Ajv from "ajv/dist/2019.js";
import { createClient, encodeFunctionData, http, toHex, webSocket, zeroHash } from "viem";
import YAML from "yaml";
import { sendBundle } from "../viem/dist/src/index.js";
import { chain, newWallet, Token } from "./chain.js";

const folder = process.env.EXECUTION_APIS;

const absent = [
  "eth_sendTransaction",
  "eth_sign",
  "eth_signTransaction",
  "eth_getProof",
  "eth_getBlockAccessList",
  "debug_getRawBlockAccessList",
];

function readSpecification() {
  const id = "urn:execution-apis:all"; // references are made absolute, since some schemas have ids of their own
  const read = (pattern) =>
    fs
      .globSync(`${folder}/src/${pattern}/*.yaml`)
      .map((f) => YAML.parse(fs.readFileSync(f, "utf8").replaceAll("#/components/", `${id}#/components/`)));
  const results = Object.fromEntries(
    read("{eth,debug,txpool}").flatMap((file) => file.map((m) => [m.name, m.result.schema])),
  );
  const ajv = new Ajv({ strict: false });
  ajv.addSchema({ components: { schemas: Object.assign({}, results, ...read("schemas")) } }, id);
  const check = (name, value) =>
    assert.ok(ajv.validate(`${id}#/components/schemas/${name}`, value), `${name}: ${ajv.errorsText()}`);
  function validate(method, params, result) {
    check(method, result);
    if (!method.startsWith("debug_trace")) return;
    // A method's own schema allows any trace, since it does not know the tracer.
    for (const trace of Array.isArray(result) ? result.map((each) => each.result) : [result]) {
      check(params.at(-1).tracer ? "CallFrame" : "OpcodeTransactionTrace", trace);
    }
  }
  return { methods: Object.keys(results), validate };
}

/** Gives the chain each kind of transaction, and signs one with a gap before it. */
async function populate(wallet) {
  const token = await wallet.deploy(Token, "T");
  const transfer = (value) => ({
    to: token.address,
    data: encodeFunctionData({ ...token, functionName: "transfer", args: [token.address, value] }),
  });
  const [call, failing] = [transfer(1n), transfer(10n ** 40n)];
  const hashes = (await sendBundle(wallet, { legs: [{ chain: chain.name, calls: [call] }] })).legs[0].transactions;
  for (const transaction of [
    { data: "0x00" },
    { ...call, type: "legacy" },
    { ...call, type: "eip2930", accessList: [{ address: token.address, storageKeys: [] }] },
    { ...call, authorizationList: [await (await newWallet()).signAuthorization(token)] },
    { ...failing, gas: 100_000n },
  ]) {
    hashes.push((await wallet.sendTransactionSync(transaction)).transactionHash);
  }
  const gapped = await wallet.signTransaction({ ...call, nonce: 99, gas: 100_000n, maxFeePerGas: 10n ** 9n });
  return {
    token,
    hashes,
    gapped,
    call: { from: wallet.address, ...call },
    failing: { from: wallet.address, ...failing },
  };
}

async function askEverything(ask) {
  const wallet = await newWallet();
  const filters = [
    await ask("eth_newFilter", { fromBlock: "0x0" }),
    await ask("eth_newBlockFilter"),
    await ask("eth_newPendingTransactionFilter"),
  ];
  const { token, hashes, gapped, call, failing } = await populate(wallet);
  const pending = await ask("eth_sendRawTransaction", gapped);
  await ask("eth_getFilterLogs", filters[0]);
  for (const id of filters) for (const method of ["eth_getFilterChanges", "eth_uninstallFilter"]) await ask(method, id);
  await ask("eth_getLogs", { fromBlock: "earliest", address: token.address });
  await ask("txpool_contentFrom", wallet.address);
  await ask("eth_feeHistory", "0x5", "latest", [10, 90]);

  const tracers = [
    { enableMemory: true, enableReturnData: true },
    { tracer: "callTracer", tracerConfig: { withLog: true } },
  ];
  const blocks = [{ blockHash: zeroHash, blockNumber: toHex(2 ** 40), transactionIndex: "0x0" }];
  for (const hash of [...hashes, pending, zeroHash]) {
    await ask("eth_getTransactionByHash", hash);
    const receipt = await ask("eth_getTransactionReceipt", hash);
    if (!receipt) continue;
    blocks.push(receipt);
    await ask("debug_getRawTransaction", hash);
    for (const part of ["Header", "Block", "Receipts"]) await ask(`debug_getRaw${part}`, receipt.blockNumber);
    for (const tracer of tracers) {
      await ask("debug_traceTransaction", hash, tracer);
      await ask("debug_traceBlockByHash", receipt.blockHash, { ...tracer, limit: 10_000 });
      await ask("debug_traceBlockByNumber", receipt.blockNumber, { ...tracer, limit: 10_000 });
    }
  }
  for (const b of blocks) {
    for (const [by, at] of Object.entries({ Hash: b.blockHash, Number: b.blockNumber })) {
      for (const full of [false, true]) await ask(`eth_getBlockBy${by}`, at, full);
      await ask(`eth_getHeaderBy${by}`, at);
      await ask(`eth_getBlockTransactionCountBy${by}`, at);
      await ask(`eth_getTransactionByBlock${by}AndIndex`, at, b.transactionIndex);
      await ask("eth_getBlockReceipts", at);
    }
  }

  for (const part of ["Balance", "Code", "TransactionCount"]) await ask(`eth_get${part}`, token.address, "latest");
  await ask("eth_getStorageAt", token.address, "0x2", "safe");
  await ask("eth_getStorageValues", { [token.address]: ["0x2", zeroHash] }, "finalized");
  for (const method of ["eth_call", "eth_estimateGas", "eth_fillTransaction"]) await ask(method, call);
  for (const each of [call, failing]) {
    await ask("eth_createAccessList", each);
    for (const tracer of tracers) await ask("debug_traceCall", each, "latest", tracer);
  }
  await ask("eth_simulateV1", { blockStateCalls: [{ calls: [call, failing] }], returnFullTransactions: true });
}

export default function addTests() {
  const skip = !folder && "EXECUTION_APIS names no folder";
  for (const [name, transport] of Object.entries({
    HTTP: http(),
    WebSockets: webSocket(undefined, { reconnect: false }),
  })) {
    test(`the schemas of execution-apis, over ${name}`, { skip }, async (t) => {
      const [client, { methods, validate }, asked] = [
        createClient({ chain, transport }),
        readSpecification(),
        new Set(),
      ];
      t.after(async () => (await client.transport.getRpcClient?.())?.close());
      async function ask(method, ...params) {
        asked.add(method);
        const result = await client.request({ method, params });
        validate(method, params, result);
        return result;
      }
      await askEverything(ask);
      for (const method of absent) await assert.rejects(ask(method), /does not exist here: /);
      if (name === "WebSockets")
        assert.equal(await ask("eth_unsubscribe", await ask("eth_subscribe", "newHeads")), true);
      else
        for (const method of ["eth_subscribe", "eth_unsubscribe"])
          await assert.rejects(ask(method, "newHeads"), /need a WebSocket/);
      for (const method of methods) if (!asked.has(method)) await ask(method);
      t.diagnostic(`${methods.length} methods, of which ${absent.length} say that they cannot exist`);
    });
  }
}
