import { type Address, type Client, erc20Abi, type Hex, parseAbi } from "viem";
import {
  getBlockNumber,
  getContractEvents,
  readContract,
  waitForTransactionReceipt,
  writeContract,
} from "viem/actions";
import type { Bundle, Wallet } from "./bundle.js";
import { accountOf, request, type RegisteredChain } from "./chains.js";
import { checkFields } from "./encode.js";

/** What users call on a port's contract, on Ethereum. */
export const portAbi = parseAbi([
  "function deposit(address token, bytes32 account, uint256 raw)",
  "function getToken(address token) view returns (uint256 unit, uint256 cap, uint256 canEnter, uint256 canLeave)",
  "event Paid(bytes32 indexed id, address indexed to, address token, uint256 amount, uint256 left)",
  "error IsClosed()",
  "error UnknownToken()",
  "error NoAccount()",
  "error NotWholeUnits(uint256 unit)",
  "error ArrivedShort()",
  "error OverCap(uint256 available)",
]);

export interface PortDeposit {
  /** The port's contract. */
  port: Address;
  token: Address;
  /** In the asset's units, which have the token's decimals, but at most 6. */
  amount: bigint;
  /** An account on the port, with or without `0x`. The default is the wallet's. */
  to?: string;
}

/** Approves just the amount, and deposits it. The port credits it once Ethereum's block is final. */
export async function depositToPort(ethereum: Wallet, deposit: PortDeposit): Promise<Hex> {
  checkFields("A deposit", deposit, "port", "token", "amount", "to");
  const { port, token, amount, to = accountOf(ethereum.account.address) } = deposit;
  if (!/^(0x)?[0-9a-f]{64}$/i.test(to)) throw new Error("An account has 64 hex digits. For an address, use accountOf.");
  const [unit, , canEnter] = await readContract(ethereum, {
    address: port,
    abi: portAbi,
    functionName: "getToken",
    args: [token],
  });
  if (unit === 0n) throw new Error(`The port does not take the token ${token}.`);
  if (amount < 1n || amount > canEnter) throw new Error(`The port's daily cap now allows from 1 to ${canEnter} units.`);
  const mined = async (hash: Hex) => {
    const receipt = await waitForTransactionReceipt(ethereum, { hash });
    if (receipt.status !== "success") throw new Error(`The transaction ${receipt.transactionHash} has reverted.`);
    return receipt.transactionHash;
  };
  const from = { account: ethereum.account, chain: ethereum.chain };
  const [raw, erc20] = [amount * unit, { address: token, abi: erc20Abi }];
  if (
    (await readContract(ethereum, { ...erc20, functionName: "allowance", args: [from.account.address, port] })) < raw
  ) {
    await mined(await writeContract(ethereum, { ...from, ...erc20, functionName: "approve", args: [port, raw] }));
  }
  const args = [token, `0x${to.slice(-64)}`, raw] as const;
  return mined(await writeContract(ethereum, { ...from, address: port, abi: portAbi, functionName: "deposit", args }));
}

export interface PortWithdrawal {
  /** Such as `usdc@5`. */
  asset: string;
  amount: bigint;
  /** An address on Ethereum. */
  to: Address;
  /** Is taken too, for whoever pays the gas there. */
  tip?: bigint;
  /** The chain with a bank that has the money. The default is the port. */
  from?: string;
}

/** Returns the bundle that withdraws an asset to Ethereum. `server` is a client of any EVM chain of the network. */
export async function portWithdrawalBundle(server: Client, withdrawal: PortWithdrawal): Promise<Bundle> {
  checkFields("A withdrawal", withdrawal, "asset", "amount", "to", "tip", "from");
  const { asset, amount, to, tip = 0n } = withdrawal;
  const chains = await request<RegisteredChain[]>(server, "harborline_chains");
  const port = chains.find((c) => asset.endsWith(`@${c.number}`) && c.app === "port");
  if (!port) throw new Error(`The home of ${asset} is not a port.`);
  const from = chains.find((c) => c.name === (withdrawal.from ?? port.name));
  if (!from) throw new Error(`The network has no chain ${withdrawal.from}.`);
  const withdraw = { method: "withdraw", args: { asset, amount, to, tip } };
  if (from === port) return { legs: [{ chain: port.name, ...withdraw }] };
  const end = (chain: number) => [{ chain, amount: amount + tip }];
  return {
    legs: [
      { chain: from.name, method: "asset_send", args: { asset, send: end(port.number) } },
      { chain: port.name, method: "asset_receive", args: { asset, receive: end(from.number) }, then: [withdraw] },
    ],
  };
}

/**
 * Returns the Ethereum transaction that has paid the last of the withdrawal with a bundle's id. It looks from `fromBlock` on, which is
 * by default the present one, so give that if the withdrawal is older than the port's delay.
 */
export async function waitForWithdrawal(
  ethereum: Client,
  { port, id, fromBlock, signal }: { port: Address; id: Hex; fromBlock?: bigint; signal?: AbortSignal },
): Promise<Hex> {
  for (fromBlock ??= await getBlockNumber(ethereum); ;) {
    signal?.throwIfAborted();
    const newest = await getBlockNumber(ethereum, { cacheTime: 0 });
    const toBlock: bigint = newest < fromBlock + 1000n ? newest : fromBlock + 999n;
    const event = { address: port, abi: portAbi, eventName: "Paid", args: { id } } as const;
    const logs = toBlock < fromBlock ? [] : await getContractEvents(ethereum, { ...event, fromBlock, toBlock });
    const last = logs.find((log) => log.args.left === 0n);
    if (last) return last.transactionHash;
    if (toBlock < newest)
      fromBlock = toBlock - 64n; // a reorganization may move the payment back a little
    else await new Promise((wake) => setTimeout(wake, ethereum.pollingInterval));
  }
}
