// Writes a bundle as the server takes it. Whatever a bundle says is either written or refused, since the rest would commit without it.

import {
  type Abi,
  type AbiFunction,
  type Address,
  bytesToHex,
  decodeAbiParameters,
  encodeFunctionData,
  getAbiItem,
  type Hex,
  parseAbiItem,
  slice,
  toFunctionSignature,
} from "viem";
import type { Amount, Bundle, Call, EvmLeg, GoCall, GoLeg } from "./bundle.js";
import { accountOf } from "./chains.js";

export interface EncodedCall {
  method: string;
  args: string;
}

export interface EncodedLeg extends EncodedCall {
  chain: string;
  /** In hex without `0x`. It is missing if it is the wallet's own. */
  account: string | undefined;
  memo: Hex | undefined;
  then?: EncodedCall[] | undefined;
}

/** The argument of harborline_prepareBundle. */
export interface EncodedBundle {
  from: Address;
  legs: EncodedLeg[];
  amounts: { name: string; setter: string; min: string; max: string }[];
  decider: string | undefined;
  passes: string[] | undefined;
}

/** Refuses any other field. Types allow further fields wherever a value is no literal. */
export function checkFields(what: string, given: object, ...fields: string[]): void {
  for (const [field, value] of Object.entries(given)) {
    if (value !== undefined && !fields.includes(field)) {
      throw new Error(`${what} cannot have "${field}". Its fields are ${fields.join(", ")}.`);
    }
  }
}

export function encodeBundle(from: Address, bundle: Bundle): EncodedBundle {
  checkFields("A bundle", bundle, "legs", "amounts", "decider", "passes", "network");
  if (bundle.decider === null) throw new Error("A bundle of several legs has a decider. Name one, or leave it out.");
  return {
    from,
    legs: bundle.legs.map((leg) => encodeLeg(from, leg)),
    amounts: (bundle.amounts ?? []).map(encodeAmount),
    decider: bundle.decider,
    passes: bundle.passes,
  };
}

/** Is the one that is named, or else the leg that sets the first amount, or else the last of several. */
export function deciderOf({ decider, legs, amounts }: EncodedBundle): string | undefined {
  return decider || (legs.length > 1 ? (amounts[0]?.setter ?? legs.at(-1)?.chain) : undefined);
}

function encodeAmount(amount: Amount) {
  checkFields("An open amount", amount, "name", "setter", "min", "max");
  return { name: amount.name, setter: amount.setter, min: `${amount.min}`, max: `${amount.max}` };
}

function encodeLeg(from: Address, leg: EvmLeg | GoLeg): EncodedLeg {
  const isGo = "method" in leg;
  const own = isGo ? ["method", "args"] : ["deposit", "calls", "lateDeposit"];
  checkFields(`The leg on ${leg.chain}`, leg, "chain", ...own, "then", "account", "memo");
  const { chain, account, memo } = leg;
  return {
    chain,
    account: account === undefined ? undefined : encodeAccount(from, account),
    memo: memo instanceof Uint8Array ? bytesToHex(memo) : memo,
    ...(isGo ? { ...encodeGoCall(leg), then: leg.then?.map((call) => encodeFurther(chain, call)) } : encodeCalls(leg)),
  };
}

function encodeAccount(from: Address, account: string): string | undefined {
  if (!/^(0x)?(?!0{64})[0-9a-f]{64}$/i.test(account)) {
    throw new Error(`"${account}" is no account. One has 64 hex digits, and accountOf gives that of an address.`);
  }
  const digits = account.slice(-64).toLowerCase();
  return `0x${digits}` === accountOf(from) ? undefined : digits;
}

function encodeGoCall({ method, args }: GoCall): EncodedCall {
  return { method, args: exactJson(args ?? {}) };
}

function encodeFurther(chain: string, call: GoCall): EncodedCall {
  checkFields(`A further call on ${chain}`, call, "method", "args");
  return encodeGoCall(call);
}

/** Writes an EVM leg's arguments as the server does: in this order, in lower case, and without what is empty. */
function encodeCalls(leg: EvmLeg): EncodedCall {
  const encode = (calls?: Call[]) => {
    const encoded = calls?.map(encodeCall); // this throws at what is no list
    return encoded?.length ? encoded : undefined;
  };
  const args = {
    deposit: leg.deposit || undefined,
    calls: encode(leg.calls),
    lateDeposit: leg.lateDeposit || undefined,
    then: encode(leg.then),
  };
  return { method: "calls", args: JSON.stringify(args) };
}

function encodeCall(call: Call) {
  const [what, own] = "abi" in call ? ["with", ["abi", "functionName", "args"]] : ["without", ["data"]];
  checkFields(`A call ${what} an abi`, call, "to", "value", "gas", ...own);
  const input =
    "abi" in call
      ? spellOut(call.abi, encodeFunctionData(call))
      : { data: call.data === "0x" ? undefined : call.data?.toLowerCase() };
  return {
    to: call.to.toLowerCase(),
    value: call.value?.toString(),
    ...input,
    gas: Number(BigInt(call.gas ?? 0)),
  };
}

/** Gives a call's data as a function and its arguments, which a wallet's user can read. */
function spellOut(abi: Abi, data: Hex) {
  const item = getAbiItem({ abi, name: slice(data, 0, 4) }) as AbiFunction;
  const signature = toFunctionSignature(item);
  const { inputs } = parseAbiItem<string>(`function ${signature}`) as AbiFunction; // without names, so that tuples are lists
  const asText = (value: unknown): unknown => (Array.isArray(value) ? value.map(asText) : String(value));
  return { function: signature, args: inputs.length ? asText(decodeAbiParameters(inputs, slice(data, 4))) : undefined };
}

/** Is JSON.stringify, but writes bigints and bytes as chains read them, and throws at a value that JSON would change. */
function exactJson(value: unknown): string {
  const mark = crypto.getRandomValues(new Uint32Array(4)).join("");
  const text = JSON.stringify(value, function (this: Record<string, unknown>, name, item: unknown) {
    const original = this[name]; // a Buffer or a Date has been through its toJSON already
    if (original instanceof Uint8Array) return btoa(Array.from(original, (byte) => String.fromCharCode(byte)).join(""));
    if (typeof item === "bigint") return mark + item;
    if (isChangedByJson(original, item)) throw new Error(`JSON cannot hold the value of "${name}" in a call's args.`);
    return item;
  });
  return text.replace(new RegExp(`"${mark}(-?\\d+)"`, "g"), "$1");
}

function isChangedByJson(original: unknown, item: unknown): boolean {
  if (typeof item === "number") return !(Math.abs(item) <= Number.MAX_SAFE_INTEGER);
  if (typeof item === "function" || typeof item === "symbol") return true;
  if (item === null) return original !== null;
  if (typeof item !== "object" || Array.isArray(item)) return false;
  // A Map, a Set and the like keep their contents behind getters, as does a class with private fields.
  for (
    let type = Object.getPrototypeOf(item);
    type && Object.getPrototypeOf(type);
    type = Object.getPrototypeOf(type)
  ) {
    if (Object.values(Object.getOwnPropertyDescriptors(type)).some(({ get }) => get)) return true;
  }
  return Object.prototype.toString.call(item) !== "[object Object]";
}
