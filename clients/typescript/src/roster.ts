// The registry at one moment, and the proofs that lead from it to a later one.

import type { Decoded } from "./codec.js";
import { merkleClimb, verifyFast } from "./crypto.js";
import { must, outdated } from "./errors.js";
import * as wire from "./wire.js";

export type Genesis = Decoded<typeof wire.genesis> & { drill?: true };

/** A chain's entry in the registry. Its id is its position there, from 1. */
export type Chain = Decoded<typeof wire.chain> & { id: number };

type Outline = Decoded<typeof wire.outline>;

const unknownChain = {
  app: "",
  app_version: 0,
  genesis: wire.zeroHash,
  executors: [],
  quota_bytes_per_second: 0n,
  contended: false,
  holds_for: [],
  owner: wire.zeroHash,
  upgrades: [],
};

type Members = readonly { key: string }[];

/** An era after the first, with what is derived from its record. */
export interface BegunEra extends wire.Era {
  name: string;
  /** The hashes of the last kept blocks, from the final one on. */
  blocks: string[];
  /** The admins who have signed it. */
  approvers: string[];
}

export const epochOf = (view: bigint): number => Number(view >> 40n);
export const lastOf = ({ final, tail }: wire.Era["kept"]): wire.BlockHeader => tail.at(-1) ?? final.header;

/** How many sequencers speak for them all. It throws if the genesis states a quorum that is not safe beside its liars. */
function quorumOf({ sequencers: { length }, quorums_need_release_0_6: stated }: Genesis): number {
  const { size = 0, quorum = 0, liars = 0 } = stated?.sequencers ?? {};
  if (size + quorum + liars === 0) return length - Math.floor((length - 1) / 3);
  if (size !== length || liars >= 2 * quorum - size || liars > size - quorum) {
    throw new Error(`a quorum of ${quorum} of ${size} with ${liars} liars does not suit ${length} sequencers`);
  }
  return quorum;
}

const gap = "the amendments do not lead to the header's registry";
const otherEpoch = "the header is not of the sequencers that the known registry has for its slot";

/** A network holds one that no longer changes. Only a copy learns, so a proof that fails halfway leaves no trace. */
export class Roster {
  chains: Chain[] = [];
  ids = new Map<string, number>();
  /** The slot that registered each chain. */
  registered: number[] = [];
  /** The entry that each chain was registered with. */
  firstEntries: Chain[] = [];
  /** Each committee of sequencers, with the last slot of the one before, and the name of its era. */
  epochs: { after: number; sequencers: Members; era: string }[];
  /** Of the sequencers, whose number never changes. */
  readonly quorum: number;
  /** By seat. A vacant one has no URL. */
  gateways: string[];
  /** Each version of the rules, with the last slot of the one before. */
  rules: { after: number; version: number }[];
  admins: Genesis["admins"];
  /** Oldest first. */
  eras: BegunEra[] = [];
  amendments: wire.Amendment[] = [];
  /** How many it lacks of those, since it began as an outline. */
  skipped = 0;
  /** Chains the amendments. */
  digest = wire.zeroHash;

  constructor(
    readonly id: string,
    readonly genesis: Genesis,
  ) {
    this.epochs = [{ after: 0, sequencers: genesis.sequencers, era: id }];
    this.quorum = quorumOf(genesis);
    this.rules = [{ after: -1, version: genesis.version }];
    this.gateways = genesis.gateways.map(({ url }) => url);
    this.admins = genesis.admins;
    for (const chain of genesis.chains) this.#put(chain, 0);
  }

  get changes(): number {
    return this.amendments.length + this.skipped;
  }

  copy(): Roster {
    const fields = Object.entries(this).map(([name, value]: [string, unknown]) => [
      name,
      Array.isArray(value) ? value.slice() : value instanceof Map ? new Map(value) : value,
    ]);
    return Object.assign(new Roster(this.id, { ...this.genesis, chains: [] }), Object.fromEntries(fields) as object);
  }

  /** The name of the present era. That of the first is the network's id. */
  get era(): string {
    return this.eras.at(-1)?.name ?? this.id;
  }

  get #sequencers(): Members {
    return this.epochs.at(-1)?.sequencers ?? [];
  }

  /** Reports whether an era with this record and name is later than the present one. */
  precedes({ time }: wire.Era, name: string): boolean {
    const own = this.eras.at(-1);
    return !own || own.time < time || (own.time === time && own.name < name);
  }

  /** Reports whether so many of these accounts are admins as a change needs. */
  isApprovedBy(accounts: string[]): boolean {
    const { keys, threshold } = this.admins;
    return threshold > 0 && keys.filter((key) => accounts.includes(key)).length >= threshold;
  }

  /** Throws unless a block is one that an era's record keeps, or a quorum of its slot's sequencers has finalized it. */
  async checkFinal(header: wire.BlockHeader, finality: wire.Finality): Promise<void> {
    const kept = this.eras.map(({ blocks, kept }) => blocks[header.slot - kept.final.header.slot]).find(Boolean);
    if (kept) must(kept === wire.blockHeader.digest(header), otherEpoch);
    else await this.#checkVotes(wire.finalizeKind, header, finality);
  }

  /** The votes are for the block, or for the last of its descendants. */
  async #checkVotes(kind: number, header: wire.BlockHeader, { descendants, votes }: wire.Finality): Promise<void> {
    const number = this.epochs.findLastIndex(({ after }) => after < header.slot);
    const epoch = this.epochs[number];
    must(epoch && [header, ...descendants].every(({ view }) => epochOf(view) === number), otherEpoch);
    const block = hashesOf([header, ...descendants]).at(-1) ?? "";
    const digest = wire.ballot.digest({ kind, view: (descendants.at(-1) ?? header).view, block }, epoch.era);
    must(
      votes.length === this.quorum && (await allSigned(epoch.sequencers, digest, votes)),
      "the signatures are not a valid quorum",
    );
  }

  /**
   * Takes the amendments that lead from this registry to a final header's. Each committee of sequencers vouches for those up
   * to its hand-over, and so for the next committee. The block that an era keeps vouches for those before the era.
   */
  async learn(proof: wire.FinalHeader, amendments: wire.Amendment[]): Promise<void> {
    let unproven: wire.Amendment[] = [];
    for (const amendment of amendments) {
      const [handover] = amendment.handover;
      if (amendment.change.era) await this.#learnEra(amendment, amendment.change.era, unproven);
      else if (handover) await this.#learnUpTo(handover, [...unproven, amendment]);
      else {
        unproven.push(amendment);
        continue;
      }
      unproven = [];
    }
    if (unproven.length > 0) await this.#learnUpTo(proof, unproven);
  }

  async #learnUpTo({ header, finality }: wire.FinalHeader, amendments: wire.Amendment[]): Promise<void> {
    await this.checkFinal(header, finality);
    this.#leadTo(header, amendments);
  }

  /** Takes the amendments of a header that the caller has verified. */
  #leadTo({ registry, view }: wire.BlockHeader, amendments: wire.Amendment[]): void {
    must(amendments.length === 0 || epochOf(view) === this.epochs.length - 1, gap);
    const digest = chained(this.digest, amendments);
    must(digest === registry.digest && this.changes + amendments.length === registry.changes, gap);
    this.#applyAll(amendments);
    [this.amendments, this.digest] = [this.amendments.concat(amendments), digest];
  }

  #applyAll(amendments: Pick<wire.Amendment, "slot" | "change">[]): void {
    if (amendments.some(({ change }) => (change.clientFormat ?? 0) > wire.clientFormat)) throw outdated();
    for (const { slot, change } of amendments) {
      const sequencers = this.#apply(change, slot, this.#sequencers);
      if (sequencers !== this.#sequencers) this.epochs.push({ after: slot, sequencers, era: this.era });
    }
  }

  /** Takes an outline, as in the Go package internal/protocol/wire, from the genesis on. Only the names of other chains are left. */
  async learnOutline({ steps, directory, directoryProof, chains }: Outline, wanted: readonly string[]): Promise<void> {
    let landmarks = wire.zeroHash;
    for (const step of steps) {
      const { header, finality } = step.proof;
      must(epochOf(header.view) === this.epochs.length - 1, otherEpoch);
      await this.checkFinal(header, finality);
      landmarks = step.landmarks.reduce(
        (before, landmark) => wire.landmarkLink.digest({ before, landmark }),
        landmarks,
      );
      must(wire.outlineRoot.digest({ landmarks, rest: step.rest }) === header.registry.outline, gap);
      this.#applyAll(step.landmarks);
    }
    const [last, all] = [steps.at(-1), [...this.chains.map(({ name }) => ({ name, slot: 0 })), ...directory.chains]];
    must(last, gap);
    const holds = (leaf: string, at: number, proof: string[]) =>
      merkleClimb(leaf, at, 1 + all.length, proof) === last.rest;
    must(holds(wire.directory.digest(directory), 0, directoryProof), gap);
    must(
      chains.every(({ id, abstract, proof }) => holds(wire.abstract.digest(abstract), id, proof)),
      gap,
    );
    const abstracts = new Map(chains.map(({ id, abstract }) => [id, abstract]));
    for (const [at, { name, slot }] of all.entries()) {
      const abstract = abstracts.get(at + 1);
      must(abstract ?? !wanted.includes(name), gap);
      if (abstract) this.#applyAll(abstract);
      else this.#put({ ...unknownChain, name }, slot);
    }
    this.gateways = directory.gateways.map(({ url }) => url);
    this.amendments = [...steps.flatMap((step) => step.landmarks), ...[...abstracts.values()].flat()]
      .sort((a, b) => a.number - b.number)
      .map(({ slot, change }) => ({ slot, change, handover: [] }));
    const { changes, digest } = last.proof.header.registry;
    [this.skipped, this.digest] = [changes - this.amendments.length, digest];
  }

  /** Reports whether its amendments begin with all of another's. */
  extends({ changes, digest }: Roster): boolean {
    return changes <= this.changes && chained(wire.zeroHash, this.amendments.slice(0, changes)) === digest;
  }

  async #learnEra(amendment: wire.Amendment, era: wire.Era, before: wire.Amendment[]): Promise<void> {
    const [{ slot, change, handover, consent }, { final, tail, notarization }] = [amendment, era.kept];
    const [last, name] = [lastOf(era.kept), wire.era.digest(era, this.id)];
    must(slot === last.slot && change.revision === 0 && change.expiry === 0n && handover.length === 0 && consent, gap);
    await this.checkFinal(final.header, final.finality);
    const blocks = hashesOf([final.header, ...tail]);
    if (tail.length > 0) {
      must(
        notarization.descendants.every((later) => later.slot === 0),
        "only the empty blocks after a hand-over may follow the end of a log",
      );
      await this.#checkVotes(wire.notarizeKind, last, notarization);
    }
    this.#leadTo(last, before);
    const approvers = await this.#checkConsent(era, name, consent);

    const sequencers = era.changes.reduce((members, one) => this.#apply(one, slot, members), this.#sequencers);
    this.epochs.push({ after: slot, sequencers, era: name });
    this.eras.push({ ...era, name, blocks, approvers });
    this.amendments.push(amendment);
    this.digest = wire.registryLink.digest({ before: this.digest, amendment });
  }

  /** Is called on the registry after the kept block. It returns the accounts that have signed. */
  async #checkConsent(era: wire.Era, name: string, { approvals, renunciations }: wire.Consent): Promise<string[]> {
    must(!era.drill || this.genesis.drill, "the recovery is of a drill, and this genesis file is not");
    const approvers = approvals.map(({ key }) => key);
    const holds = await Promise.all(approvals.map(({ key, signature }) => verifyFast(key, name, signature)));
    must(holds.every(Boolean) && this.isApprovedBy(approvers), "too few of the admins have signed the recovery");
    must(
      era.time > (this.eras.at(-1)?.time ?? 0n) &&
        !(era.lossless && era.unwitnessed) &&
        !era.changes.some(({ chain, admins, rules }) => chain ?? admins ?? rules),
      "the record of the recovery is not valid",
    );
    must(
      (era.unwitnessed || renunciations.length > this.#sequencers.length - this.quorum) &&
        (await allSigned(this.#sequencers, wire.renunciation.digest(name, this.id), renunciations)),
      "too few of the sequencers have signed the recovery",
    );
    return approvers;
  }

  /** Returns the sequencers after a change. Storage nodes are not kept, since a client checks none of their signatures. */
  #apply({ chain, rules, admins, seat }: wire.Change, slot: number, sequencers: Members): Members {
    if (chain) this.#put(chain, slot);
    if (rules) this.rules.push({ after: slot, version: rules });
    if (admins) this.admins = admins;
    if (seat?.role === wire.roles.gateway) this.gateways[seat.index] = seat.entry.url;
    const replaces = seat?.role === wire.roles.sequencer && sequencers[seat.index]?.key !== seat.entry.key;
    return replaces ? sequencers.with(seat.index, seat.entry) : sequencers;
  }

  #put(chain: Omit<Chain, "id">, slot: number): void {
    const id = this.ids.get(chain.name) ?? this.chains.length + 1;
    this.ids.set(chain.name, id);
    this.chains[id - 1] = { ...chain, id };
    this.registered[id - 1] ??= slot;
    this.firstEntries[id - 1] ??= { ...chain, id };
  }
}

function chained(digest: string, amendments: wire.Amendment[]): string {
  return amendments.reduce((before, amendment) => wire.registryLink.digest({ before, amendment }), digest);
}

/** Throws unless each header is the parent of the next. */
function hashesOf(headers: wire.BlockHeader[]): string[] {
  const hashes = headers.map((header) => wire.blockHeader.digest(header));
  must(
    headers.slice(1).every(({ parent }, i) => parent === hashes[i]),
    "the headers do not form a chain",
  );
  return hashes;
}

/** Reports whether the signatures are of different members, in ascending order, and hold. */
async function allSigned(members: Members, digest: string, signatures: wire.Quorum): Promise<boolean> {
  const holds = async ({ index, signature }: wire.Quorum[number], i: number) => {
    const member = members[index];
    return member && index > (signatures[i - 1]?.index ?? -1) && (await verifyFast(member.key, digest, signature));
  };
  return (await Promise.all(signatures.map(holds))).every(Boolean);
}
