import { equalBytes } from "@noble/curves/utils.js";
import { hexToBytes, randomBytes } from "@noble/hashes/utils.js";

import { defaultLifetimeMs, defaultNotBeforeMs, nowMs } from "./clock.js";
import { encode, fromUtf8, ownBytes, Reader, toUtf8 } from "./codec.js";
import { blank, checkSize, Copy } from "./copy.js";
import type { Key } from "./crypto.js";
import { checkingInput, checkKnown, HarborlineError } from "./errors.js";
import { isRepeatable, unbuilt } from "./fate.js";
import { isSameJson, parseArguments, toJsonBytes } from "./json.js";
import { checkLeg, checkSigner, legDigest, walletsOf } from "./legs.js";
import type { Chain, Network } from "./network.js";
import { withPasses } from "./pass.js";
import { type Binary, ethereumSignature, kindOf, type PasskeyAssertion, passkeySignature } from "./signers.js";
import { type Signature, Signing } from "./signing.js";
import { type TypedData, typedData } from "./typed.js";
import * as wire from "./wire.js";

/** A method with its arguments. */
export interface Call {
  method: string;
  /** Written as JSON, in which a bigint is a number. A Uint8Array is taken to be JSON already. The default is {}. */
  args?: unknown;
  /** From toDraft: the signed bytes of args, if this client writes them otherwise. It is ignored once args are changed. */
  signedArgs?: Uint8Array;
}

/** A call on one chain, or several. */
export interface Leg extends Call {
  chain: string;
  /** Signed and stored, but not shown to the application. */
  memo?: Uint8Array;
  /** Who signs the leg. The default is the first key given to build. */
  signer?: string;
  /** The account for which the signer acts, as one of its further keys. The default is the signer's own. */
  account?: string;
  /** Up to 63 further calls. They all take effect or none does, and the leg's result is a list of theirs. */
  then?: Call[];
}

/** What the leg on one chain must send, and the leg on another must receive. */
export interface Message {
  from: string;
  to: string;
  /** The exact bytes. Any other value is written as JSON, with its fields in the order given. */
  data: unknown;
}

/** An open amount: its bounds are signed, and one leg sets its value as it runs. */
export interface Amount {
  /** Up to 32 lower-case letters, digits and underscores. Arguments and messages refer to it by this. */
  name: string;
  /** The chain of the leg that sets it. */
  setter: string;
  min: number | bigint;
  max: number | bigint;
}

/** A transaction (one leg) or a bundle (two to eight, on distinct chains). */
export interface Draft {
  legs: Leg[];
  messages?: Message[];
  /** Up to four. */
  amounts?: Amount[];
  /**
   * The chain whose leg runs last and holds no key, or null. If it is missing, prepare finds one that works, and build
   * picks among the contended chains. Give it with expiry and salt: such a draft is refused if the pick is not the one
   * that its chains were registered with.
   */
  decider?: string | null;
  /** The last time at which it may be ordered. The default is a minute from now. */
  expiry?: Date;
  /**
   * The first time at which it may be ordered. The later it is, the sooner the log can prove an abort while a chain is
   * down. The default is two seconds ago, or none if both expiry and salt are given: such a draft always has one id.
   */
  notBefore?: Date;
  /** Eight bytes that set it apart from other submissions of the same calls. The default is random. */
  salt?: Uint8Array;
  /** For the chains that have sponsors, as in addPasses. They are no part of the id. */
  passes?: string[];
  /** From toDraft: the microseconds, 0 to 999, that the two Dates have no room for. */
  micros?: { expiry: number; notBefore: number };
}

const noMemo = new Uint8Array();

/**
 * A draft in its canonical form. It may be sent any number of times, to any gateways, and takes effect at
 * most once.
 */
export class Submission {
  /** The digest of its header. Signing does not change it. */
  readonly id: string;
  /** @internal The calls that are sending it now. */
  calls = 0;
  /** @internal */
  readonly signing: Signing;

  private constructor(
    private readonly network: Network,
    encoded: Uint8Array,
  ) {
    const copy = new Copy(encoded);
    const { header, legs } = copy.body;
    checkHeader(network, header);
    legs.forEach(checkSigner);
    this.id = copy.id;
    this.signing = new Signing(
      network,
      copy,
      header.legs.map(({ chain }) => network.chain(chain).name),
    );
  }

  /** Makes a submission, and signs the legs whose signers are among the keys. Other signers add theirs with sign. */
  static build(network: Network, draft: Draft, ...keys: Key[]): Submission {
    try {
      return checkingInput(() => {
        const submission = new Submission(network, encode(wire.submission, bodyOf(network, draft, keys[0])));
        if (draft.passes?.length) submission.addPasses(...draft.passes);
        submission.signing.addKeys(keys);
        if (isRepeatable(draft)) submission.copies++; // an earlier build may have given this id
        return submission;
      });
    } catch (error) {
      throw unbuilt(error, draft);
    }
  }

  /** Reads what toBytes returned, for instance to co-sign it. */
  static parse(network: Network, data: Uint8Array): Submission {
    return checkingInput(() => {
      checkSize("the submission", wire.countedBytes(data), wire.maxSubmissionBytes);
      const submission = new Submission(network, new Uint8Array(data));
      const { header, legs } = submission.body;
      if (legs.length !== header.legs.length) throw new Error("the legs differ from their digests in the header");
      legs.forEach((leg, at) => checkLeg(network, header, at, leg));
      if (header.network !== network.signingId && submission.unsigned.length > 0) {
        const why = "the submission is for the real network, so it cannot be signed in a drill";
        throw new HarborlineError("wrong_network", why);
      }
      submission.copies++;
      return submission;
    });
  }

  /**
   * Marks it as unordered. It then gets no position, so no later call can overtake it, and it is never out_of_order. Call this
   * first if somebody else is to send it, at a time of their choosing. A relay calls it on what it has parsed.
   */
  forOthers(): this {
    this.signing.isForOthers = true;
    this.copies++;
    return this;
  }

  /**
   * Once they have all signatures, these are the bytes that are sent. But the client signs the same id at another position if theirs
   * would not follow all that it has sent by then, or if the program keeps other bytes of the same signer.
   */
  toBytes(): Uint8Array {
    this.signing.offerKeys();
    this.copies++;
    return this.encoded.slice();
  }

  /** @internal */
  get copies(): number {
    return this.signing.copies;
  }

  /** @internal */
  set copies(count: number) {
    this.signing.copies = count;
  }

  /** @internal It is not to be changed. */
  get encoded(): Uint8Array {
    return this.signing.copy.encoded;
  }

  /** @internal */
  get size(): number {
    return this.signing.copy.size;
  }

  /** @internal */
  get header(): Readonly<wire.Header> {
    return this.body.header;
  }

  /** @internal Its signatures may be missing. */
  get body(): Readonly<wire.Body> {
    return this.signing.copy.body;
  }

  /** The legs' chains, in order. */
  get chains(): string[] {
    return [...this.signing.chains];
  }

  /** The legs' signers, in order. */
  get signers(): string[] {
    return this.body.legs.map((leg) => leg.signer);
  }

  /** The legs' methods, in order. */
  get methods(): string[] {
    return this.body.legs.map((leg) => fromUtf8(leg.method));
  }

  /** In microseconds since 1970. */
  get expiryMicros(): bigint {
    return this.body.header.expiry;
  }

  /** The accounts that have yet to sign. */
  get unsigned(): string[] {
    return this.signing.unsigned;
  }

  /**
   * Shows all that a signature agrees to. Messages stay bytes. Arguments are decoded, and it throws malformed if the
   * chain might read them otherwise. With rawArgs they stay bytes too, and it never throws. Building the result gives
   * the same id, so the submission then counts as having left this process.
   */
  toDraft({ rawArgs = false } = {}): Required<Omit<Draft, "micros" | "passes">> & Draft {
    this.copies++;
    const { header, legs } = structuredClone(this.body);
    const micros = { expiry: Number(header.expiry % 1000n), notBefore: Number(header.notBefore % 1000n) };
    const name = (chain = 0) => this.network.chain(chain).name;
    const shownCall = ({ method, args }: Pick<wire.Leg, "method" | "args">): Call => ({
      method: fromUtf8(method),
      ...(rawArgs ? { args } : checkingInput(() => shownArgs(args))),
    });
    return {
      legs: legs.map(({ memo, signer, account, moreCalls = [], ...first }, i) => ({
        chain: name(header.legs[i]?.chain),
        ...shownCall(first),
        memo,
        signer,
        ...(account && { account }),
        ...(moreCalls.length > 0 && { then: moreCalls.map(shownCall) }),
      })),
      messages: header.messages.map(({ from, to, data }) => ({ from: name(from), to: name(to), data })),
      amounts: header.amounts.map((amount) => ({ ...amount, setter: name(amount.setter) })),
      decider: header.decider === 0 ? null : name(header.decider),
      expiry: new Date(Number(header.expiry / 1000n)),
      notBefore: new Date(Number(header.notBefore / 1000n)),
      salt: header.salt,
      ...(micros.expiry + micros.notBefore > 0 && { micros }),
    };
  }

  /** Signs the legs whose signers are among the keys. A signature covers the whole bundle, so read toDraft first. */
  sign(...keys: Key[]): this {
    if (!this.signing.addKeys(keys))
      throw new HarborlineError("bad_signature", "no leg has one of these keys as its signer");
    return this;
  }

  /**
   * Gives each leg the last of the passes that is for its chain and signer, in place of any that it has. It ignores the
   * others. The id and the signatures stay as they are.
   */
  addPasses(...passes: string[]): this {
    const legs = withPasses(this.body, passes);
    this.signing.copy = this.signing.copy.with((_, i) => legs[i]);
    return this;
  }

  /** Takes a signature of the challenge that was made elsewhere. One of the bare id serves too, and states no order. */
  addSignature(account: string, signature: Uint8Array): this {
    return this.#add({ signer: account, signature });
  }

  /**
   * What the wallet of an ethereumAccount takes for eth_signTypedData_v4. It shows every leg, message and open amount,
   * and one signature serves for all that account's legs. It has a position just when a challenge would.
   */
  typedData(account: string): TypedData {
    const leg = kindOf(account) === "ethereum" && this.signing.ask(account);
    if (!leg) throw new HarborlineError("bad_signature", "no leg lacks the signature of this Ethereum account");
    return checkingInput(() => typedData(this.network, this.body, this.id, leg));
  }

  /** Takes the 65 bytes, or their hex, that a wallet has returned for typedData. */
  addEthereumSignature(account: string, signature: Uint8Array | string): this {
    return checkingInput(() => this.#add({ signer: account, signature: ethereumSignature(signature) }));
  }

  /**
   * What a passkey signs, with userVerification: "required", or a key that is kept elsewhere. It covers the id, and a
   * position after what this process has sent for the account. A submission whose id may be
   * known elsewhere gets no position, so that all who have it come to the same challenge.
   */
  challenge(account: string): Uint8Array<ArrayBuffer> {
    const leg = this.signing.ask(account);
    if (!leg) throw new HarborlineError("bad_signature", "no leg lacks this account's signature");
    return Uint8Array.from(hexToBytes(wire.inLane(this.id, leg.lane, leg.number)));
  }

  /** Takes an assertion of the challenge, with the public key that passkeyAccount takes. */
  addPasskeySignature(publicKey: Binary, response: PasskeyAssertion): this {
    return checkingInput(() => this.#add(passkeySignature(publicKey, response)));
  }

  #add(given: Signature): this {
    this.signing.add(given);
    return this;
  }
}

/** Gives a default expiry its microseconds, so that two builds of one salt in one millisecond differ. */
let saltedBuilds = 0;

let salts = new Reader(new Uint8Array());

/** Salts are drawn many at a time, since each draw has a fixed cost. */
function newSalt(): Uint8Array {
  if (salts.left === 0) salts = new Reader(randomBytes(8 * 128));
  return salts.take(8);
}

/** Decodes arguments, and keeps their bytes if those could not be made again. */
function shownArgs(signedArgs: Uint8Array): Pick<Leg, "args" | "signedArgs"> {
  const args = parseArguments(signedArgs);
  try {
    if (equalBytes(toJsonBytes(args), signedArgs)) return { args };
  } catch {
    // Such as 1e20, which can be shown, but which build refuses.
  }
  return { args, signedArgs };
}

function argsOf({ args, signedArgs }: Call): Uint8Array {
  return signedArgs && isSameJson(parseArguments(signedArgs), args) ? signedArgs : toJsonBytes(args);
}

const callFields = ["method", "args", "signedArgs"];
const legFields = [...callFields, "chain", "memo", "signer", "account", "then"];
const draftFields = ["legs", "messages", "amounts", "decider", "expiry", "notBefore", "salt", "passes", "micros"];

/** Refuses what a draft says and its submission would not. */
function checkFields(draft: Draft, firstKey?: Key): void {
  checkKnown("a draft", draft, draftFields);
  for (const message of draft.messages ?? []) checkKnown("a message", message, ["from", "to", "data"]);
  for (const amount of draft.amounts ?? []) checkKnown("an open amount", amount, ["name", "setter", "min", "max"]);
  checkKnown("micros", draft.micros ?? {}, ["expiry", "notBefore"]);
  for (const leg of draft.legs) {
    checkKnown(`the leg on ${leg.chain}`, leg, legFields);
    const { chain, signer = firstKey?.account, account = signer } = leg;
    for (const call of (leg.then ?? []) as Partial<Leg>[]) {
      // A further call may repeat what its leg says.
      const repeated = Object.entries({ chain, signer, account }).flatMap(([field, value]) =>
        call[field as keyof Leg] === value ? field : [],
      );
      if (call.then?.length === 0) repeated.push("then");
      checkKnown(`a further call of the leg on ${chain}`, call, [...callFields, ...repeated]);
    }
  }
}

/** Copies a draft, with its JSON as bytes, so that its caller may change it while it waits to be built. */
export function ownDraft(draft: Draft, firstKey?: Key): Draft {
  checkFields(draft, firstKey);
  const { legs, messages, amounts, decider, expiry, notBefore, salt, passes, micros } = draft;
  const ownCall = (call: Call): Call => ({ method: call.method, args: ownBytes(argsOf(call)) });
  const ownLeg = (leg: Leg): Leg => {
    const { chain, memo, signer, account, then } = leg;
    return { chain, ...ownCall(leg), memo: ownBytes(memo), signer, account, then: then?.map(ownCall) };
  };
  return {
    legs: legs.map(ownLeg),
    messages: messages?.map(({ from, to, data }) => ({ from, to, data: ownBytes(toJsonBytes(data)) })),
    amounts: amounts?.map(({ name, setter, min, max }) => ({ name, setter, min, max })),
    decider,
    expiry: expiry && new Date(expiry.getTime()),
    notBefore: notBefore && new Date(notBefore.getTime()),
    salt: ownBytes(salt),
    passes: passes?.slice(),
    micros: micros && { expiry: micros.expiry, notBefore: micros.notBefore },
  };
}

function timeOf(ms: number, micros = 0): bigint {
  if (!(micros >= 0 && micros < 1000)) throw new Error("micros must be from 0 to 999");
  return BigInt(ms) * 1000n + BigInt(micros);
}

function callOf(call: Call) {
  const { method } = call;
  if (typeof method !== "string" || /\p{Surrogate}/u.test(method)) throw new Error("a method's name must be text");
  return { method: toUtf8(method), args: argsOf(call) };
}

function legOf(given: Leg, firstKey?: Key): wire.Leg {
  const { chain, memo = noMemo, signer = firstKey?.account, account, then = [] } = given;
  if (signer === undefined) throw new Error(`the leg on ${chain} has no signer`);
  if (account === wire.zeroHash) throw new Error(`the account of the leg on ${chain} is all zeros`);
  if (then.length >= wire.maxLegCalls)
    throw new HarborlineError("too_large", `a leg has at most ${wire.maxLegCalls} calls`);
  const { method, args } = callOf(given);
  const leg: wire.Leg = { signer, method, args, memo, signature: blank };
  if (account !== undefined && account.toLowerCase() !== signer.toLowerCase()) leg.account = account;
  if (then.length > 0) leg.moreCalls = then.map(callOf);
  const further = leg.moreCalls?.reduce((size, call) => size + call.args.length, 0) ?? 0;
  checkSize(`the leg on ${chain}`, args.length + memo.length + further, wire.maxSubmissionBytes);
  return leg;
}

function bodyOf(network: Network, draft: Draft, firstKey?: Key): wire.Body {
  checkFields(draft, firstKey);
  if (draft.legs.length > wire.maxLegs) throw new Error(`a bundle has at most ${wire.maxLegs} legs`);
  const id = (chain: string) => network.chain(chain).id;
  const legs = draft.legs.map((given) => ({ leg: legOf(given, firstKey), chain: id(given.chain) }));
  const wallets = walletsOf(legs.map(({ leg }) => leg));
  const messages = (draft.messages ?? []).map(({ from, to, data }) => {
    const message = { from: id(from), to: id(to), data: toJsonBytes(data) };
    checkSize("a message between legs", message.data.length, wire.maxMessageBytes);
    return message;
  });
  const amounts = (draft.amounts ?? []).map(({ name, setter, min, max }) => {
    if ([min, max].some((bound) => typeof bound !== "bigint" && !Number.isSafeInteger(bound))) {
      throw new Error(`the bounds of ${name} must be integers, and past 2^53 bigints`);
    }
    return { name, setter: id(setter), min: BigInt(min), max: BigInt(max) };
  });
  const { decider = defaultDecider(network, draft), salt = newSalt() } = draft;
  const expiryMs = draft.expiry?.getTime() ?? nowMs(network) + defaultLifetimeMs(network);
  const repeatable = isRepeatable(draft);
  const notBeforeMs = draft.notBefore?.getTime() ?? (repeatable ? 0 : Math.min(defaultNotBeforeMs(network), expiryMs));
  return {
    header: {
      network: network.signingId,
      expiry: timeOf(expiryMs, draft.micros?.expiry ?? (draft.salt && !draft.expiry ? saltedBuilds++ % 1000 : 0)),
      notBefore: timeOf(notBeforeMs, draft.micros?.notBefore),
      salt,
      legs: legs.map(({ leg, chain }) => ({ chain, digest: legDigest(network, wallets, chain, leg) })),
      decider: decider === null ? 0 : id(decider),
      messages,
      amounts,
      wallets,
    },
    legs: legs.map(({ leg }) => leg),
  };
}

/** The decider is part of the id, and only the chains' first entries are the same for every client at any time. */
function defaultDecider(network: Network, draft: Draft): string | null {
  const decider = pickDecider((chain) => network.chain(chain), draft);
  const first = isRepeatable(draft) ? pickDecider((chain) => network.firstEntry(chain), draft) : decider;
  if (first === decider) return decider;
  throw new Error(
    "a draft with a salt and an expiry must name its decider here: a change of the registry has moved the default " +
      `from ${JSON.stringify(first)} to ${JSON.stringify(decider)}. Each gives another id, so keep to the one that ` +
      "it may have been sent with",
  );
}

type Entries = (chain: string) => Chain;

/** The contended chain that seems to need it most: one that would hold no key, one that sets an amount, or the first. */
function pickDecider(entry: Entries, { legs, amounts = [] }: Draft): string | null {
  if (legs.length === 1) return null;
  const chains = legs.map(({ chain }) => chain);
  const need = (chain: string) =>
    (grantsHolds(entry, chain, chains) ? 0 : 2) + (amounts.some(({ setter }) => setter === chain) ? 1 : 0);
  return chains.filter((chain) => entry(chain).contended).sort((a, b) => need(b) - need(a))[0] ?? null;
}

/** Reports whether the registry lets a chain hold any key for a bundle on these chains. */
export function grantsHolds(entry: Entries, chain: string, chains: string[]): boolean {
  const { contended, holds_for } = entry(chain);
  return !contended || chains.every((other) => other === chain || holds_for.includes(entry(other).id));
}

/** Holds a header to the rules that need no leg. */
export function checkHeader(network: Network, header: wire.Header): void {
  // A drill's log begins with the real one.
  if (header.network !== network.id && header.network !== network.signingId)
    throw new HarborlineError("wrong_network", "the submission was signed for another network");
  const chains = header.legs.map((leg) => network.chain(leg.chain).id);
  if (chains.length === 0) throw new HarborlineError("malformed", "the submission has no leg");
  if (header.notBefore > header.expiry) throw new HarborlineError("malformed", "it expires before it becomes valid");
  if (new Set(chains).size < chains.length) throw new HarborlineError("duplicate_chain", "two legs are on one chain");
  if (header.decider !== 0 && (chains.length === 1 || !chains.includes(header.decider))) {
    throw new HarborlineError("malformed", "the deciding leg must be one of several legs");
  }
  if (header.messages.some(({ from, to }) => from === to || !chains.includes(from) || !chains.includes(to))) {
    throw new HarborlineError("malformed", "a message must go from one of its legs to another");
  }
  if ((header.wallets ?? 0) >> chains.length !== 0) {
    throw new HarborlineError("malformed", "it lists a wallet for a leg that it does not have");
  }
  header.amounts.forEach(({ name, setter, min, max }, i) => {
    if (chains.length === 1 || !chains.includes(setter)) {
      throw new HarborlineError(
        "malformed",
        `the setter of the open amount "${name}" must be the chain of one of several legs`,
      );
    }
    if (!/^[a-z0-9_]+$/.test(name) || header.amounts.findIndex((other) => other.name === name) < i) {
      throw new HarborlineError(
        "malformed",
        "each open amount needs its own name, of lower-case letters, digits and underscores",
      );
    }
    if (min > max || max >= 2n ** 63n) {
      throw new HarborlineError("malformed", `the open amount ${name} needs a max from its min to 2^63 - 1`);
    }
  });
}
