import {
  type Address,
  type Client,
  concat,
  encodeFunctionData,
  getAddress,
  type Hex,
  isAddressEqual,
  keccak256,
  type Log,
  parseAbi,
  parseEventLogs,
  slice,
  stringToHex,
  toHex,
} from "viem";
import type { Bundle, BundleOutcome, Call, EvmLeg, GoLeg } from "./bundle.js";
import { type RegisteredChain, registeredChain, request } from "./chains.js";
import { systemAddress } from "./coin.js";
import { checkFields, deciderOf, encodeBundle } from "./encode.js";

export const errandAbi = parseAbi([
  "struct Step { string method; string args; }",
  "struct Call { address to; uint256 value; bytes data; uint64 gas; }",
  "struct Leg { uint32 chain; Step[] steps; bool deposit; Call[] calls; bool lateDeposit; Call[] then; }",
  "struct Amount { string name; uint32 setter; uint64 min; uint64 max; }",
  "struct Errand { Leg[] legs; Amount[] amounts; uint32 decider; uint32 within; }",
  "function placeErrand(Errand errand) returns (bytes32 id)",
  "event ErrandPlaced(address indexed party, bytes32 indexed id, uint64 until)",
]);

/** Returns the account, on every chain, of an address that places errands on the chain with this number. */
export function partyAccount(home: number, party: Address): Hex {
  return concat([getAddress(party).toLowerCase() as Hex, toHex(home, { size: 4 }), `0x${"dd".repeat(8)}`]);
}

/** Returns the address from which such a party acts on EVM chains other than its home. It pays its gas there. */
export function partyAddress(home: number, party: Address): Address {
  return getAddress(slice(keccak256(concat([stringToHex("harborline/address/1"), partyAccount(home, party)])), 12));
}

/**
 * Returns the call that places a bundle as an errand, for so many seconds. Whoever makes it is the party, such as a Safe.
 * A contract that only passes the call on must make it as a DELEGATECALL, which is a Safe's operation 1.
 * The server gives the chains' numbers, so those who sign it should check them.
 */
export async function errandCall(server: Client, bundle: Bundle, within = 60): Promise<{ to: Address; data: Hex }> {
  checkFields("An errand", bundle, "legs", "amounts", "decider");
  const encoded = encodeBundle(systemAddress, bundle);
  const chains = await request<RegisteredChain[]>(server, "harborline_chains");
  const numberOf = (name: string) => {
    const chain = chains.find((c) => c.name === name);
    if (!chain) throw new Error(`The network has no chain named "${name}".`);
    return chain.number;
  };
  const legOf = (leg: EvmLeg | GoLeg, i: number) => {
    if (leg.account !== undefined || leg.memo !== undefined) {
      throw new Error(`An errand's leg on ${leg.chain} acts for its party, and has neither an account nor a memo.`);
    }
    const { method, args, then = [] } = encoded.legs[i]!;
    const [steps, evm] = "method" in leg ? [[{ method, args }, ...then], undefined] : [[], leg];
    return {
      chain: numberOf(leg.chain),
      steps,
      deposit: !!evm?.deposit,
      calls: (evm?.calls ?? []).map(callOf),
      lateDeposit: !!evm?.lateDeposit,
      then: (evm?.then ?? []).map(callOf),
    };
  };
  // A lone leg elsewhere gets one on the home beside it. It then decides, or a contended chain would refuse it.
  const only = bundle.legs.length === 1 ? bundle.legs[0]!.chain : undefined;
  const decider = deciderOf(encoded) ?? (only && only !== (await registeredChain(server)).name ? only : undefined);
  const errand = {
    legs: bundle.legs.map(legOf),
    amounts: (bundle.amounts ?? []).map((amount) => ({ ...amount, setter: numberOf(amount.setter) })),
    decider: decider ? numberOf(decider) : 0,
    within,
  };
  return {
    to: systemAddress,
    data: encodeFunctionData({ abi: errandAbi, functionName: "placeErrand", args: [errand] }),
  };
}

function callOf(call: Call) {
  const data = "abi" in call ? encodeFunctionData(call) : (call.data ?? "0x");
  return { to: call.to, value: call.value ?? 0n, data, gas: call.gas ?? 0n };
}

/** Returns the ids of the errands that a transaction has placed. */
export function errandsIn(receipt: { logs: Log[] }): Hex[] {
  const logs = receipt.logs.filter((log) => isAddressEqual(log.address, systemAddress));
  return parseEventLogs({ abi: errandAbi, logs }).map((log) => log.args.id);
}

/** What has become of an errand. One that has committed has its bundle's id, and its leg on the home. */
export type Errand =
  { state: "open" | "lapsed" | "forfeited" } | { state: "committed"; bundle: Hex; leg: BundleOutcome["legs"][0] };

/** Asks a server of the errand's home. It throws if that chain has placed none with the id. */
export async function getErrand(home: Client, id: Hex): Promise<Errand> {
  const errand = await request<Errand | null>(home, "harborline_getErrand", id);
  if (!errand) throw new Error(`This chain has placed no errand ${id}.`);
  return errand;
}

/** Is getErrand once the errand is no longer open. */
export async function waitForErrand(home: Client, id: Hex): Promise<Errand> {
  for (let pause = 50; ; pause = Math.min(2 * pause, 2000)) {
    const errand = await getErrand(home, id);
    if (errand.state !== "open") return errand;
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}
