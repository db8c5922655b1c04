import { type Address, type Client, erc20Abi, parseAbi } from "viem";
import { readContract } from "viem/actions";
import type { Bundle, Call } from "./bundle.js";
import { registeredChain } from "./chains.js";
import { checkFields } from "./encode.js";

export const bridgeAddress = "0x0000000000000000000000000000000000004843";

export const bridgeAbi = parseAbi([
  "function introduce(uint32 chain, address token)",
  "function welcome(uint32 chain)",
  "function send(uint32 chain, address token, address to, uint256 value)",
  "function mark(address token)",
  "function sendGain(uint32 chain, address token, address to, string open, uint256 unit)",
  "function accept(uint32 chain, bytes vaults)",
  "function acceptLater(uint32 chain)",
  "function claim(uint32 chain, address token, address to, bytes vaults)",
  "function owed(uint32 chain, address token, address to) view returns (uint256)",
  "function findVaults(uint32 chain, address token, address to, uint256 value) view returns (bytes)",
  "function wrapperAddress(uint32 chain, address token) view returns (address)",
  "function origins(address wrapped) view returns (uint32 chain, address token)",
  "event Sent(uint32 indexed chain, address indexed token, address indexed from, address to, uint256 value)",
  "event Received(uint32 indexed chain, address indexed token, address indexed to, uint256 value)",
]);

const bridge = { address: bridgeAddress, abi: bridgeAbi } as const;

/** Tokens that an account takes from one chain to another, and what it does there. */
export interface Crossing {
  account: Address;
  /** Who gets the tokens on the second chain, if not the same address. For an errand, that is its partyAddress. */
  accountThere?: Address;
  from: Client;
  to: Client;
  /** The token's address on the first chain. */
  token: Address;
  value: bigint;
  /** These run on the second chain once the tokens are there. */
  calls?: Call[];
  bringBack?: Proceeds;
}

/** What the calls gain of a token on the second chain. The bundle aborts unless that is within the bounds. */
export interface Proceeds {
  token: Address;
  min: bigint;
  /** By default twice min. An open amount has 63 bits, so under 2^-59 of this may stay behind. */
  max?: bigint;
}

/** One chain's part of a bundle. */
class Side {
  readonly calls: Call[] = [];

  private constructor(
    readonly client: Client,
    readonly chain: string,
    readonly number: number,
  ) {}

  static async of(client: Client): Promise<Side> {
    const { name, number } = await registeredChain(client);
    return new Side(client, name, number);
  }

  /** Returns the token that one of this chain arrives as on another, and whether that is the original. */
  async counterpart(token: Address, on: Side): Promise<{ token: Address; home: boolean }> {
    const [origin, original] = await readContract(this.client, { ...bridge, functionName: "origins", args: [token] });
    if (origin === on.number) return { token: original, home: true };
    const args = [this.number, token] as const;
    return { token: await readContract(on.client, { ...bridge, functionName: "wrapperAddress", args }), home: false };
  }

  /** Readies a transfer of up to a value, and returns what the other side needs to take it. */
  async depart(account: Address, token: Address, value: bigint, to: Side, payee: Address) {
    const arrival = await this.counterpart(token, to);
    if (arrival.home) {
      const args = [this.number, arrival.token, payee, value] as const;
      return { ...arrival, vaults: await readContract(to.client, { ...bridge, functionName: "findVaults", args }) };
    }
    const args = [account, bridgeAddress] as const;
    if ((await readContract(this.client, { address: token, abi: erc20Abi, functionName: "allowance", args })) < value) {
      this.calls.push({ to: token, abi: erc20Abi, functionName: "approve", args: [bridgeAddress, value] });
    }
    return { ...arrival, vaults: "0x" };
  }
}

function call(functionName: string, ...args: unknown[]): Call {
  return { to: bridgeAddress, abi: bridgeAbi, functionName, args };
}

/** Returns the address that a token of one chain has on another, once it has been introduced there. */
export async function wrapperAddress(from: Client, to: Client, token: Address): Promise<Address> {
  const [here, there] = await Promise.all([Side.of(from), Side.of(to)]);
  return (await here.counterpart(token, there)).token;
}

/** Makes a token known to another chain. That comes once, before its first crossing, and anyone may do it. */
export async function introductionBundle(from: Client, to: Client, token: Address): Promise<Bundle> {
  const [here, there] = await Promise.all([Side.of(from), Side.of(to)]);
  return {
    legs: [
      { chain: here.chain, calls: [call("introduce", there.number, token)] },
      { chain: there.chain, calls: [call("welcome", here.number)] },
    ],
  };
}

/** Returns the bundle of a crossing, with the approvals that the bridge needs. The second chain decides. */
export async function bridgeBundle(crossing: Crossing): Promise<Bundle> {
  const { account, accountThere = account, from, to, token, value, calls, bringBack } = crossing;
  checkFields("A crossing", crossing, "account", "accountThere", "from", "to", "token", "value", "calls", "bringBack");
  if (bringBack) checkFields("bringBack", bringBack, "token", "min", "max");
  const [here, there] = await Promise.all([Side.of(from), Side.of(to)]);
  const { vaults } = await here.depart(account, token, value, there, accountThere);
  here.calls.push(call("send", there.number, token, accountThere, value));
  there.calls.push(call("accept", here.number, vaults));
  if (bringBack) there.calls.push(call("mark", bringBack.token));
  there.calls.push(...(calls ?? []));

  const [amounts, then] = [[], []] as [NonNullable<Bundle["amounts"]>, Call[]];
  if (bringBack) {
    const { token, min, max = 2n * min } = bringBack;
    if (max <= 0n) throw new Error("bringBack needs a positive min, or a max.");
    let unit = 1n;
    while (max / unit >= 1n << 63n) unit *= 10n;
    const back = await there.depart(accountThere, token, max, here, account);
    there.calls.push(call("sendGain", here.number, token, account, "proceeds", unit));
    here.calls.push(call("acceptLater", there.number));
    then.push(call("claim", there.number, back.token, account, back.vaults));
    amounts.push({ name: "proceeds", setter: there.chain, min: (min + unit - 1n) / unit, max: max / unit });
  }
  return {
    legs: [
      { chain: here.chain, calls: here.calls, then },
      { chain: there.chain, calls: there.calls },
    ],
    amounts,
    decider: there.chain,
  };
}
