import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, encodeFunctionData, maxUint256, parseAbi, parseEther, parseEventLogs, zeroAddress } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import * as harborline from "../viem/dist/src/index.js";
import { addChain, network, newWallet, require, Token, until } from "./chain.js";
import { shell } from "./frameworks.js";

// It comes before any test, since two that register chains at once would choose the same ports.
const marketChain = await addChain("market");

/** Returns a Safe with three owners, and a function that has some of them sign a call. */
async function newSafe(wallet) {
  const artifact = (file) => require(`@safe-global/safe-smart-account/build/artifacts/contracts/${file}`);
  const { abi, address: singleton } = await wallet.deploy(artifact("Safe.sol/Safe.json"));
  const factory = await wallet.deploy(artifact("proxies/SafeProxyFactory.sol/SafeProxyFactory.json"));
  const owners = [0, 1, 2].map(() => privateKeyToAccount(generatePrivateKey()));
  owners.sort((a, b) => (BigInt(a.address) < BigInt(b.address) ? -1 : 1));
  const args = [owners.map((o) => o.address), 2, zeroAddress, "0x", zeroAddress, zeroAddress, 0, zeroAddress];
  const setup = encodeFunctionData({ abi, functionName: "setup", args });
  const { logs } = await wallet.write(factory, "createProxyWithNonce", singleton, setup, 0);
  const safe = { abi, address: parseEventLogs({ abi: factory.abi, logs })[0].args.proxy };
  async function execute({ to, data }, ...signers) {
    const call = [to, 0n, data, 1, 0, 0, 0, zeroAddress, zeroAddress];
    const hash = await wallet.read(safe, "getTransactionHash", ...call, await wallet.read(safe, "nonce"));
    const signatures = await Promise.all(signers.map((i) => owners[i].sign({ hash })));
    return wallet.write(safe, "execTransaction", ...call, concat(signatures));
  }
  return { address: safe.address, execute };
}

/** Waits until the server's blocks show the errand's end. */
async function endOf(wallet, receipt) {
  const errand = await harborline.waitForErrand(wallet, harborline.errandsIn(receipt)[0]);
  for (const hash of errand.leg?.transactions ?? []) await wallet.waitForTransactionReceipt({ hash });
  return errand;
}

export default function addTests() {
  test("a Safe's errand, which swaps on another chain's Uniswap V2", async (t) => {
    const [home, market] = [await newWallet(), await marketChain.newWallet()];
    const [usd, gold] = await Promise.all([home.deploy(Token, "USD"), market.deploy(Token, "GOLD")]);
    await market.pay(home.address, parseEther("1"));
    await harborline.sendBundle(home, await harborline.introductionBundle(home, market, usd.address));
    await harborline.sendBundle(home, await harborline.introductionBundle(market, home, gold.address));
    const wrapped = async (from, to, { address }) => ({
      ...Token,
      address: await harborline.wrapperAddress(from, to, address),
    });
    const [usdThere, goldHere] = [await wrapped(home, market, usd), await wrapped(market, home, gold)];

    const [depth, value] = [parseEther("100000"), parseEther("100")];
    const crossing = { from: home, to: market, token: usd.address };
    const funding = { ...crossing, account: home.address, accountThere: market.address, value: depth };
    await harborline.sendBundle(home, await harborline.bridgeBundle(funding));
    await until(t, async () => (await market.read(usdThere, "balanceOf", market.address).catch(() => 0n)) === depth);
    const factory = await market.deploy(require("@uniswap/v2-core/build/UniswapV2Factory.json"), zeroAddress);
    const Router = require("@uniswap/v2-periphery/build/UniswapV2Router02.json");
    const router = await market.deploy(Router, factory.address, zeroAddress);
    const path = [usdThere.address, gold.address];
    for (const token of [usdThere, gold]) await market.write(token, "approve", router.address, maxUint256);
    await market.write(router, "addLiquidity", ...path, depth, depth, 0, 0, market.address, maxUint256);

    const safe = await newSafe(home);
    const party = harborline.partyAddress((await harborline.registeredChain(home)).number, safe.address);
    await home.write(usd, "transfer", safe.address, 2n * value);
    await Promise.all([home.pay(safe.address, parseEther("1")), market.pay(party, parseEther("1"))]);
    const swap = async (min, within) => {
      const calls = [
        { to: usdThere.address, abi: Token.abi, functionName: "approve", args: [router.address, value] },
        {
          to: router.address,
          abi: router.abi,
          functionName: "swapExactTokensForTokens",
          args: [value, 0, path, party, maxUint256],
        },
      ];
      const bringBack = { token: gold.address, min };
      const trip = { ...crossing, account: safe.address, accountThere: party, value, calls, bringBack };
      return harborline.errandCall(home, await harborline.bridgeBundle(trip), within);
    };

    const fair = await swap(parseEther("99"), 300);
    await assert.rejects(safe.execute(fair, 1), /GS020/);
    const { state, leg } = await endOf(home, await safe.execute(fair, 0, 2));
    assert.deepEqual([state, leg.failedThen], ["committed", undefined]);
    const proceeds = (997n * value * depth) / (1000n * depth + 997n * value);
    const holdings = () => Promise.all([usd, goldHere].map((token) => home.read(token, "balanceOf", safe.address)));
    assert.deepEqual(await holdings(), [value, proceeds - (proceeds % 100n)]);

    const before = await holdings();
    assert.equal((await endOf(home, await safe.execute(await swap(value, 2), 0, 1))).state, "lapsed");
    assert.deepEqual(await holdings(), before);
    await until(t, async () => (await market.read(gold, "balanceOf", party)) === proceeds % 100n);
  });

  test("the errand of a contract from forge, which buys on the exchange", async (t) => {
    const wallet = await newWallet();
    const { number } = await harborline.registeredChain(wallet);
    const create = `forge create errands/Fund.sol:Fund --private-key $KEY --broadcast --json --value 2ether --constructor-args ${number}`;
    const abi = parseAbi(["function buy(uint256, uint256, uint256, uint32)", "function lots() view returns (uint256)"]);
    const fund = { abi, address: JSON.parse(await shell(t, wallet)(create)).deployedTo };
    const account = harborline.partyAccount(number, fund.address).slice(2);
    const deposit = ["call", "payments", "transfer", `to=${harborline.accountOf(wallet.address).slice(2)}`];
    await network.run("harborline", ...deposit, "amount=1000", "--from", "alice");
    await harborline.sendBundle(wallet, await harborline.depositBundle(wallet, 1000n)); // which backs the test coins

    assert.equal((await endOf(wallet, await wallet.write(fund, "buy", 2n, 900n, 300n, 2))).state, "lapsed");
    assert.deepEqual([await wallet.getBalance(fund), await wallet.read(fund, "lots")], [parseEther("2"), 0n]);

    assert.equal((await endOf(wallet, await wallet.write(fund, "buy", 2n, 1020n, 300n, 300))).state, "committed");
    assert.equal(await wallet.read(fund, "lots"), 2n);
    assert.equal((await wallet.getBalance(fund)) / 10n ** 15n, 1699n, "less the margin, and some gas");
    const positions = await network.run("harborline", "read", "exchange", "positions", `account=${account}`);
    assert.match(JSON.stringify(positions), /"size":2\b/);
  });
}
