import {
  type Address,
  type Client,
  erc20Abi,
  type Hex,
  isAddressEqual,
  parseAbi,
  parseEventLogs,
  type TransactionReceipt,
} from "viem";
import {
  getBlockNumber,
  getCode,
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
  "event Entered(uint64 indexed number, (uint8 kind, address token, address who, bytes32 account, uint64 amount, string symbol, address[] wardens, uint64 blockNumber, uint64 time) entry)",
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
  /** An account on the port, with or without `0x`. The default is the wallet's, which a contract wallet does not have. */
  to?: string;
  /** Ends the wait for a transaction, which may still land. */
  signal?: AbortSignal;
}

const pause = (ethereum: Client) => new Promise((wake) => setTimeout(wake, ethereum.pollingInterval));

/** The code of an ordinary wallet that has delegated, by EIP-7702, begins so. It still has its key. */
const delegation = "0xef0100";

/** Refuses the account of a contract's address, since no key could ever sign for that. */
async function checkPayee(ethereum: Wallet, account: Hex): Promise<void> {
  const address = account.slice(0, 42) as Address;
  if (/^0x0{24}/.test(account)) throw new Error("That is a padded address, and no account. Use accountOf.");
  if (account !== accountOf(address).toLowerCase()) return;
  const code = await getCode(ethereum, { address });
  const isYetToBeDeployed = ethereum.account.type === "smart" && isAddressEqual(address, ethereum.account.address);
  if (isYetToBeDeployed || (code && !code.startsWith(delegation)))
    throw new Error(
      `${address} is a contract, which cannot sign on the port. Give "to" an account whose key you have.`,
    );
}

/** Waits however long that takes: giving up on a transaction that can still land would invite a second one. */
async function mined(ethereum: Client, hash: Hex, signal?: AbortSignal): Promise<TransactionReceipt> {
  for (; ; await pause(ethereum)) {
    let isOther = false;
    const receipt = await waitForTransactionReceipt(ethereum, {
      hash,
      timeout: 0,
      signal,
      onReplaced: ({ reason }) => (isOther = reason !== "repriced"),
    }).catch(() => undefined);
    if (!receipt && signal?.aborted)
      throw new Error(`The transaction ${hash} may still land.`, { cause: signal.reason });
    if (!receipt) continue;
    if (isOther) throw new Error(`The wallet has cancelled or replaced the transaction ${hash}.`);
    if (receipt.status !== "success") throw new Error(`The transaction ${receipt.transactionHash} has reverted.`);
    return receipt;
  }
}

/** Approves just the amount, and deposits it. The port credits it once Ethereum's block is final. */
export async function depositToPort(ethereum: Wallet, deposit: PortDeposit): Promise<Hex> {
  checkFields("A deposit", deposit, "port", "token", "amount", "to", "signal");
  const { port, token, amount, signal, to = accountOf(ethereum.account.address) } = deposit;
  if (!/^(0x)?[0-9a-f]{64}$/i.test(to)) throw new Error("An account has 64 hex digits. For an address, use accountOf.");
  const [unit, , canEnter] = await readContract(ethereum, {
    address: port,
    abi: portAbi,
    functionName: "getToken",
    args: [token],
  });
  if (unit === 0n) throw new Error(`The port does not take the token ${token}.`);
  if (amount < 1n || amount > canEnter) throw new Error(`The port's daily cap now allows from 1 to ${canEnter} units.`);
  const account = `0x${to.slice(-64).toLowerCase()}` as const;
  await checkPayee(ethereum, account);
  const from = { account: ethereum.account, chain: ethereum.chain };
  const [raw, erc20] = [amount * unit, { address: token, abi: erc20Abi }];
  const approve = async (value: bigint) =>
    mined(
      ethereum,
      await writeContract(ethereum, { ...from, ...erc20, functionName: "approve", args: [port, value] }),
      signal,
    );
  const allowed = await readContract(ethereum, {
    ...erc20,
    functionName: "allowance",
    args: [from.account.address, port],
  });
  if (allowed < raw) {
    if (allowed > 0n) await approve(0n); // USDT changes an allowance only from or to zero
    await approve(raw);
    await checkPayee(ethereum, account); // a contract wallet may be deployed by its first transaction
  }
  const call = { address: port, abi: portAbi, functionName: "deposit", args: [token, account, raw] } as const;
  const { logs, transactionHash } = await mined(ethereum, await writeContract(ethereum, { ...from, ...call }), signal);
  // A contract wallet's transaction can succeed though its call has failed.
  const isMade = parseEventLogs({ abi: portAbi, eventName: "Entered", logs }).some(
    ({ address, args: { entry } }) =>
      isAddressEqual(address, port) && entry.account === account && entry.amount === amount,
  );
  if (!isMade) throw new Error(`The transaction ${transactionHash} has made no deposit.`);
  return transactionHash;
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

/** What one question for logs asks for at first, and how many of the newest blocks are read again, for the sake of reorganizations. */
const [mostBlocks, unsettledBlocks] = [1000n, 64n];

/**
 * Returns the Ethereum transaction that has paid the last of the withdrawal with a bundle's id. It looks from `fromBlock` on, which is
 * by default the present one, so give that if the withdrawal is older than the port's delay. Once the node has given any logs, it
 * outlasts the node's failures.
 */
export async function waitForWithdrawal(
  ethereum: Client,
  { port, id, fromBlock, signal }: { port: Address; id: Hex; fromBlock?: bigint; signal?: AbortSignal },
): Promise<Hex> {
  const event = { address: port, abi: portAbi, eventName: "Paid", args: { id } } as const;
  const first = fromBlock ?? (await getBlockNumber(ethereum));
  let [next, length, hasAnswered] = [first, mostBlocks, false];
  /** Nodes limit the range in different ways, and share no error for that. So any failure halves it. */
  const search = async (newest: bigint) => {
    while (next <= newest) {
      signal?.throwIfAborted();
      const toBlock = newest < next + length ? newest : next + length - 1n;
      try {
        const logs = await getContractEvents(ethereum, { ...event, fromBlock: next, toBlock });
        const last = logs.find((log) => log.args.left === 0n);
        if (last) return last.transactionHash;
        [next, hasAnswered] = [toBlock + 1n, true];
      } catch (error) {
        length = toBlock === next ? mostBlocks : (toBlock - next + 1n) / 2n;
        if (toBlock === next) throw error;
      }
    }
    next = newest - unsettledBlocks > first ? newest - unsettledBlocks : first;
    return undefined;
  };
  for (let searched: bigint | undefined; ; await pause(ethereum)) {
    signal?.throwIfAborted();
    try {
      const newest = await getBlockNumber(ethereum, { cacheTime: 0 });
      const found = newest !== searched && (await search(newest));
      if (found) return found;
      searched = newest;
    } catch (error) {
      if (!hasAnswered) throw error;
    }
  }
}
