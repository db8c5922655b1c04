import { type Address, erc20Abi, getAddress, keccak256, parseAbi, slice, stringToHex } from "viem";
import { getCode } from "viem/actions";
import type { Bundle, Call, Wallet } from "./bundle.js";
import { accountOf, type RegisteredChain, registeredChain, request } from "./chains.js";
import { systemAbi, systemAddress } from "./coin.js";

/** An asset's token is an ERC-20 without decimals, which also has the functions of AssetToken.sol. */
export const assetAbi = [
  ...erc20Abi,
  ...parseAbi([
    "function accept() returns (address to, uint256 value)",
    "function acceptLater()",
    "function claim(address to)",
    "function owed(address to) view returns (uint256)",
    "function send(bytes32 account, uint256 value, string open)",
    "function mark()",
    "function sendGain(bytes32 account, string open)",
  ]),
] as const;

function homeOf(asset: string): number {
  const home = /^[a-z0-9_]{1,16}@([1-9][0-9]{0,9})$/.exec(asset)?.[1];
  if (!home) throw new Error(`"${asset}" is no asset. One is named as usd@2, with the number of its home chain.`);
  return Number(home);
}

/** Returns the address of an asset's token, which is the same on every EVM chain. */
export function assetAddress(asset: string): Address {
  homeOf(asset);
  return getAddress(slice(keccak256(stringToHex(`harborline/asset/1${asset}`)), 12));
}

async function endsOf(wallet: Wallet, asset: string) {
  const number = homeOf(asset);
  const [evm, chains] = await Promise.all([
    registeredChain(wallet),
    request<RegisteredChain[]>(wallet, "harborline_chains"),
  ]);
  const home = chains.find((chain) => chain.number === number);
  if (!home) throw new Error(`The network has no chain ${number}, which would be the home of ${asset}.`);
  return { evm, home, token: { to: assetAddress(asset), abi: assetAbi } };
}

/** Moves some of an asset from the wallet's account on its home to its token, which it makes if need be. */
export async function assetDepositBundle(wallet: Wallet, asset: string, amount: bigint): Promise<Bundle> {
  const { evm, home, token } = await endsOf(wallet, asset);
  const calls: Call[] = [{ ...token, functionName: "accept" }];
  if (!(await getCode(wallet, { address: token.to }))) {
    calls.unshift({ to: systemAddress, abi: systemAbi, functionName: "assetToken", args: [asset] });
  }
  return {
    legs: [
      { chain: home.name, method: "asset_send", args: { asset, send: [{ chain: evm.number, amount }] } },
      { chain: evm.name, calls },
    ],
  };
}

/** Moves some back. */
export async function assetWithdrawalBundle(wallet: Wallet, asset: string, amount: bigint): Promise<Bundle> {
  const { evm, home, token } = await endsOf(wallet, asset);
  const args = [accountOf(wallet.account.address), amount, ""];
  return {
    legs: [
      { chain: home.name, method: "asset_receive", args: { asset, receive: [{ chain: evm.number, amount }] } },
      { chain: evm.name, calls: [{ ...token, functionName: "send", args }] },
    ],
  };
}
