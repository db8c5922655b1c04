import { hexToBytes } from "@noble/hashes/utils.js";

import { decode, type Decoded, encode } from "./codec.js";
import { digest } from "./crypto.js";
import { checkingInput, HarborlineError, messageOf, must } from "./errors.js";
import { hasLossAfter, isGivenUp, type OrderedBatch, type Takeback, takebacksIn, takesAsEmpty } from "./losses.js";
import { parseJson } from "./json.js";
import { type Chain, epochOf, type Genesis, lastOf, Roster } from "./roster.js";
import * as wire from "./wire.js";

export type { Chain, Genesis };

/** A gateway proves an era that the client has left. */
export class EarlierEra extends Error {
  override readonly message = "it is still in an earlier era";
}

/** A network must be given the whole registry, by complete. */
export class Outlined extends Error {
  override readonly message = "an outline of the registry cannot enter a new era";
}

/** A genesis, with the changes to its registry as far as they have been learnt. The genesis is all that is trusted. */
export class Network {
  readonly id: string;
  /** What submissions and passes name as their network. It is the id, except in a drill. */
  readonly signingId: string;
  #roster: Roster;
  #revision = 0;
  #takebacks?: { of: Roster; byChain: Map<number, Takeback[]> };

  private constructor(
    readonly genesis: Genesis,
    /** @internal The chains that it is limited to, if any. */
    readonly limits: readonly string[] = [],
  ) {
    this.id = wire.genesis.digest(genesis);
    this.signingId = genesis.drill ? digest("harborline/drill/1", hexToBytes(this.id)) : this.id;
    this.#roster = new Roster(this.id, genesis);
  }

  /** Reads the text of a genesis file. */
  static parse(json: string): Network {
    return checkingInput(() => {
      const file = parseJson(json.trimStart()) as Genesis; // which drops a byte order mark
      if (!Array.isArray(file.chains)) throw new Error("this is not a genesis file");
      const chains = file.chains.map((chain) => ({ ...omittedFromChains, ...chain }));
      // Coding it there and back checks each field, and gives each its declared type.
      const genesis = decode(wire.genesis, encode(wire.genesis, { ...omittedFromGenesis, ...file, chains }));
      return new Network(file.drill === true ? { ...genesis, drill: true } : genesis);
    });
  }

  /**
   * @internal Returns a copy that may learn only an outline of these chains. All that it says of another chain, but for its name and
   * when it was registered, means nothing.
   */
  limitedTo(chains: readonly string[]): Network {
    const limited = new Network(this.genesis, [...chains]);
    limited.#roster = this.#roster;
    return limited;
  }

  get chains(): readonly Chain[] {
    return this.#roster.chains;
  }

  /** Finds a chain by its name or its id. */
  find(chain: string | number): Chain | undefined {
    const { chains, ids } = this.#roster;
    return chains[(typeof chain === "number" ? chain : (ids.get(chain) ?? 0)) - 1];
  }

  /** Like find, but throws unknown_chain, also for the name of a chain that the client is not to use. */
  chain(chain: string | number): Chain {
    const found = this.find(chain);
    if (!found) throw new HarborlineError("unknown_chain", `the network has no chain ${JSON.stringify(chain)}`);
    if (chain === found.name && this.limits.length > 0 && !this.limits.includes(chain)) {
      throw new HarborlineError("unknown_chain", `the chain "${chain}" is not in the client's option chains`);
    }
    return found;
  }

  /** @internal Like chain, but gives the entry that it was registered with. */
  firstEntry(chain: string): Chain {
    const now = this.chain(chain);
    return this.#roster.firstEntries[now.id - 1] ?? now;
  }

  /** The gateways' URLs, in the registry's order. */
  get gateways(): string[] {
    return this.#roster.gateways.filter((url) => url !== "");
  }

  /** How many changes to the registry have been learnt. */
  get changes(): number {
    return this.#roster.changes;
  }

  /** How many chains a slot has. Like any change, a registration is in force from the next slot. */
  chainCountAt(slot: number): number {
    return this.#roster.registered.findLastIndex((registered) => registered < slot) + 1;
  }

  /** The first time at which a submission with this expiry may be ordered, unless it names a later one. */
  lifetimeBefore(expiryMicros: bigint): bigint {
    const start = expiryMicros - BigInt(this.genesis.params.lifetime_seconds) * 1_000_000n;
    return start > 0n ? start : 0n;
  }

  /** The version of the rules that a slot has, as far as the changes have been learnt. */
  rulesAt(slot: number): number {
    return Math.max(...this.#roster.rules.filter(({ after }) => after < slot).map(({ version }) => version));
  }

  /** Reports whether a slot has the rules of release 0.1.0. */
  isLegacy(slot: number): boolean {
    return this.rulesAt(slot) === 1;
  }

  /** The name of the present era. A network begins a new one each time that it is recovered from a disaster. */
  get era(): string {
    return this.#roster.era;
  }

  /** @internal Rises whenever the registry changes. In a new era, the number of changes may fall. */
  get revision(): number {
    return this.#revision;
  }

  /**
   * @internal Says what has become of the era whose name begins so, if that is known: the last slot that its log surely shares
   * with the present one, and whether it may have had more.
   */
  since(era: string): { kept: number; lost: boolean } | undefined {
    let [kept, lost] = [Infinity, false];
    for (const later of this.#roster.eras.toReversed()) {
      if (later.name.startsWith(era)) return { kept, lost };
      kept = Math.min(kept, (later.lossless ? lastOf(later.kept) : later.kept.final.header).slot);
      lost ||= !later.lossless;
      const dropped = later.dropped.find(({ name }) => name.startsWith(era));
      if (dropped) return { kept: Math.min(kept, dropped.shared), lost };
    }
    return this.id.startsWith(era) ? { kept, lost } : undefined;
  }

  /** Takes on the registry of a final block, unless this one is as new. It throws if that is not proven. */
  async learn(provenRegistry: Uint8Array): Promise<void> {
    const known = this.#roster;
    const learnt = await this.#prove(decode(wire.provenRegistry, provenRegistry));
    if (learnt.era !== known.era) checkUnasked(known, learnt);
    this.#adopt(learnt);
  }

  /** @internal Takes on an outline, unless it has learnt anything. It throws if that is not proven. */
  async learnOutline(outline: Uint8Array): Promise<void> {
    const learnt = new Roster(this.id, this.genesis);
    must(this.limits.length > 0, "no outline was asked for");
    await learnt.learnOutline(decode(wire.outline, outline), this.limits);
    if (this.changes === 0) this.#adopt(learnt);
  }

  /** @internal Returns a network with only the genesis. */
  unamended(): Network {
    return new Network(this.genesis);
  }

  /** @internal Takes on what that has learnt, by the rules for entering an era. */
  complete(whole: Network): void {
    if (whole.era === this.id) throw new EarlierEra();
    checkUnasked(this.#roster, whole.#roster);
    this.#adopt(whole.#roster);
  }

  /**
   * Takes on the content of a node's file "registry", which must come from the network's operators. Unlike learn, it enters an
   * era that only the admins have signed.
   */
  async restore(file: Uint8Array): Promise<void> {
    try {
      this.#adopt(await this.#prove(decode(wire.savedRegistry, file).proven));
    } catch (cause) {
      if (cause instanceof HarborlineError) throw cause;
      if (!(cause instanceof EarlierEra))
        throw new HarborlineError("malformed", `the registry does not hold: ${messageOf(cause)}`, { cause });
    }
  }

  /** A registry of another era may lack some of the known amendments, so it is checked from the genesis on. */
  async #prove({ amendments, ...proof }: Decoded<typeof wire.provenRegistry>): Promise<Roster> {
    const known = this.#roster;
    const era = amendments.findLast(({ change }) => change.era)?.change.era;
    const name = era ? wire.era.digest(era, this.id) : known.era;
    const count = Math.max(proof.header.registry.changes, era ? lastOf(era.kept).registry.changes + 1 : 0);
    if (name === known.era && count <= this.changes) return known;
    if (era && name !== known.era && !known.precedes(era, name)) throw new EarlierEra();
    if (name !== known.era && known.skipped > 0) throw new Outlined();
    const omitted = count - amendments.length;
    must(omitted >= 0 && omitted <= this.changes, "the amendments do not lead to the header's registry");
    const learnt = name === known.era ? known.copy() : new Roster(this.id, this.genesis);
    const earlier = known.amendments.slice(learnt.changes, omitted);
    await learnt.learn(proof, earlier.concat(amendments.slice(Math.max(learnt.changes - omitted, 0))));
    return learnt;
  }

  /** Another call may have learnt more meanwhile. */
  #adopt(learnt: Roster): void {
    const [known, era] = [this.#roster, learnt.eras.at(-1)];
    if (learnt.era === known.era ? learnt.changes > this.changes : era && known.precedes(era, era.name)) {
      this.#roster = learnt;
      this.#revision++;
    }
  }

  /** Reports whether no sequencer has been replaced since a block. */
  isOfNewestEpoch({ view }: wire.BlockHeader): boolean {
    return epochOf(view) === this.#roster.epochs.length - 1;
  }

  /** @internal */
  hasLossAfter(slot: number): boolean {
    return hasLossAfter(this.#roster.amendments, slot);
  }

  /** @internal */
  isGivenUp(batch: OrderedBatch): boolean {
    return isGivenUp(this.#roster.amendments, batch);
  }

  /** @internal Reports whether a chain takes its section of a batch as empty, since the admins have given it up. */
  takesAsEmpty(chain: number, batch: OrderedBatch): boolean {
    return takesAsEmpty(this.#roster.amendments, chain, batch);
  }

  /** @internal */
  takebacks(chain: number): readonly Takeback[] {
    if (this.#takebacks?.of !== this.#roster)
      this.#takebacks = { of: this.#roster, byChain: takebacksIn(this.#roster.amendments) };
    return this.#takebacks.byChain.get(chain) ?? [];
  }

  /** @internal The name of the era in which a slot was made. */
  eraAt(slot: number): string {
    return this.#roster.epochs.findLast(({ after }) => after < slot)?.era ?? this.id;
  }

  /** Throws unless a block is final, and part of the present era's log. */
  async checkFinal(header: wire.BlockHeader, finality: wire.Finality): Promise<void> {
    const { era } = this;
    await this.#roster.checkFinal(header, finality);
    if (era !== this.era) await this.checkFinal(header, finality);
  }
}

/** Throws unless a client may enter a later era on a gateway's proof alone. Admins who have retired could otherwise rewrite history. */
function checkUnasked(known: Roster, learnt: Roster): void {
  const entered = learnt.eras.filter(({ name }, i) => name !== known.eras[i]?.name);
  must(
    !entered.some(({ unwitnessed }) => unwitnessed),
    "the admins have recovered the network, and too few of its sequencers were left to confirm that; " +
      "get the file registry from its operators, and give it beside the genesis, as the option registry",
  );
  const link = (amendment?: wire.Amendment) =>
    amendment && wire.registryLink.digest({ before: wire.zeroHash, amendment });
  const firstUndone = known.amendments.findIndex((own, i) => link(own) !== link(learnt.amendments[i]));
  must(
    firstUndone < 0 ||
      learnt.extends(known) || // the amendments of an outline would not show that
      !known.amendments.slice(firstUndone).some(({ change }) => change.admins) ||
      known.isApprovedBy(entered.flatMap(({ approvers }) => approvers)),
    "the recovery undoes a change of the admins, and the present ones have not signed it",
  );
}

const omittedFromGenesis = { admins: { keys: [], threshold: 0 } };
const omittedFromChains = { contended: false, holds_for: [], owner: wire.zeroHash, upgrades: [] };
