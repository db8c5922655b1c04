import { parseAbi } from "viem";
import type { Bundle, GoLeg, Wallet } from "./bundle.js";
import { accountOf, registeredChain, request } from "./chains.js";

export const systemAddress = "0x0000000000000000000000000000000000004842";

export const systemAbi = parseAbi([
  "function sendCoin(bytes32 account, string name) payable",
  "function assetToken(string asset) returns (address)",
  "function collectFees() returns (uint256)",
]);

interface Coin {
  chain: string;
  weiPerUnit: string;
  asset?: string;
}

function endsOf(wallet: Wallet) {
  return Promise.all([registeredChain(wallet), request<Coin>(wallet, "harborline_coin")]);
}

/** Returns the leg on the coin's chain. */
function bankLeg({ chain, asset }: Coin, way: "send" | "receive", evm: number, amount: bigint): GoLeg {
  return { chain, method: asset ? `asset_${way}` : way, args: { asset, [way]: [{ chain: evm, amount }] } };
}

/** Moves units from the wallet's account on the coin's chain to its balance on its EVM chain. It takes no gas. */
export async function depositBundle(wallet: Wallet, units: bigint): Promise<Bundle> {
  const [evm, coin] = await endsOf(wallet);
  return {
    legs: [bankLeg(coin, "send", evm.number, units), { chain: evm.name, deposit: true }],
  };
}

/** Moves units back. */
export async function withdrawalBundle(wallet: Wallet, units: bigint): Promise<Bundle> {
  const [evm, coin] = await endsOf(wallet);
  const args = [accountOf(wallet.account.address), ""];
  const value = units * BigInt(coin.weiPerUnit);
  return {
    legs: [
      bankLeg(coin, "receive", evm.number, units),
      { chain: evm.name, calls: [{ to: systemAddress, abi: systemAbi, functionName: "sendCoin", args, value }] },
    ],
  };
}
