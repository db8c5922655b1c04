// Checks of saved data: that a final slot lists a section, and that the section holds a submission's leg.

import type { Place } from "../answers.js";
import { decode, encode } from "../codec.js";
import { provesInvalid, sectionRoot } from "./erasure.js";
import { must } from "../errors.js";
import { checkLeg, signedByFast } from "../legs.js";
import type { Network } from "../network.js";
import { isInOrder } from "../signers.js";
import { checkHeader, Submission } from "../submission.js";
import { type Batch, verifySlice } from "./page.js";
import * as wire from "../wire.js";

/** The sections of one batch. */
export interface Sections {
  slot: number;
  /** That slot's. */
  time: bigint;
  byChain: Map<number, Uint8Array>;
}

interface GivenSection {
  data: Uint8Array;
  invalidProof: Uint8Array;
}

/**
 * Returns the valid sections of these chains, or of all if there are none, that a final slot lists at the place. Each
 * of the others must be proven invalid, so that a gateway can withhold none.
 */
export async function verifySections(
  network: Network,
  place: Place,
  chains: string[],
  reply: { provenSlice: Uint8Array; sections: GivenSection[] },
): Promise<Sections> {
  const proven = decode(wire.provenSlice, reply.provenSlice);
  await verifySlice(network, proven);
  const { header, topic, slice } = proven;
  must(topic === 0, "the slice is not the slot's overview"); // a chain's slice lists only its own sections
  const batch = slice.batches.find(({ index }) => index === place.batch);
  must(batch && header.slot === place.slot, "the slice does not have the place");
  return proveSections(network, { place, block: header, header: batch.header }, chains, reply.sections);
}

/** Is verifySections for a batch that is known to be final. */
export function proveSections(network: Network, batch: Batch, chains: string[], all: GivenSection[]): Sections {
  const wanted = batch.header.sections.filter(
    ({ chain }) => chains.length === 0 || chains.includes(network.chain(chain).name),
  );
  const sections: Sections = { slot: batch.place.slot, time: batch.block.time, byChain: new Map() };
  for (const [i, ordered] of wanted.entries()) {
    const [given, { name }] = [all[i], network.chain(ordered.chain)];
    must(given, `the section of ${name} is withheld`);
    if (given.data.length === 0) {
      const { shards } = decode(wire.shardAnswer, given.invalidProof);
      must(provesInvalid(batch.header, ordered, shards), `the section of ${name} is not proven invalid`);
      continue;
    }
    must(
      ordered.length === given.data.length && ordered.root === sectionRoot(batch.header, given.data),
      `the section of ${name} is not the one that was ordered`,
    );
    sections.byChain.set(ordered.chain, given.data);
  }
  return sections;
}

/** A submission's header, with those of its legs that were found. */
export interface Pieces {
  header: wire.Header;
  legs: (wire.Leg | undefined)[];
}

type Candidate = wire.Entry & { id: string; chain: number };

/** All the submissions of a batch search the same sections at once. Decoded, those are too large to hold on to. */
const decoded = new WeakMap<Sections, WeakRef<Candidate[]>>();

function entriesOf(network: Network, sections: Sections): Candidate[] {
  const known = decoded.get(sections)?.deref();
  if (known) return known;
  const entries = [...sections.byChain]
    .sort(([a], [b]) => a - b)
    .flatMap(([chain, data]) =>
      wire
        .entriesUnder(network.rulesAt(sections.slot), data)
        .filter(({ leg }) => !leg.assertion || isInOrder(leg.assertion) || network.rulesAt(sections.slot) >= 5)
        .map((entry) => ({ ...entry, chain, id: wire.header.digest(entry.header) })),
    );
  decoded.set(sections, new WeakRef(entries));
  return entries;
}

/** Gathers the entries of one id, or of all. Like executors it counts only those that are well formed, and valid there. */
export async function gather(network: Network, sections: Sections, wanted?: string): Promise<Map<string, Pieces>> {
  const candidates = entriesOf(network, sections).filter(
    ({ id, header }) => (wanted === undefined || id === wanted) && takesAPlace(network, header, sections),
  );
  const valid = await Promise.all(candidates.map((candidate) => wellFormed(network, candidate)));
  const found = new Map<string, Pieces>();
  for (const { id, chain, header, leg } of candidates.filter((_, i) => valid[i])) {
    const pieces = found.get(id) ?? { header, legs: header.legs.map(() => undefined) };
    pieces.legs[header.legs.findIndex((ref) => ref.chain === chain)] ??= leg;
    found.set(id, pieces);
  }
  return found;
}

/** The ids of all entries, whether or not they count. All the bundles that an outage catches search the same sections. */
const listedIds = new WeakMap<Sections, Set<string>>();

/** Reports whether sections have an entry of an id that counts. */
export async function gives(network: Network, sections: Sections, id: string): Promise<boolean> {
  let ids = listedIds.get(sections);
  if (!ids) {
    const entries = [...sections.byChain.values()].flatMap((data) => wire.entriesUnder(Infinity, data));
    listedIds.set(sections, (ids = new Set(entries.map(({ header }) => wire.header.digest(header)))));
  }
  return ids.has(id) && (await gather(network, sections, id)).has(id);
}

/** Returns undefined if a leg is missing. */
export function assemble(network: Network, { header, legs }: Pieces): Submission | undefined {
  if (!legs.every((leg) => leg !== undefined)) return undefined;
  return Submission.parse(network, encode(wire.submission, { header, legs }));
}

/** Reports whether a slot is within a header's period of validity, and has its chains. */
function takesAPlace(network: Network, { notBefore, expiry, legs }: wire.Header, { slot, time }: Sections): boolean {
  const chains = network.chainCountAt(slot);
  const live = notBefore <= time && network.lifetimeBefore(expiry) <= time && time <= expiry;
  return live && legs.every(({ chain }) => chain <= chains);
}

async function wellFormed(network: Network, { id, chain, header, leg }: Candidate) {
  const at = header.legs.findIndex((ref) => ref.chain === chain);
  try {
    checkHeader(network, header);
    checkLeg(network, header, at, leg);
  } catch {
    return false;
  }
  return signedByFast(header, id, leg);
}
