import { decode, type Decoded, encode } from "./codec.js";
import { verifyFast } from "./crypto.js";
import { checkingInput, HarborlineError } from "./errors.js";
import { parseJson } from "./json.js";
import * as wire from "./wire.js";

export type Genesis = Decoded<typeof wire.genesis>;

/** A chain's entry in the registry. Its id is its position there, from 1. */
export type Chain = Decoded<typeof wire.chain> & { id: number };

type Members = readonly { key: string }[];

/** A genesis, with the changes to its registry as far as they have been learnt. The genesis is all that is trusted. */
export class Network {
  readonly id: string;
  readonly #chains: Chain[] = [];
  /** The slot that registered each chain. */
  readonly #registered: number[] = [];
  /** The entry that each chain was registered with. */
  readonly #firstEntries: Chain[] = [];
  /** Each committee of sequencers, with the last slot of the one before. */
  readonly #epochs: { after: number; sequencers: Members }[];
  /** By seat. A vacant one has no URL. */
  readonly #gateways: string[];
  /** Each version of the rules, with the last slot of the one before. */
  readonly #rules: { after: number; version: number }[];
  #registry = { changes: 0, digest: wire.zeroHash };

  private constructor(readonly genesis: Genesis) {
    this.id = wire.genesis.digest(genesis);
    this.#epochs = [{ after: 0, sequencers: genesis.sequencers }];
    this.#rules = [{ after: -1, version: genesis.version }];
    this.#gateways = genesis.gateways.map(({ url }) => url);
    for (const chain of genesis.chains) this.#put(chain, 0);
  }

  /** Reads the text of a genesis file. */
  static parse(json: string): Network {
    return checkingInput(() => {
      const file = parseJson(json.trimStart()) as Genesis; // which drops a byte order mark
      if (!Array.isArray(file.chains)) throw new Error("this is not a genesis file");
      const chains = file.chains.map((chain) => ({ ...omittedFromChains, ...chain }));
      // Coding it there and back checks each field, and gives each its declared type.
      return new Network(decode(wire.genesis, encode(wire.genesis, { ...omittedFromGenesis, ...file, chains })));
    });
  }

  get chains(): readonly Chain[] {
    return this.#chains;
  }

  /** Finds a chain by its name or its id. */
  find(chain: string | number): Chain | undefined {
    return typeof chain === "number" ? this.#chains[chain - 1] : this.#chains.find(({ name }) => name === chain);
  }

  /** Like find, but throws unknown_chain. */
  chain(chain: string | number): Chain {
    const found = this.find(chain);
    if (!found) throw new HarborlineError("unknown_chain", `the network has no chain ${JSON.stringify(chain)}`);
    return found;
  }

  /** @internal Like chain, but gives the entry that it was registered with. */
  firstEntry(chain: string): Chain {
    const now = this.chain(chain);
    return this.#firstEntries[now.id - 1] ?? now;
  }

  /** The gateways' URLs, in the registry's order. */
  get gateways(): string[] {
    return this.#gateways.filter((url) => url !== "");
  }

  /** How many changes to the registry have been learnt. */
  get changes(): number {
    return this.#registry.changes;
  }

  /** How many chains a slot has. Like any change, a registration is in force from the next slot. */
  chainCountAt(slot: number): number {
    return this.#registered.findLastIndex((registered) => registered < slot) + 1;
  }

  /** The first time at which a submission with this expiry may be ordered, unless it names a later one. */
  lifetimeBefore(expiryMicros: bigint): bigint {
    const start = expiryMicros - BigInt(this.genesis.params.lifetime_seconds) * 1_000_000n;
    return start > 0n ? start : 0n;
  }

  /** The version of the rules that a slot has, as far as the changes have been learnt. */
  rulesAt(slot: number): number {
    return Math.max(...this.#rules.filter(({ after }) => after < slot).map(({ version }) => version));
  }

  /** Reports whether a slot has the rules of release 0.1.0. */
  isLegacy(slot: number): boolean {
    return this.rulesAt(slot) === 1;
  }

  /** Takes on the registry of a final block, unless this one is as new. It throws if that is not proven. */
  async learn(provenRegistry: Uint8Array): Promise<void> {
    const { header, finality, amendments } = decode(wire.provenRegistry, provenRegistry);
    const first = header.registry.changes - amendments.length;
    // Each committee of sequencers vouches for the amendments up to its hand-over, and so for the next committee.
    const steps = [...amendments.flatMap(({ handover }) => handover), { header, finality }];
    for (const step of steps) {
      const { registry, view } = step.header;
      if (registry.changes <= this.changes) continue;
      await this.checkFinal(step.header, step.finality);
      if (registry.changes <= this.changes) continue; // another call has learnt it meanwhile
      const news = amendments.slice(this.changes - first, registry.changes - first);
      const digest = news.reduce(
        (before, amendment) => wire.registryLink.digest({ before, amendment }),
        this.#registry.digest,
      );
      if (digest !== registry.digest || epochOf(view) !== this.#epochs.length - 1) {
        throw new Error("the amendments do not lead to the header's registry");
      }
      if (news.some(({ change }) => (change.clientFormat ?? 0) > wire.clientFormat)) {
        throw new HarborlineError("outdated", "this client is too old for the network: install a newer release");
      }
      for (const { slot, change } of news) {
        if (change.chain) this.#put(change.chain, slot);
        if (change.rules) this.#rules.push({ after: slot, version: change.rules });
        if (change.seat) this.#seat(change.seat, slot);
      }
      this.#registry = registry;
    }
  }

  /** Storage nodes are not kept, since a client checks none of their signatures. */
  #seat({ role, index, entry }: { role: number; index: number; entry: { key: string; url: string } }, slot: number) {
    const sequencers = this.#epochs.at(-1)?.sequencers ?? [];
    if (role === wire.roles.gateway) this.#gateways[index] = entry.url;
    else if (role === wire.roles.sequencer && sequencers[index]?.key !== entry.key) {
      this.#epochs.push({ after: slot, sequencers: sequencers.with(index, entry) });
    }
  }

  #put(chain: Omit<Chain, "id">, slot: number): void {
    const id = this.find(chain.name)?.id ?? this.#chains.length + 1;
    this.#chains[id - 1] = { ...chain, id };
    this.#registered[id - 1] ??= slot;
    this.#firstEntries[id - 1] ??= { ...chain, id };
  }

  /** Reports whether no sequencer has been replaced since a block. */
  isOfNewestEpoch({ view }: wire.BlockHeader): boolean {
    return epochOf(view) === this.#epochs.length - 1;
  }

  /** Throws unless a quorum of its slot's sequencers voted to finalize the block, or the last of these descendants. */
  async checkFinal(header: wire.BlockHeader, finality: wire.Finality): Promise<void> {
    const epoch = this.#epochs.findLastIndex(({ after }) => after < header.slot);
    const sequencers = this.#epochs[epoch]?.sequencers;
    if (!sequencers || [header, ...finality.descendants].some(({ view }) => epochOf(view) !== epoch)) {
      throw new Error("the header is not of the sequencers that the known registry has for its slot");
    }
    let [block, view] = [wire.blockHeader.digest(header), header.view];
    for (const child of finality.descendants) {
      if (child.parent !== block) throw new Error("the headers do not form a chain");
      [block, view] = [wire.blockHeader.digest(child), child.view];
    }
    const digest = wire.ballot.digest({ kind: wire.finalizeKind, view, block }, this.id);
    await checkQuorum(sequencers, sequencers.length - faults(sequencers.length), digest, finality.votes);
  }
}

const omittedFromGenesis = { admins: { keys: [], threshold: 0 } };
const omittedFromChains = { contended: false, holds_for: [], owner: wire.zeroHash, upgrades: [] };

const epochOf = (view: bigint) => Number(view >> 40n);
const faults = (members: number) => Math.floor((members - 1) / 3);

async function checkQuorum(members: Members, quorum: number, digest: string, signatures: wire.Quorum): Promise<void> {
  const holds = async ({ index, signature }: wire.Quorum[number], i: number) => {
    const member = members[index];
    return member && index > (signatures[i - 1]?.index ?? -1) && (await verifyFast(member.key, digest, signature));
  };
  if (signatures.length !== quorum || !(await Promise.all(signatures.map(holds))).every(Boolean)) {
    throw new Error("the signatures are not a valid quorum");
  }
}
