import type { Place } from "../answers.js";
import { decode, type Decoded } from "../codec.js";
import { merkleHolds } from "../crypto.js";
import { must } from "../errors.js";
import type { Network } from "../network.js";
import * as wire from "../wire.js";
import { RegistryBehind } from "./judge.js";

type ProvenSlice = Decoded<typeof wire.provenSlice>;
export type BatchHeader = ProvenSlice["slice"]["batches"][number]["header"];

/** One in which a chain has a section. Its header lists that section alone. */
export interface Batch {
  place: Place;
  block: wire.BlockHeader;
  header: BatchHeader;
}

/** Splits batches into runs that stay within a count and, unless they have just one, within so many bytes of sections. */
export function* runsOf<B extends Batch>(batches: B[], count: number, bytes: number): Generator<[B, ...B[]]> {
  let run: [B, ...B[]] | undefined;
  let used = 0;
  for (const batch of batches) {
    const length = batch.header.sections[0]?.length ?? 0;
    if (run && run.length < count && used + length <= bytes) {
      run.push(batch);
      used += length;
      continue;
    }
    if (run) yield run;
    [run, used] = [[batch], length];
  }
  if (run) yield run;
}

/** A verdict in the log: which chain gave it, and in which slot it was ordered. */
export interface Vote {
  verdict: wire.Verdict;
  chain: number;
  slot: number;
}

/** All that the log has shown one chain in the slots that follow after, up to until. */
export interface Page {
  chain: number;
  after: number;
  until: number;
  /** Newest first: the slot until, and each earlier one that had anything for the chain, with its batches. */
  slots: { header: wire.BlockHeader; batches: { index: number; root: string; header: BatchHeader }[] }[];
  /** By id. Those of one slot are in the log's order. */
  votes: Map<string, Vote[]>;
}

export const covers = (page: Page, chain: number, slot: number): boolean =>
  page.chain === chain && page.after < slot && slot <= page.until;

/** Throws unless a slice is its topic's in a final block. The parent of a final block needs no votes of its own. */
export async function verifySlice(network: Network, proven: ProvenSlice, finalChild?: wire.BlockHeader): Promise<void> {
  const { header, finality, topic, slice, proof } = proven;
  must(merkleHolds(header.slices, wire.slice.digest(slice), topic, header.topics, proof), "the header lacks the slice");
  if (header.registry.changes > network.changes) throw new RegistryBehind();
  if (finalChild?.parent !== wire.blockHeader.digest(header)) await network.checkFinal(header, finality);
}

/** Checks that slices are a chain's, are final, leave none out, and cover a slot. */
export async function verifyPage(network: Network, chain: number, slot: number, encoded: Uint8Array): Promise<Page> {
  const slices = decode(wire.foundSlices, encoded);
  const [after, until] = [slices.at(-1)?.slice.prev ?? 0, slices[0]?.header.slot ?? 0];
  const page: Page = { chain, after, until, slots: [], votes: new Map() };
  must(covers(page, chain, slot), "the slices are of other slots");
  for (const [i, { header, topic, slice }] of slices.entries()) {
    must(topic === chain, "a slice is of another chain");
    must(header.slot === (slices[i - 1]?.slice.prev ?? until), "a slice is left out");
    page.slots.push({ header, batches: slice.batches });
    for (const report of slice.reports) {
      for (const verdict of report.verdicts) {
        const votes = page.votes.get(verdict.id) ?? [];
        votes.push({ verdict, chain: report.chain, slot: header.slot });
        page.votes.set(verdict.id, votes);
      }
    }
  }
  await Promise.all(slices.map((slice, i) => verifySlice(network, slice, slices[i - 1]?.header)));
  return page;
}
