import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeFunctionData, maxUint256, parseEther, parseEventLogs, zeroAddress } from "viem";
import { getUserOperationHash, toPackedUserOperation } from "viem/account-abstraction";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { chain, newWallet, require, Token } from "./chain.js";

const [depth, one] = [parseEther("1000"), parseEther("1")];
const stranger = () => privateKeyToAddress(generatePrivateKey());

/** Returns two new tokens in the order of their addresses. */
async function approvedPair(wallet, ...spenders) {
  const tokens = [await wallet.deploy(Token, "A"), await wallet.deploy(Token, "B")];
  for (const token of tokens) for (const s of spenders) await wallet.write(token, "approve", s.address, maxUint256);
  return tokens.sort((a, b) => (a.address < b.address ? -1 : 1));
}

export default function addTests() {
  test("Uniswap V2", async () => {
    const [wallet, to] = [await newWallet(), stranger()];
    const factory = await wallet.deploy(require("@uniswap/v2-core/build/UniswapV2Factory.json"), zeroAddress);
    const Router = require("@uniswap/v2-periphery/build/UniswapV2Router02.json");
    const router = await wallet.deploy(Router, factory.address, zeroAddress);
    const [a, b] = await approvedPair(wallet, router);
    await wallet.write(router, "addLiquidity", a.address, b.address, depth, depth, 0, 0, to, maxUint256);
    await wallet.write(router, "swapExactTokensForTokens", one, 0, [a.address, b.address], to, maxUint256);
    assert.equal(await wallet.read(b, "balanceOf", to), (997n * one * depth) / (1000n * depth + 997n * one));
  });

  test("Uniswap V3", async () => {
    const [wallet, recipient] = [await newWallet(), stranger()];
    const Factory = require("@uniswap/v3-core/artifacts/contracts/UniswapV3Factory.sol/UniswapV3Factory.json");
    const factory = await wallet.deploy(Factory);
    const periphery = (file, ...args) =>
      wallet.deploy(
        require(`@uniswap/v3-periphery/artifacts/contracts/${file}`),
        factory.address,
        zeroAddress,
        ...args,
      );
    const positions = await periphery("NonfungiblePositionManager.sol/NonfungiblePositionManager.json", zeroAddress);
    const router = await periphery("SwapRouter.sol/SwapRouter.json");
    const quoter = await periphery("lens/QuoterV2.sol/QuoterV2.json");
    const [a, b] = await approvedPair(wallet, positions, router);
    const terms = { fee: 3000, recipient, deadline: maxUint256 };
    await wallet.write(positions, "createAndInitializePoolIfNecessary", a.address, b.address, terms.fee, 2n ** 96n);
    const amounts = { amount0Desired: depth, amount1Desired: depth, amount0Min: 0, amount1Min: 0 };
    const range = { token0: a.address, token1: b.address, tickLower: -600, tickUpper: 600 };
    await wallet.write(positions, "mint", { ...terms, ...amounts, ...range });
    const swap = { ...terms, tokenIn: a.address, tokenOut: b.address, amountIn: one, sqrtPriceLimitX96: 0 };
    const [quote] = await wallet.read(quoter, "quoteExactInputSingle", swap);
    await wallet.write(router, "exactInputSingle", { ...swap, amountOutMinimum: parseEther("0.99") });
    assert.equal(await wallet.read(b, "balanceOf", recipient), quote);
  });

  test("Safe", async () => {
    const [wallet, to] = [await newWallet(), stranger()];
    const artifact = (file) => require(`@safe-global/safe-smart-account/build/artifacts/contracts/${file}`);
    const { abi, address: singleton } = await wallet.deploy(artifact("Safe.sol/Safe.json"));
    const factory = await wallet.deploy(artifact("proxies/SafeProxyFactory.sol/SafeProxyFactory.json"));
    const args = [[wallet.address], 1, zeroAddress, "0x", zeroAddress, zeroAddress, 0, zeroAddress];
    const setup = encodeFunctionData({ abi, functionName: "setup", args });
    const { logs } = await wallet.write(factory, "createProxyWithNonce", singleton, setup, 0);
    const safe = { abi, address: parseEventLogs({ abi: factory.abi, logs })[0].args.proxy };
    await wallet.pay(safe.address, one);
    const payment = [to, 7n, "0x", 0, 0, 0, 0, zeroAddress, zeroAddress];
    const signature = await wallet.account.sign({ hash: await wallet.read(safe, "getTransactionHash", ...payment, 0) });
    await wallet.write(safe, "execTransaction", ...payment, signature);
    await assert.rejects(wallet.write(safe, "execTransaction", ...payment, signature), /GS026/);
    assert.equal(await wallet.getBalance({ address: to }), 7n);
  });

  test("ERC-4337 and EIP-7702", async () => {
    const [wallet, to] = [await newWallet(), stranger()];
    const artifact = (name) => require(`@account-abstraction/contracts/artifacts/${name}.json`);
    const entryPoint = await wallet.deploy(artifact("EntryPoint"));
    const factory = await wallet.deploy(artifact("SimpleAccountFactory"), entryPoint.address);
    const callData = encodeFunctionData({
      ...artifact("SimpleAccount"),
      functionName: "execute",
      args: [to, 7n, "0x"],
    });
    const userOperation = {
      sender: await wallet.read(factory, "getAddress", wallet.address, 0),
      nonce: 0n,
      factory: factory.address,
      factoryData: encodeFunctionData({ ...factory, functionName: "createAccount", args: [wallet.address, 0] }),
      callData,
      callGasLimit: 100_000n,
      verificationGasLimit: 500_000n,
      preVerificationGas: 50_000n,
      ...(await wallet.estimateFeesPerGas()),
    };
    await wallet.pay(userOperation.sender, one);
    const domain = { chainId: chain.id, entryPointAddress: entryPoint.address, entryPointVersion: "0.8" };
    userOperation.signature = await wallet.account.sign({ hash: getUserOperationHash({ ...domain, userOperation }) });
    await wallet.write(entryPoint, "handleOps", [toPackedUserOperation(userOperation)], wallet.address);
    assert.equal(await wallet.getBalance({ address: to }), 7n);

    const { address } = await wallet.deploy(artifact("Simple7702Account"));
    const authorizationList = [await wallet.signAuthorization({ address, executor: "self" })];
    await wallet.sendTransactionSync({ to: wallet.address, data: callData, authorizationList });
    assert.equal(await wallet.getBalance({ address: to }), 14n);
  });
}
