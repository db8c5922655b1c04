// What is hashed and signed, field for field as in the Go package internal/protocol/wire. clients/vectors.json holds both to
// the same bytes.

import { platform } from "#platform";

import {
  bool,
  bytes,
  type Codec,
  decode,
  type Decoded,
  fixed,
  hex32,
  list,
  map,
  optional,
  Reader,
  scratch,
  struct,
  text,
  toUtf8,
  uint,
  uint32,
  uint64,
  uintUpTo,
  verbatim,
  version,
} from "./codec.js";
import { digest } from "./crypto.js";

export const maxSubmissionBytes = 256 << 10;
export const maxLegs = 8;
export const maxLegCalls = 64;
export const maxMessages = 32;
export const maxMessageBytes = 1 << 10;
export const newestRules = 7;
/** Under any later rules, an entry of an unknown format is skipped. */
const extensibleRules = 4;
/** The version of all that this client signs and verifies. Each switch of the rules names the one that it needs. */
export const clientFormat = 1;
const maxChains = 4096;
const maxMembers = 255;
const maxChangeBytes = 16 << 20;
const maxList = 1 << 20;

const name = bytes(64);
const signature = fixed(64);
const proof = list(hex32, 32);
const quorum = list(struct({ index: uintUpTo(255), signature }), maxMembers);
export type Quorum = Decoded<typeof quorum>;

/** A format whose digest has a tag of its own. */
export interface Tagged<T> extends Codec<T> {
  /** What nodes sign also covers the network's id. */
  digest(value: T, network?: string): string;
}

function tagged<T>(tag: string, codec: Codec<T>, family = "harborline/"): Tagged<T> {
  const prefix = toUtf8(`${family}${tag}\0`);
  return {
    ...codec,
    digest(value, network) {
      const out = scratch();
      out.put(prefix);
      if (network !== undefined) hex32.write(out, network);
      codec.write(out, value);
      return platform.sha256(out.view());
    },
  };
}

// The registry. Field names are those of the genesis file.

const member = { key: hex32, address: text(512) };
const members = list(struct(member), maxMembers);
const gateway = struct({ ...member, url: text(512), quota_bytes_per_second: uint64 });
const admins = struct({ keys: list(hex32, 16), threshold: uint });

export const chain = struct({
  name: text(64),
  app: text(64),
  app_version: uint32,
  genesis: hex32,
  executors: members,
  quota_bytes_per_second: uint64,
  contended: bool,
  holds_for: list(uint32, maxChains),
  owner: hex32,
  upgrades: list(struct({ slot: uint64, version: uint32 }), 256),
});

/** What a client needs for no signature or proof. Those that later releases add are in unknown. */
const chainOptions = struct({
  sponsors: list(hex32, 16),
  max_leg_bytes: uint32,
  evm: struct({ chain_id: uint64, block_millis: uint32, gas_per_second: uint64 }),
  unknown: bytes(maxChangeBytes),
});
type ChainOptions = Decoded<typeof chainOptions>;
const noOptions: ChainOptions = {
  sponsors: [],
  max_leg_bytes: 0,
  evm: { chain_id: 0n, block_millis: 0, gas_per_second: 0n },
  unknown: new Uint8Array(),
};

const genesisStart = struct({
  version: version(newestRules), // of the rules that the network started with
  name: text(64),
  params: struct({
    deadline_slots: uint,
    report_age_slots: uint,
    patience_slots: uint,
    heartbeat_slots: uint,
    batch_life_slots: uint,
    slot_micros: uint32,
    lifetime_seconds: uint32,
    storage_groups: uint,
  }),
  sequencers: members,
  storage: members,
  gateways: list(gateway, maxMembers),
  chains: list(chain, maxChains),
  admins,
});

/** A committee's size, its quorum and how many of it may lie. All are zero for the usual ones. */
const bounds = struct({ size: uintUpTo(255), quorum: uintUpTo(255), liars: uintUpTo(255) });
const usualBounds = { size: 0, quorum: 0, liars: 0 };
const quorums = struct({ sequencers: bounds, storage: bounds });
const quorumsMark = 0x71;

/** Versions 4 and 6 have added the optional fields, which follow all others. */
type Genesis = Omit<Decoded<typeof genesisStart>, "chains"> & {
  params: { objection_seconds?: number; steady_slots?: boolean };
  chains: (Decoded<typeof chain> & { options?: Partial<ChainOptions> })[];
  quorums_need_release_0_6?: Partial<Decoded<typeof quorums>>;
};

export const genesis = tagged<Genesis>("genesis/1", {
  write(out, value) {
    genesisStart.write(out, value);
    if (value.version < 4) return;
    uint32.write(out, value.params.objection_seconds ?? 0);
    bool.write(out, value.params.steady_slots ?? false);
    for (const { options } of value.chains) chainOptions.write(out, { ...noOptions, ...options });
    if (!value.quorums_need_release_0_6) return;
    if (value.version < 6) throw new Error(`version ${value.version} states no quorums`);
    out.byte(quorumsMark);
    quorums.write(out, { sequencers: usualBounds, storage: usualBounds, ...value.quorums_need_release_0_6 });
  },
  read(input) {
    const value: Genesis = genesisStart.read(input);
    if (value.version < 4) return value;
    value.params.objection_seconds = uint32.read(input);
    value.params.steady_slots = bool.read(input);
    for (const entry of value.chains) entry.options = chainOptions.read(input);
    if (value.version < 6 || input.next !== quorumsMark) return value;
    input.byte();
    value.quorums_need_release_0_6 = quorums.read(input);
    return value;
  },
});

export const zeroHash = "00".repeat(32);
export const roles = { sequencer: 1, storage: 2, gateway: 3 };
const seat = struct({ role: uintUpTo(roles.gateway), index: uint, entry: gateway });
const suspension = struct({ chain: uint32, suspended: bool });
const groups = struct({ add: members, use: list(uint32, maxMembers) });

/** A change has one of these, and its kind says which. */
export interface Change {
  revision: number;
  expiry: bigint;
  chain?: Decoded<typeof chain>;
  /** The limit on that chain's state, in bytes, unless it has the default. */
  stateLimit?: bigint;
  seat?: Decoded<typeof seat>;
  /** A new storage group, or those that take new batches. */
  groups?: Decoded<typeof groups>;
  admins?: Decoded<typeof admins>;
  /** The version that the sequencers switch to. */
  rules?: number;
  /** The one that clients need under those rules. Switches before version 4 state none. */
  clientFormat?: number;
  suspension?: Decoded<typeof suspension>;
  /** The record with which the admins have recovered the network. */
  era?: Era;
  /** From kind 8 on, the rest of a change has a length. So a client can hash and skip a kind that it does not know. */
  sized?: { kind: number; body: Uint8Array };
}
const sizedBody = bytes(maxChangeBytes);
const chainWithOptions = struct({ chain, stateLimit: uint64, options: chainOptions });

function kindOf(c: Change): number {
  if (c.sized) return c.sized.kind;
  return c.groups ? 7 : c.suspension ? 5 : c.rules ? 4 : c.admins ? 3 : c.seat ? 2 : c.stateLimit ? 6 : 1;
}
const changeHead = struct({ kind: uint, revision: uint32, expiry: uint64 });
const changeFields: Codec<Change> = {
  write(out, value) {
    changeHead.write(out, { ...value, kind: kindOf(value) });
    if (value.sized) {
      sizedBody.write(out, value.sized.body);
      return;
    }
    if (value.groups) groups.write(out, value.groups);
    else if (value.suspension) suspension.write(out, value.suspension);
    else if (value.rules) uint.write(out, value.rules);
    else if (value.admins) admins.write(out, value.admins);
    else if (value.seat) seat.write(out, value.seat);
    else if (value.chain) chain.write(out, value.chain);
    if (value.stateLimit) uint64.write(out, value.stateLimit);
    if ((value.rules ?? 0) >= 4) uint32.write(out, value.clientFormat ?? 0);
  },
  read(input) {
    const { kind, ...head } = changeHead.read(input);
    if (kind === 1) return { ...head, chain: chain.read(input) };
    if (kind === 2) return { ...head, seat: seat.read(input) };
    if (kind === 3) return { ...head, admins: admins.read(input) };
    if (kind === 4) {
      const rules = version(255).read(input);
      return { ...head, rules, clientFormat: rules >= 4 ? uint32.read(input) : 0 };
    }
    if (kind === 5) return { ...head, suspension: suspension.read(input) };
    if (kind === 6) return { ...head, chain: chain.read(input), stateLimit: uint64.read(input) };
    if (kind === 7) return { ...head, groups: groups.read(input) };
    if (kind === 0) throw new Error("unknown kind of change");
    const sized = { kind, body: sizedBody.read(input) };
    if (kind === 8) return { ...head, sized, ...decode(chainWithOptions, sized.body) };
    return { ...head, sized };
  },
};
const eraKind = 20;
/** An era's own changes are changeFields, so no era is read within another. */
const withEra = (read: Change): Change =>
  read.sized?.kind === eraKind ? { ...read, era: decode(era, read.sized.body) } : read;
export const change = tagged("change/1", verbatim(map(changeFields, withEra, (value: Change) => value)));
const admitted = { slot: uint, change };
export const registryLink = tagged("registry/1", struct({ before: hex32, amendment: struct(admitted) }));

const withOutline = 2 ** 32;
const registryRef: Codec<{ changes: number; digest: string; outline?: string }> = {
  write(out, { changes, digest, outline }) {
    uint.write(out, changes + (outline ? withOutline : 0));
    if (changes > 0) hex32.write(out, digest);
    if (outline) hex32.write(out, outline);
  },
  read(input) {
    const count = uintUpTo(2 * withOutline - 1).read(input);
    const changes = count % withOutline;
    const ref = { changes, digest: changes > 0 ? hex32.read(input) : zeroHash };
    if (count < withOutline) return ref;
    const outline = hex32.read(input);
    if (changes === 0 || outline === zeroHash) throw new Error("the registry's outline is not valid");
    return { ...ref, outline };
  },
};

const scheduledId = tagged("scheduled/1", struct({ chain: uint32, slot: uint, number: uint32 }));

/** Whether an id is that of a call which a chain has scheduled for itself. No submission has such an id. */
export function isScheduled(id: string, chain: number, { slot, batch }: { slot: number; batch: number }): boolean {
  for (let number = 0; batch === 65535 && number < 256; number++)
    if (scheduledId.digest({ chain, slot, number }) === id) return true;
  return false;
}

// Submissions.

const newestHeader = 4;
const headerStart = struct({ version: version(newestHeader), network: hex32, expiry: uint64 });
const headerRest = struct({
  salt: fixed(8),
  legs: list(struct({ chain: uint32, digest: hex32 }), maxLegs),
  decider: uint32,
  messages: list(struct({ from: uint32, to: uint32, data: bytes(maxMessageBytes) }), maxMessages),
});

export const maxAmounts = 4;
const amounts = list(struct({ name: text(32), setter: uint32, min: uint64, max: uint64 }), maxAmounts);

export type Header = {
  network: string;
  expiry: bigint;
  notBefore: bigint;
  amounts: Decoded<typeof amounts>;
  /** A bit, from the lowest up, for each leg whose signer is an Ethereum address. With any, digests are of EIP-712. */
  wallets?: number;
} & Decoded<typeof headerRest>;

/** The lowest version that has all a header's fields. */
const versionOf = ({ wallets, amounts, notBefore }: Header): number =>
  wallets ? 4 : amounts.length > 0 ? 3 : notBefore > 0n ? 2 : 1;
const wallets = uintUpTo(255);

export const header = tagged<Header>("submission/1", {
  write(out, value) {
    const version = versionOf(value);
    headerStart.write(out, { version, network: value.network, expiry: value.expiry });
    if (version >= 2) uint64.write(out, value.notBefore);
    headerRest.write(out, value);
    if (version >= 3) amounts.write(out, value.amounts);
    if (value.wallets) wallets.write(out, value.wallets);
  },
  read(input) {
    const { version, network, expiry } = headerStart.read(input);
    const notBefore = version >= 2 ? uint64.read(input) : 0n;
    const { salt, legs, decider, messages } = headerRest.read(input);
    const open = version >= 3 ? amounts.read(input) : [];
    const value: Header = { network, expiry, notBefore, salt, legs, decider, messages, amounts: open };
    if (version >= 4) value.wallets = wallets.read(input);
    if (version !== versionOf(value)) throw new Error(`a header of version ${version} lacks what that version adds`);
    return value;
  },
});

const call = { method: name, args: bytes(maxSubmissionBytes) };
const firstCall = { ...call, memo: bytes(maxSubmissionBytes) };
const furtherTerms = { account: optional(hex32), moreCalls: list(struct(call), maxLegCalls - 1) };
const assertion = struct({ key: fixed(33), authenticatorData: bytes(1 << 10), clientData: bytes(2 << 10) });
export type Assertion = Decoded<typeof assertion>;
const passTerms = { sponsor: hex32, expiry: uint64, calls: uint64, bytes: uint64, periodSeconds: uint32 };
/** What a sponsor signs, with the network's id. */
export const pass = tagged("pass/1", struct({ signer: hex32, chain: uint32, ...passTerms }));
/** A pass as its sponsor hands it out. */
export const issuedPass = struct({ signer: hex32, chain: uint32, ...passTerms, signature });

const shortPart = struct(firstCall);
const longPart = struct({
  ...furtherTerms,
  lane: uint64,
  number: uint32,
  pass: optional(struct({ ...passTerms, signature })),
  assertion: optional(assertion),
});

/** The id covers a leg's signer, calls, memo and account. The signature also covers its lane and number. */
export type Leg = { signer: string; signature: Uint8Array } & Decoded<typeof shortPart> &
  Partial<Decoded<typeof longPart>>;

const hasLongTerms = (leg: Leg) => leg.account !== undefined || Boolean(leg.moreCalls?.length);
const isLong = (leg: Leg) => hasLongTerms(leg) || [leg.lane, leg.number, leg.pass, leg.assertion].some(Boolean);
function longPartOf({ account, moreCalls = [], lane = 0n, number = 0, pass, assertion }: Leg) {
  return { account, moreCalls, lane, number, pass, assertion };
}

/** It follows the signer of a leg in the long form. A short leg has the length of its method there, which is lower. */
const longLegMark = 127;
const leg: Codec<Leg> = {
  write(out, value) {
    const long = isLong(value);
    hex32.write(out, value.signer);
    if (long) out.byte(longLegMark);
    shortPart.write(out, value);
    if (long) longPart.write(out, longPartOf(value));
    signature.write(out, value.signature);
  },
  read(input) {
    const [signer, long] = [hex32.read(input), input.next === longLegMark];
    if (long) input.byte();
    const { method, args, memo } = shortPart.read(input);
    if (!long) return { signer, method, args, memo, signature: signature.read(input) };
    const value = { signer, method, args, memo, ...longPart.read(input), signature: signature.read(input) };
    if (!isLong(value)) throw new Error("a leg in the long form has nothing that the short form lacks");
    return value;
  },
};

const shortTerms = tagged("leg/1", struct({ signer: hex32, ...firstCall }));
const longTerms = tagged("leg/2", struct({ signer: hex32, ...firstCall, ...furtherTerms }));

/** A leg's digest in a submission that no Ethereum wallet signs. */
export const termsDigest = (leg: Leg): string =>
  hasLongTerms(leg) ? longTerms.digest({ ...leg, ...longPartOf(leg) }) : shortTerms.digest(leg);

const numbered = tagged("lane/1", struct({ id: hex32, lane: uint64, number: uint32 }), "");

/** What an Ed25519 key or a passkey signs for a submission: its id, with a lane and a number if it has any. */
export const inLane = (id: string, lane = 0n, number = 0): string =>
  lane ? numbered.digest({ id, lane, number }) : id;

export const submission = struct({ header, legs: list(leg, maxLegs) });
export const entry = struct({ header, leg });

export type Body = Decoded<typeof submission>;
export type Entry = Decoded<typeof entry>;

/** The most that a lane and a number add to a leg. */
const laneBytes = 20;
/** The most that a pass adds. */
const passBytes = 140;

/** The size that maxSubmissionBytes bounds. Lanes and passes are free, since they are added to a built submission. */
export function countedBytes(data: Uint8Array): number {
  const excess = data.length - maxSubmissionBytes;
  if (excess <= 0 || excess > maxLegs * (laneBytes + passBytes)) return data.length;
  try {
    const free = ({ lane, pass }: Leg) => (lane ? laneBytes : 0) + (pass ? passBytes : 0);
    return decode(submission, data).legs.reduce((size, leg) => size - free(leg), data.length);
  } catch {
    return data.length;
  }
}

/** The frame that any format of entries after this client's must have, so that it can skip them. */
const laterEntry = struct({ version: uintUpTo(255), body: bytes(32 << 20) });

/** Splits a section as a slot with these rules does. Nothing counts from the first entry on that they cannot decode. */
export function entriesUnder(rules: number, section: Uint8Array): Entry[] {
  const entries = [];
  try {
    for (const input = new Reader(section); input.left > 0;) {
      if (rules > extensibleRules && (input.next ?? 0) > newestHeader) {
        laterEntry.read(input);
        continue;
      }
      const next = entry.read(input);
      const version = versionOf(next.header);
      if (rules < (version >= 4 || isLong(next.leg) ? 4 : version >= 2 ? 2 : 1)) break;
      entries.push(next);
    }
  } catch {
    // The section ends here.
  }
  return entries;
}

// What executors sign.

/** A place is a chain's word. One past 2^53 must decode too, or it would fail all the other answers in its frame. */
const claimedSlot = map<bigint, number | bigint>(
  uint64,
  (slot) => (slot > Number.MAX_SAFE_INTEGER ? slot : Number(slot)),
  BigInt,
);
export const place = struct({ slot: claimedSlot, batch: uintUpTo(0xffff) });
const explanation = struct({ name, detail: bytes(256) });
const nothing = new Uint8Array();

export type Reason = { cause: number } & Decoded<typeof explanation>;
export const reason: Codec<Reason> = {
  write(out, value) {
    uint.write(out, value.cause);
    if (value.cause !== 0) explanation.write(out, value);
  },
  read(input) {
    const cause = uint.read(input);
    return cause === 0 ? { cause, name: nothing, detail: nothing } : { cause, ...explanation.read(input) };
  },
};

export const result = bytes(4 << 20);
export const outcome = tagged(
  "outcome/1",
  struct({
    id: hex32,
    place,
    reason,
    culprit: uint32,
    result,
    events: list(struct({ name, data: bytes(1 << 10) }), 128),
  }),
);
export type Outcome = Decoded<typeof outcome>;

export const provenOutcome = struct({ outcome, index: uint32, proof });
const caller = { signer: hex32, method: name };
export const slotOutcomes = struct({
  slot: uint,
  time: uint64,
  outcomes: list(outcome, maxList),
  calls: list(struct(caller), 4096),
});
export const listed = tagged("listed/1", struct({ slot: uint, index: uint32, time: uint64, ...caller, outcome }));
export const maxFilterEvents = 16;
/** An account of zeros, or no events, is no condition. */
export const filter = struct({ account: hex32, events: list(text(64), maxFilterEvents) });
export type Filter = Decoded<typeof filter>;
export const matches = struct({
  outcomes: list(struct({ leaf: uint32, listed }), maxList),
  proof: list(hex32, maxList),
});
export const listingDigest = (data: Uint8Array): string => digest("harborline/listing-outcomes/1", data);
export const spanDigest = (data: Uint8Array): string => digest("harborline/span-outcomes/1", data);
export const maxQueryBytes = 16 << 10;
export const question = tagged("question/1", struct({ query: name, args: bytes(maxQueryBytes) }));

/** The hash is the chain's state root, or if ahead is set that of the proposed block that gives these outcomes. */
export const attestation = tagged(
  "attestation/2",
  struct({
    chain: uint32,
    slot: uint,
    time: uint64,
    ahead: bool,
    hash: hex32,
    outcomes: hex32,
    count: uint32,
    first: uint32,
  }),
);
export const absence = tagged("absence/1", struct({ chain: uint32, id: hex32, from: uint64, until: uint64 }));
export const reading = tagged(
  "reading/2",
  struct({
    chain: uint32,
    slot: uint,
    time: uint64,
    provisional: bool,
    root: hex32,
    question: hex32,
    reason,
    result: bytes(256 << 10),
  }),
);
export type Reading = Decoded<typeof reading>;
export const span = tagged(
  "span/3",
  struct({
    chain: uint32,
    from: uint,
    until: uint,
    fromPage: uint32,
    nextPage: uint32,
    outcomes: hex32,
    first: uint32,
    count: uint32,
    tree: hex32,
  }),
);

const position = struct({ slot: uint, index: uint32 });
export const listing = tagged(
  "listing/1",
  struct({
    chain: uint32,
    account: hex32,
    oldestFirst: bool,
    cursor: position,
    limit: uint32,
    newest: uint,
    next: position,
    more: bool,
    outcomes: hex32,
  }),
);

/** What an executor signs is the Merkle root of all the statements that it makes at once. */
export const statements = tagged("statements/1", struct({ root: hex32, leaves: uint32 }));
const treeSignature = struct({ executor: uintUpTo(255), leaf: uint32, leaves: uint32, proof, signature });
export type TreeSignature = Decoded<typeof treeSignature>;

export interface Signed<T> {
  statement: T;
  signatures: TreeSignature[];
}
export const signed = <T>(statement: Codec<T>): Codec<Signed<T>> =>
  struct<Signed<T>>({ statement, signatures: list(treeSignature, maxMembers) });

// The log.

export const blockHeader = tagged(
  "block/1",
  struct({
    slot: uint,
    view: uint64,
    parent: hex32,
    time: uint64,
    lagging: list(uint32, maxChains),
    topics: uint32,
    slices: hex32,
    body: hex32,
    registry: registryRef,
  }),
);
export type BlockHeader = Decoded<typeof blockHeader>;

export const notarizeKind = 1;
export const finalizeKind = 3;
export const ballot = tagged("vote/1", struct({ kind: uint, view: uint64, block: hex32 }));
const finality = struct({ descendants: list(blockHeader, maxList), votes: quorum });
export type Finality = Decoded<typeof finality>;
export const finalHeader = struct({ header: blockHeader, finality });
export type FinalHeader = Decoded<typeof finalHeader>;

/** The record of a recovery, which begins an era. */
export interface Era {
  /** The end of the log that is kept: a final block, and the notarized ones after it. */
  kept: { final: FinalHeader; tail: BlockHeader[]; notarization: Finality };
  time: bigint;
  lossless: boolean;
  /** Too few sequencers were left to sign it. */
  unwitnessed: boolean;
  /** It was signed for a copy of the network. */
  drill: boolean;
  lostUntil: bigint;
  /** The eras that the kept log does not lead through, each with the last slot that it shares with that. */
  dropped: { name: string; shared: number }[];
  changes: Change[];
  nonce: string;
}

/** Its digest, with the network's id, is the era's name. */
export const era: Tagged<Era> = tagged(
  "era/1",
  verbatim(
    struct<Era>({
      kept: struct({ final: finalHeader, tail: list(blockHeader, 1024), notarization: finality }),
      time: uint64,
      lossless: bool,
      unwitnessed: bool,
      drill: bool,
      lostUntil: uint64,
      dropped: list(struct({ name: hex32, shared: uint }), 64),
      changes: list(changeFields, 256),
      nonce: hex32,
    }),
  ),
);
/** What a sequencer signs to leave all earlier eras for the one with this name. */
export const renunciation = tagged("renounce/1", hex32);
const consent = struct({ approvals: list(struct({ key: hex32, signature }), 32), renunciations: quorum });
export type Consent = Decoded<typeof consent>;

/** One that was signed ahead comes with the final header of its block. */
export type SignedAttestation = Signed<Decoded<typeof attestation>> & { final?: Decoded<typeof finalHeader> };
const bareAttestation = signed(attestation);
export const signedAttestation: Codec<SignedAttestation> = {
  write(out, value) {
    bareAttestation.write(out, value);
    if (value.final) finalHeader.write(out, value.final);
  },
  read(input) {
    const bare = bareAttestation.read(input);
    return bare.statement.ahead ? { ...bare, final: finalHeader.read(input) } : bare;
  },
};

/** Some of the outcomes that one attestation covers, by ascending index, with one Merkle proof for them all. */
export const group = struct({
  attestation: signedAttestation,
  outcomes: list(struct({ index: uint32, outcome }), maxList),
  proof: list(hex32, maxList),
});
export type Group = Decoded<typeof group>;

const batchHeader = struct({
  gateway: uint,
  nonce: uint64,
  sequence: uint64,
  lastSlot: uint64,
  needed: uint,
  shards: uint,
  storageGroup: uint,
  storageEpoch: uint32,
  sections: list(struct({ chain: uint32, length: uint32, root: hex32 }), maxChains),
});

export const shardAnswer = struct({
  cause: uint,
  shards: list(struct({ index: uintUpTo(255), data: bytes(4 << 20), proof }), maxMembers),
});

const verdictStart = struct({ id: hex32, slot: uint64, batch: uint });
export type Verdict = Decoded<typeof verdictStart> & { chains: number[]; reason: Reason; values: bigint[] };

/** One number counts the chains and the values of open amounts. */
const perValue = 16;
const verdict: Codec<Verdict> = {
  write(out, value) {
    verdictStart.write(out, value);
    uint.write(out, value.chains.length + perValue * value.values.length);
    for (const chain of value.chains) uint32.write(out, chain);
    reason.write(out, value.reason);
    for (const amount of value.values) uint64.write(out, amount);
  },
  read(input) {
    const [start, counts] = [verdictStart.read(input), uint.read(input)];
    const [chains, values] = [counts % perValue, Math.floor(counts / perValue)];
    if (chains > maxLegs || values > maxAmounts) throw new Error("a verdict has too many chains or values");
    return {
      ...start,
      chains: Array.from({ length: chains }, () => uint32.read(input)),
      reason: reason.read(input),
      values: Array.from({ length: values }, () => uint64.read(input)),
    };
  },
};
const report = struct({
  chain: uint32,
  slot: uint64,
  prev: uint64,
  fingerprint: fixed(8),
  verdicts: list(verdict, 4096),
});

export const slice = tagged(
  "slice/1",
  struct({
    prev: uint,
    batches: list(struct({ index: uint, root: hex32, header: batchHeader, signers: list(uint, maxMembers) }), 1024),
    reports: list(report, 8192),
  }),
);

const handover = list(finalHeader, 1); // an option is coded like a list of at most one
const amendmentStart = struct({ ...admitted, handover });
export type Amendment = Decoded<typeof amendmentStart> & { consent?: Consent };
const amendment: Codec<Amendment> = {
  write(out, value) {
    amendmentStart.write(out, value);
    if (value.consent) consent.write(out, value.consent);
  },
  read(input) {
    const start = amendmentStart.read(input);
    return start.change.era ? { ...start, consent: consent.read(input) } : start;
  },
};
const amendments = list(amendment, maxList);
const macs = list(struct({ index: uint, mac: fixed(16) }), maxMembers);
export const provenSlice = struct({ header: blockHeader, finality, topic: uint32, slice, proof, amendments, macs });
export const foundSlices = list(provenSlice, 64);
export const provenRegistry = struct({ header: blockHeader, finality, amendments });
/** The content of a node's file "registry". */
export const savedRegistry = struct({ version: version(1), proven: provenRegistry });

// An outline of the registry.

const numberedAmendment = struct({ number: uint32, ...admitted });
export const landmarkLink = tagged("landmark/1", struct({ before: hex32, landmark: numberedAmendment }));
export const abstract = tagged("abstract/1", list(numberedAmendment, maxList));
export const directory = tagged(
  "directory/1",
  struct({
    revision: uint32,
    gateways: list(gateway, maxMembers),
    chains: list(struct({ name: text(64), slot: uint }), maxChains),
  }),
);
export const outlineRoot = tagged("outline/1", struct({ landmarks: hex32, rest: hex32 }));
export const outline = struct({
  steps: list(struct({ landmarks: abstract, proof: finalHeader, rest: hex32 }), maxList),
  directory,
  directoryProof: proof,
  chains: list(struct({ id: uint32, abstract, proof }), maxChains),
});
