import assert from "node:assert/strict";
import { test } from "node:test";
import { ContractFactory, JsonRpcProvider, Wallet, WebSocketProvider } from "ethers";
import { createPublicClient, http, webSocket } from "viem";
import { sendBundle } from "../viem/dist/src/index.js";
import { chain, newWallet, socketUrl, Token, until, url } from "./chain.js";

const payee = "0x0000000000000000000000000000000000001234";

export default function addTests() {
  for (const [name, transport] of Object.entries({
    HTTP: http(),
    WebSockets: webSocket(undefined, { reconnect: false }),
  })) {
    test(`viem over ${name}`, async (t) => {
      const [wallet, client] = [await newWallet(), createPublicClient({ chain, transport })];
      const token = await wallet.deploy(Token, "T");
      const seen = [];
      t.after(client.watchContractEvent({ ...token, onLogs: (logs) => seen.push(...logs.map((l) => l.args.value)) }));
      t.after(async () => (await client.transport.getRpcClient?.())?.close());
      await until(t, async () => (await wallet.write(token, "transfer", payee, 0n)) && seen.length);

      const { blockNumber } = await wallet.write(token, "transfer", payee, 1n);
      const call = { to: token.address, abi: token.abi, functionName: "transfer", args: [payee, 2n] };
      await sendBundle(wallet, { legs: [{ chain: chain.name, calls: [call] }] });
      await until(t, () => seen.includes(2n));
      assert.deepEqual(seen.filter(Boolean), [1n, 2n]);
      assert.equal((await client.getContractEvents({ ...token, fromBlock: blockNumber })).length, 2);

      const balance = { ...token, functionName: "balanceOf", args: [payee] };
      assert.equal(await client.readContract({ ...balance, blockNumber }), 1n);
      const { results } = await client.simulateCalls({
        account: wallet.address,
        calls: [call, { ...call, ...balance }],
      });
      assert.equal(results[1].result, 5n);
    });
  }

  // By default ethers repeats any answer for 250 ms, a nonce too, and a transaction here can take less.
  const providers = {
    HTTP: () => new JsonRpcProvider(url, undefined, { cacheTimeout: -1, pollingInterval: 100 }),
    WebSockets: () => new WebSocketProvider(socketUrl, undefined, { cacheTimeout: -1 }),
  };
  for (const [name, connect] of Object.entries(providers)) {
    test(`ethers over ${name}`, async (t) => {
      const provider = connect();
      t.after(() => provider.destroy());
      const wallet = new Wallet((await newWallet()).privateKey, provider);
      const token = await new ContractFactory(Token.abi, Token.bytecode, wallet).deploy("T");
      await token.waitForDeployment();
      const receipt = await (await token.transfer(payee, 5)).wait(2);
      const [event] = await token.queryFilter(token.filters.Transfer(null, payee));
      assert.equal(event.transactionHash, receipt.hash);
      assert.equal(
        (await provider.getBlock(receipt.blockHash, true)).getPrefetchedTransaction(receipt.hash).from,
        wallet.address,
      );
      await assert.rejects(token.transfer.staticCall(payee, 10n ** 40n), /ERC20InsufficientBalance/);
    });
  }
}
