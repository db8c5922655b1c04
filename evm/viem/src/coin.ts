import { type Account, type Chain, type Client, parseAbi, type Transport } from "viem";
import type { Bundle } from "./bundle.js";
import { accountOf, registeredChain, request } from "./chains.js";

export const systemAddress = "0x0000000000000000000000000000000000004842";

export const systemAbi = parseAbi([
  "function sendCoin(bytes32 account, string name) payable",
  "function collectFees() returns (uint256)",
]);

type Wallet = Client<Transport, Chain | undefined, Account>;

function endsOf(wallet: Wallet) {
  return Promise.all([
    registeredChain(wallet),
    request<{ chain: string; number: number; weiPerUnit: string }>(wallet, "harborline_coin"),
  ]);
}

/** Moves units from the wallet's account on the coin's chain to its balance on its EVM chain. It takes no gas. */
export async function depositBundle(wallet: Wallet, units: bigint): Promise<Bundle> {
  const [evm, coin] = await endsOf(wallet);
  return {
    legs: [
      { chain: coin.chain, method: "send", args: { send: [{ chain: evm.number, amount: units }] } },
      { chain: evm.name, deposit: true },
    ],
  };
}

/** Moves units back. */
export async function withdrawalBundle(wallet: Wallet, units: bigint): Promise<Bundle> {
  const [evm, coin] = await endsOf(wallet);
  const args = [accountOf(wallet.account.address), ""];
  const value = units * BigInt(coin.weiPerUnit);
  return {
    legs: [
      { chain: coin.chain, method: "receive", args: { receive: [{ chain: evm.number, amount: units }] } },
      { chain: evm.name, calls: [{ to: systemAddress, abi: systemAbi, functionName: "sendCoin", args, value }] },
    ],
  };
}
