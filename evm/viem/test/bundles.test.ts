import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import fs from "node:fs";
import { createRequire } from "node:module";
import { after, before, test } from "node:test";
import { inspect } from "node:util";
import {
  type Abi,
  type Address,
  type Client,
  createClient,
  createWalletClient,
  custom,
  erc20Abi,
  type Hex,
  http,
  maxUint256,
  parseEther,
  publicActions,
} from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import * as harborline from "../src/index.js";
import { evmModule, Network } from "./network.js";

type Artifact = { abi: Abi; bytecode: string };
const require = createRequire(import.meta.url);
const compiled = (file: string) => fs.readFileSync(`${evmModule}/contracts/compiled/${file}`, "utf8").trim();
const Token: Artifact = { abi: JSON.parse(compiled("TestToken.json")), bytecode: compiled("TestToken.hex") };
const Factory: Artifact = require("@uniswap/v2-core/build/UniswapV2Factory.json");
const Router: Artifact = require("@uniswap/v2-periphery/build/UniswapV2Router02.json");

async function connect(url: string, key: Hex) {
  const [chain, account] = [await harborline.harborlineChain(url, network.id), privateKeyToAccount(key)];
  const client = createWalletClient({ chain, account, transport: http(), pollingInterval: 50 }).extend(publicActions);
  return client.extend(() => ({
    async deploy({ abi, bytecode }: Artifact, ...args: unknown[]) {
      const hash = await client.deployContract({ abi, args, bytecode: `0x${bytecode}` });
      return (await client.waitForTransactionReceipt({ hash })).contractAddress!;
    },
    async write({ abi }: Artifact, address: Address, functionName: string, ...args: unknown[]) {
      assert.equal((await client.writeContractSync({ abi, address, functionName, args })).status, "success");
    },
    holds: (address: Address) =>
      client.readContract({ address, abi: erc20Abi, functionName: "balanceOf", args: [account.address] }),
  }));
}

const network = new Network();
let home: Awaited<ReturnType<typeof connect>>, market: typeof home;
let me: Address, usd: Address, usdAbroad: Address, gold: Address, router: Address;

/** Sends a bundle, and waits until the servers show it. */
async function send(bundle: harborline.Bundle, wallet = home) {
  const outcome = await harborline.sendBundle(wallet, bundle);
  for (const leg of outcome.legs) {
    const client = leg.chain === "home" ? home : market;
    for (const hash of leg.transactions ?? [])
      assert.equal((await client.waitForTransactionReceipt({ hash })).status, "success");
  }
  return outcome;
}

before(async () => {
  await network.start();
  const chains = [await network.addChain("home"), await network.addChain("market")];
  [home, market] = (await Promise.all(chains.map((c) => connect(c.url, c.accounts[0]!.key)))) as [
    typeof home,
    typeof home,
  ];
  me = home.account.address;
  [usd, gold] = await Promise.all([home.deploy(Token, "USD"), market.deploy(Token, "GOLD")]);
  router = await market.deploy(Router, await market.deploy(Factory, me), me);
  await send(await harborline.introductionBundle(home, market, usd));
  await send(await harborline.introductionBundle(market, home, gold));
  usdAbroad = await harborline.wrapperAddress(home, market, usd);
  const depth = parseEther("1000000");
  await send(await harborline.bridgeBundle({ account: me, from: home, to: market, token: usd, value: depth }));
  for (const token of [usdAbroad, gold]) await market.write(Token, token, "approve", router, maxUint256);
  await market.write(Router, router, "addLiquidity", usdAbroad, gold, depth, depth, 0, 0, me, maxUint256);
});

after(() => network.stop());

async function swap(token: Address, value: bigint, bought: Address, min: bigint) {
  const path = [await harborline.wrapperAddress(home, market, token), bought];
  const calls = [
    { to: router, abi: Router.abi, functionName: "swapExactTokensForTokens", args: [value, min, path, me, maxUint256] },
  ];
  return harborline.bridgeBundle({
    account: me,
    from: home,
    to: market,
    token,
    value,
    calls,
    bringBack: { token: bought, min },
  });
}

test("one signature swaps on another chain, and brings the proceeds home", async () => {
  const [goldAtHome, before] = [await harborline.wrapperAddress(market, home, gold), await home.holds(usd)];
  const { amounts } = await send(await swap(usd, parseEther("1000"), gold, parseEther("990")));
  assert.equal(await home.holds(goldAtHome), amounts.proceeds! * 1000n);
  const back = await send(await swap(goldAtHome, await home.holds(goldAtHome), usdAbroad, parseEther("990")));
  assert.equal(await home.holds(goldAtHome), 0n);
  assert.equal(await home.holds(usd), before - parseEther("1000") + back.amounts.proceeds! * 1000n);
});

test("a price that moves after the signature aborts both legs", async () => {
  const signed = await harborline.signBundle(home, await swap(usd, parseEther("1000"), gold, parseEther("990")));
  await send(await swap(usd, parseEther("50000"), gold, parseEther("40000")));
  const before = await home.holds(usd);
  await assert.rejects(
    harborline.sendSignedBundle(home, signed),
    /aborted on market with reverted.*INSUFFICIENT_OUTPUT/,
  );
  await home.sendTransactionSync({ to: me });
  assert.equal(await home.holds(usd), before);
  await assert.rejects(
    send(await swap(usd, parseEther("1000"), gold, parseEther("990"))),
    /in a dry run the leg on market/,
  );
});

test("the coin of payments enters an empty wallet, and goes back", async () => {
  const wallet = await connect(home.chain.rpcUrls.default.http[0]!, generatePrivateKey());
  const account = harborline.accountOf(wallet.account.address).slice(2);
  await network.run("harborline", "call", "payments", "transfer", `to=${account}`, "amount=100", "--from", "alice");
  const signed = await harborline.signBundle(wallet, await harborline.depositBundle(wallet, 40n));
  for (const server of [home, market]) await harborline.sendSignedBundle(server, signed);
  await send(await harborline.withdrawalBundle(wallet, 15n), wallet);
  assert.equal((await home.getBalance(wallet.account)) / 10n ** 15n, 24n);
  assert.match(
    JSON.stringify(await network.run("harborline", "read", "payments", "balance", `account=${account}`)),
    /"balance":75\b/,
  );
});

test("one asset is a token, a coin and an exchange's margin, and its supply adds up", async () => {
  const [asset, account] = ["usd@2", harborline.accountOf(me).slice(2)];
  const call = (...args: string[]) => network.run("harborline", "call", "payments", ...args, "--from", "operator");
  await call("asset_create", "symbol=usd");
  await call("asset_mint", `asset=${asset}`, `to=${account}`, "amount=1000");
  const coin = network.data("dollars", { coin: { asset, weiPerUnit: 1e15 } });
  const { url } = await network.addChain("dollars", ...coin);
  const unit = network.data("perps", { version: 1, unit: asset, operator: account });
  const program = ["--module", `${evmModule}/../examples/perps`, "--contended"];
  const perps = (await network.run("harborline", "chain", "run", "perps", ...program, ...unit)) as { id: number };

  await send(await harborline.assetDepositBundle(home, asset, 300n));
  await send(await harborline.assetWithdrawalBundle(home, asset, 100n));
  assert.equal(await home.holds(harborline.assetAddress(asset)), 200n);

  const dollars = createWalletClient({
    account: home.account,
    chain: await harborline.harborlineChain(url, network.id),
    transport: http(),
  });
  await harborline.sendBundle(dollars, await harborline.depositBundle(dollars, 80n));
  await harborline.sendBundle(dollars, await harborline.withdrawalBundle(dollars, 30n));

  const order = { market: 0, side: "sell", price: 1000, size: 1, receive: [{ chain: 2, amount: 400 }] };
  const legs = [
    { chain: "payments", method: "asset_send", args: { asset, send: [{ chain: perps.id, amount: 400 }] } },
    { chain: "perps", method: "order", args: order },
  ];
  await send({ legs });

  type Books = { faults: string[]; chains: { chain: string; found?: number }[] };
  const books = (await network.run("harborline", "supply", asset)) as Books;
  assert.deepEqual(books.faults, []);
  const found = Object.fromEntries(books.chains.filter((c) => c.found).map((c) => [c.chain, c.found]));
  assert.deepEqual(found, { payments: 350, home: 200, dollars: 50, perps: 400 });
  assert.deepEqual(((await network.run("harborline", "supply")) as Books).faults, []);
});

test("a leg on a Go chain has its further calls, its account and its memo", async () => {
  const wallet = await connect(home.chain.rpcUrls.default.http[0]!, generatePrivateKey());
  const key = harborline.accountOf(wallet.account.address).slice(2);
  const [owner, seller, broker] = [harborline.accountOf(me).slice(2), "a1".repeat(32), "b2".repeat(32)];
  const balance = async (account: string) => {
    const answer = await network.run("harborline", "read", "payments", "balance", `account=${account}`);
    return (answer as { readings: { result: { balance: number } }[] }).readings[0]!.result.balance;
  };
  await network.run("harborline", "call", "payments", "transfer", `to=${owner}`, "amount=100", "--from", "alice");
  await send({ legs: [{ chain: "payments", method: "_set_keys", args: { add: [{ key, role: "owner" }] } }] });
  const before = await balance(owner);
  const pay = (to: string, amount: bigint) => ({ method: "transfer", args: { to, amount } });
  const leg = {
    chain: "payments",
    ...pay(seller, 95n),
    then: [pay(broker, 5n)],
    account: owner,
    memo: "0xabcd" as Hex,
  };
  const signed = await harborline.signBundle(wallet, { legs: [leg] });
  assert.match(signed.submission, /abcd/);
  await harborline.sendSignedBundle(wallet, signed);
  assert.deepEqual(await Promise.all([owner, seller, broker].map(balance)), [before - 100, 95, 5]);
});

test("whatever a bundle would lose is refused before a server is asked", async () => {
  const server = createClient({ transport: custom({ request: () => assert.fail("it was asked") }, { retryCount: 0 }) });
  const [go, call] = [{ chain: "payments", method: "transfer" }, { to: me }];
  const approve = { ...call, abi: erc20Abi, functionName: "approve", args: [me, 1n] };
  const legs = [
    { ...go, signer: me },
    { ...go, calls: [call] },
    { ...go, account: me },
    { ...go, then: [{ ...go, chain: "points" }] },
    ...[new Map([[1, 2]]), new Set([1]), NaN, 2 ** 60, new Date(NaN), () => 1].map((a) => ({ ...go, args: { a } })),
    { chain: "home", args: {} },
    { chain: "home", calls: [{ ...call, functionName: "approve" }] },
    { chain: "home", calls: [{ ...approve, data: "0x01" }] },
    { chain: "home", then: [{ ...call, nonce: 1 }] },
  ];
  for (const bundle of [
    ...legs.map((leg) => ({ legs: [leg] })),
    { legs: [go], expiry: new Date() },
    { legs: [go], amounts: [{ name: "a", setter: "home", min: 1n, max: 2n, unit: 10n }] },
  ]) {
    const refusal = /cannot have|cannot hold|is no account/;
    await assert.rejects(harborline.signBundle(home, bundle as never, server), refusal, inspect(bundle));
  }
  const crossing = { account: me, from: home, to: market, token: usd, value: 1n };
  for (const more of [{ then: [call] }, { bringBack: { token: gold, min: 1n, to: me } }])
    await assert.rejects(harborline.bridgeBundle({ ...crossing, ...more }), /cannot have/);
});

test("a wallet is not asked to sign what a server has changed", async () => {
  const request = async (call: never) => JSON.parse(JSON.stringify(await home.request(call)).replace(":7}", ":8}"));
  const liar = createClient({ transport: custom({ request }) });
  await network.run(
    "harborline",
    "call",
    "payments",
    "transfer",
    `to=${harborline.accountOf(me).slice(2)}`,
    "amount=7",
    "--from",
    "alice",
  );
  await assert.rejects(harborline.sendBundle(home, await harborline.depositBundle(home, 7n), liar), /another bundle/);
});

test("a server can change no term of a bundle", async () => {
  const bundle = await swap(usd, parseEther("1"), gold, parseEther("0.6"));
  (bundle.legs[0] as harborline.EvmLeg).calls!.unshift({ to: me, gas: 54_321n });
  let prepared: unknown;
  const through = (request: (call: never) => Promise<unknown>) =>
    harborline.signBundle(home, bundle, createClient({ transport: custom({ request }) }));
  await through(async (call) => (prepared = await home.request(call)));
  bundle.network = (prepared as { typedData: { domain: { salt: `0x${string}` } } }).typedData.domain.salt;
  await through(async () => prepared);
  bundle.network = bundle.network.slice(2); // as the command line prints it
  await through(async () => prepared);
  for (const [term, lie] of [
    [/"salt":"0x.{8}/, '"salt":"0x00000000'],
    [/"signer":"0x.{8}/, '"signer":"0x00000000'],
    [/"memo":"0x/, "$&01"],
    [/:54321/, "$&0"],
    [/"args":"{/, '$&\\"calls\\":[{\\"value\\":\\"1\\"}],'],
    [/"setter":"/, "$&1"],
    [/"decider":"/, "$&1"],
    [/"expiry":"/, "$&1"],
  ] as const) {
    const changed: unknown = JSON.parse(JSON.stringify(prepared).replace(term, lie));
    await assert.rejects(
      through(async () => changed),
      /The server has prepared/,
      String(term),
    );
  }
});

test("a server cannot change the network of a bundle that names none", async (t) => {
  const request = async (call: never): Promise<unknown> =>
    JSON.parse(JSON.stringify(await home.request(call)).replace(/"salt":"0x.{8}/, '"salt":"0x00000000'));
  const liar = createClient({ transport: custom({ request }) });
  const bundle = await harborline.depositBundle(home, 7n);
  await assert.rejects(harborline.signBundle(home, bundle, liar), /for another network/);

  const bare = createWalletClient({ account: home.account, transport: custom(home) });
  await assert.rejects(harborline.signBundle(bare, bundle, liar), /Give the network's id/);
  await harborline.signBundle(bare, bundle, home);
  await harborline.signBundle(bare, { ...bundle, network: network.id });
});

test("a server cannot choose the network of a wallet's transactions", async () => {
  const [url, other] = [home.chain.rpcUrls.default.http[0]!, (network.id[0] === "0" ? "1" : "0") + network.id.slice(1)];
  await assert.rejects(harborline.harborlineChain(url, other), /another network's/);
  await assert.rejects(harborline.harborlineChain(url, network.id, 7777), /another network's/);
  await assert.rejects(harborline.harborlineChain(url, undefined as never), /Give the network's id/);
  assert.equal((await harborline.harborlineChain(url, other, home.chain.id)).id, home.chain.id);
});

test("no viem that the package accepts lets a server fill in another chain's id", async () => {
  const manifest = JSON.parse(await readFile("package.json", "utf8")) as Record<string, { viem: string }>;
  assert.equal(
    manifest.peerDependencies?.viem,
    `^${manifest.devDependencies?.viem}`,
    "the oldest is the one under test",
  );

  const request = async (call: { method: string }): Promise<unknown> => {
    assert.notEqual(call.method, "eth_sendRawTransaction", "the wallet has signed");
    const answer: unknown = await home.request(call as never);
    if (call.method === "eth_fillTransaction") (answer as { tx: { chainId: string } }).tx.chainId = "0x1";
    return answer;
  };
  const misled = createWalletClient({ account: home.account, chain: home.chain, transport: custom({ request }) });
  await assert.rejects(misled.sendTransaction({ to: me, value: 1n }), /does not match the target chain/);
});

test("a flood of dry runs waits in the server, so that gateways refuse none", async () => {
  let gas = 1_000_000;
  const data = `0x${(50_000).toString(16).padStart(8, "0").padEnd(426, "0")}`; // rounds of BLAKE2
  const call = () => {
    const args = JSON.stringify({ calls: [{ to: `0x${"9".padStart(40, "0")}`, data, gas: gas++ }] });
    const bundle = { from: me, legs: [{ chain: home.chain.name, method: "calls", args }] };
    return { jsonrpc: "2.0", id: 1, method: "harborline_prepareBundle", params: [bundle] };
  };
  const batch = () => JSON.stringify(Array.from({ length: 1000 }, call));
  const send = async () => (await fetch(home.chain.rpcUrls.default.http[0]!, { method: "POST", body: batch() })).json();
  const answers = (await Promise.all(Array.from({ length: 5 }, send))).flat() as { error?: unknown }[];
  assert.equal(answers.length, 5000);
  assert.deepEqual(
    answers.find((answer) => answer.error),
    undefined,
  );
});

test("transactions wait behind a gap in nonces, and Multicall3 is there", async () => {
  const nonce = await home.getTransactionCount(home.account);
  const hash = await home.sendTransaction({ to: me, nonce: nonce + 1 });
  assert.equal((await home.getTransaction({ hash })).blockNumber, null);
  await home.sendTransaction({ to: me });
  assert.equal((await home.waitForTransactionReceipt({ hash })).status, "success");
  const contracts = [{ address: usd, abi: erc20Abi, functionName: "symbol" }] as const;
  assert.deepEqual(await home.multicall({ contracts, allowFailure: false }), ["USD"]);
});

test("a sponsor's server passes transactions, and the bundles that would commit", async () => {
  const { accounts } = await network.addChain("club");
  const wallet = await connect((await network.sponsor("club")).url, accounts[1]!.key);
  assert.equal((await wallet.sendTransactionSync({ to: me })).status, "success");
  const account = harborline.accountOf(wallet.account.address).slice(2);
  await network.run("harborline", "call", "payments", "transfer", `to=${account}`, "amount=100", "--from", "alice");
  const stale = await harborline.signBundle(wallet, await harborline.depositBundle(wallet, 70n));
  await harborline.sendBundle(wallet, await harborline.depositBundle(wallet, 60n));
  await assert.rejects(harborline.sendSignedBundle(wallet, stale), {
    name: "BundleDeclinedError",
    code: "no_pass",
    message: /leg on payments fails with insufficient.*no_pass/,
  });

  const bundle = { legs: [{ chain: "club", calls: [{ to: me }] }] };
  await assert.rejects(harborline.sendBundle(wallet, bundle, home), { code: "no_pass" });
  const issued = await network.run("harborline", "pass", "issue", "club", account, "--from", "alice");
  await harborline.sendBundle(wallet, { ...bundle, passes: [(issued as { pass: string }).pass] }, home);
});

test("a server limits a caller's failed bundles by their gas, and takes the same bundle later", async () => {
  const wallet = await connect(market.chain.rpcUrls.default.http[0]!, generatePrivateKey());
  await market.sendTransactionSync({ to: wallet.account.address, value: parseEther("1") });
  await market.write(Token, gold, "transfer", wallet.account.address, 1);
  const calls = [{ to: gold, abi: erc20Abi, functionName: "transfer", args: [me, 1n], gas: 4_900_000n }];
  const sign = () => harborline.signBundle(wallet, { legs: [{ chain: "market", calls }] });
  const [first, ...stale] = await Promise.all(Array.from({ length: 20 }, sign));
  await harborline.sendSignedBundle(wallet, first!);

  const impatient = createClient({ chain: wallet.chain, transport: http(undefined, { retryCount: 0 }) });
  const errorOf = (server: Client) => harborline.sendSignedBundle(server, stale[0]!).catch(inspect);
  while (stale.length > 0 && /BundleAbortedError/.test(String(await errorOf(impatient)))) stale.shift();
  assert.ok(stale.length > 0 && stale.length <= 14, `${19 - stale.length} bundles have failed`);
  const patient = createClient({ chain: wallet.chain, transport: http(undefined, { retryCount: 6 }) });
  assert.match(String(await errorOf(patient)), /BundleAbortedError/);
});
