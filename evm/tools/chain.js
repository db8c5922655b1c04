// Starts the chain that all tests share.
import assert from "node:assert/strict";
import fs from "node:fs";
import { createRequire } from "node:module";
import os from "node:os";
import path from "node:path";
import { setTimeout } from "node:timers/promises";
import { createWalletClient, encodeDeployData, http, nonceManager, parseEther, publicActions } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { harborlineChain } from "../viem/dist/src/index.js";
import { Network } from "../viem/dist/test/network.js";

export const require = createRequire(import.meta.url);

/** OpenZeppelin's ERC-20. */
export const Token = {
  abi: require("../contracts/compiled/TestToken.json"),
  bytecode: `0x${fs.readFileSync(require.resolve("../contracts/compiled/TestToken.hex"), "utf8").trim()}`,
};

export const network = new Network();
await network.start();
export const { url, chain, newWallet } = await addChain("tools");
export const socketUrl = url.replace("http", "ws");

export async function addChain(name) {
  const { url, accounts } = await network.addChain(name);
  const chain = await harborlineChain(url, network.id);
  const faucet = connect(chain, accounts[0].key, { nonceManager });
  async function newWallet() {
    const wallet = connect(chain, generatePrivateKey());
    await faucet.pay(wallet.address, parseEther("100"));
    return wallet;
  }
  return { url, chain, newWallet };
}

function connect(chain, key, options) {
  const account = privateKeyToAccount(key, options);
  const client = createWalletClient({ chain, account, transport: http() }).extend(publicActions);
  const succeeded = (receipt) => (assert.equal(receipt.status, "success"), receipt);
  return client.extend(() => ({
    privateKey: key,
    address: account.address,
    /** Returns a contract as viem's actions take it. */
    async deploy({ abi, bytecode }, ...args) {
      const data = encodeDeployData({ abi, args, bytecode: bytecode.replace(/^(0x)?/, "0x") });
      return { abi, address: succeeded(await client.sendTransactionSync({ data })).contractAddress };
    },
    pay: async (to, value) => succeeded(await client.sendTransactionSync({ to, value })),
    read: (contract, functionName, ...args) => client.readContract({ ...contract, functionName, args }),
    write: async (contract, functionName, ...args) =>
      succeeded(await client.writeContractSync({ ...contract, functionName, args })),
  }));
}

/** Copies one of the projects here, since tools write beside their sources. */
export function copyOf(t, project) {
  const folder = fs.mkdtempSync(path.join(os.tmpdir(), "harborline-tools-"));
  t.after(() => fs.rmSync(folder, { recursive: true }));
  fs.cpSync(path.join(import.meta.dirname, project), folder, { recursive: true });
  fs.copyFileSync(path.join(import.meta.dirname, "package.json"), path.join(folder, "package.json"));
  fs.symlinkSync(path.join(import.meta.dirname, "node_modules"), path.join(folder, "node_modules"));
  fs.cpSync(require.resolve("../contracts/Harborline.sol"), path.join(folder, "harborline/Harborline.sol"));
  return folder;
}

export async function until(t, condition) {
  while (!(await condition())) await setTimeout(50, undefined, { signal: t.signal });
}
