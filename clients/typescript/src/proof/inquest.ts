// The log's word for a chain whose executors give none.
//
// A chain gives an id one place: that of the first entry that it gets within the period of validity. It commits a
// bundle only if the log has a yes for that place from each of its chains by the place's deadline, and its own slices
// show them all. So it never commits if no place has them all, up to the deadline of the latest place that it can have
// given. That is a place where it got a copy or, after the expiry, the last at which it got anything in time.
//
// The copy must be in that chain's own section. One in another's shows nothing, since that chain may vote again.
//
// That shows that the bundle did not commit. Where and why it aborted is decided at the chain's first copy, which only
// the chain's earlier sections show. No other chain's word spares that search, since it may lie with the gateway. If a
// batch that was given up comes before that copy, nobody can tell any more.

import type { Ending, Place } from "../answers.js";
import { toUtf8 } from "../codec.js";
import { must } from "../errors.js";
import type { Network } from "../network.js";
import * as wire from "../wire.js";
import type { Judge } from "./judge.js";
import { type Batch, type Page, runsOf, type Vote } from "./page.js";
import { gives, type Sections } from "./saved.js";
import { showReason } from "./show.js";

/** Says where the log shows how a bundle ended on a chain. It is only a pointer. */
export interface LogProof {
  chain: number;
  /** A place at which the chain was given the bundle. Without one, the proof rests on the expiry. */
  copy?: Place | undefined;
  /** The slot from which to read the chain's slices backwards. */
  until: number;
}

/** Gives verified parts of the log. */
export interface Log {
  /** Returns one that covers a chain's slot. */
  page(chain: number, slot: number): Promise<Page>;
  sections(chain: number, batches: Batch[]): Promise<Sections[]>;
  /** Returns the reading with this key that an earlier call has begun, or else the new one. */
  resume?(key: string, fresh: Reading): Reading;
}

/** How far the check of a proof has come. Several calls may take it further at once. */
export interface Reading {
  /** The slot that the next page must cover. */
  next: number;
  seen: Vote[];
  newest?: wire.BlockHeader;
  atCopy?: Listed;
  /** The last slot in the period of validity with a section for the chain. */
  lastWork: number;
  /** In the period of validity, before the proof's copy, and not searched yet. */
  earlier: Listed[];
  /** The earlier one that was found to have a copy, or to be given up. */
  first?: Listed;
}

type Listed = Batch & { root: string };

/** No proof reads such a batch, whether or not anybody still has it. */
const isGivenUp = (network: Network, { place, root, header }: Listed) =>
  network.isGivenUp({ slot: place.slot, group: header.storageGroup, root });

export type Abort = Pick<Ending, "place" | "slot" | "reason" | "culprit">;

const [sectionsAtOnce, sectionBytesAtOnce] = [512, 2 << 20];

const early = "the bundle may still commit after the slots of the proof";

/** Throws if a proof cannot hold, whatever the log has. */
export function checkLogProof(judge: Judge, header: wire.Header, { chain, copy, until }: LogProof): void {
  const { legs, expiry } = header;
  must(legs.length > 1 && legs.some((leg) => leg.chain === chain), "the proof is not for one of a bundle's chains");
  must(
    until > 0 && (!copy || until - copy.slot === judge.network.genesis.params.deadline_slots),
    "the proof does not end at its copy's deadline",
  );
  must(until <= judge.slot, "it speaks of a slot that is not final");
  must(copy ?? judge.time > expiry, early);
}

/**
 * Reads a chain's slices from a proof's end back to the bundle's start, or to a floor. Like the chains, it counts only a
 * chain's first verdict for a place.
 */
async function readBack(network: Network, header: wire.Header, { chain, copy, until }: LogProof, log: Log, floor = 0) {
  const [id, chains] = [wire.header.digest(header), header.legs.map(({ chain }) => chain)];
  const deadline = network.genesis.params.deadline_slots;
  const earliest = network.lifetimeBefore(header.expiry);
  const from = header.notBefore > earliest ? header.notBefore : earliest;

  const fresh: Reading = { next: until, seen: [], lastWork: 0, earlier: [] };
  const reading = log.resume?.([id, chain, copy && keyOf(copy), until, floor].join(), fresh) ?? fresh;
  const { seen, earlier } = reading;
  while (reading.next > floor) {
    const unread = reading.next; // pages may overlap
    const page = await log.page(chain, unread);
    if (reading.next !== unread) continue;
    reading.next = page.after;
    for (const { header: block, batches: ordered } of page.slots) {
      const batches = ordered.filter(
        ({ root, header }) => !network.takesAsEmpty(chain, { slot: block.slot, group: header.storageGroup, root }),
      );
      reading.newest ??= block;
      if (block.time <= from) reading.next = 0;
      if (batches.length === 0 || block.time < from || block.time > header.expiry) continue;
      reading.lastWork = Math.max(reading.lastWork, block.slot);
      for (const { index, root, header } of batches) {
        const place = { slot: block.slot, batch: index };
        const order = copy ? comparePlaces(place, copy) : -1;
        if (order === 0) reading.atCopy = { place, block, root, header };
        if (order < 0 && block.slot <= unread) earlier.push({ place, block, root, header });
      }
    }
    for (const vote of page.votes.get(id) ?? []) {
      const age = BigInt(vote.slot) - vote.verdict.slot;
      const inTime = age > 0 && age <= deadline;
      if (inTime && vote.verdict.chains.join() === chains.join() && chains.includes(vote.chain)) {
        seen.push(judged(header, vote));
      }
    }
  }

  const first = new Map<string, Vote>();
  for (const vote of seen.sort((a, b) => a.slot - b.slot)) {
    const voter = `${keyOf(vote.verdict)} ${vote.chain}`;
    if (!first.has(voter)) first.set(voter, vote);
  }
  return { votes: [...first.values()], reading };
}

/**
 * Returns the slot in which the log has all the chains say yes to a checked proof's copy, or throws. An honest chain says
 * yes only for the place that it gave the id, and commits in the slot that brings the last yes for that place.
 */
export async function commitSlot(network: Network, header: wire.Header, proof: LogProof, log: Log): Promise<number> {
  const { copy } = proof;
  must(copy, "the proof of a commit names no place");
  const { votes } = await readBack(network, header, proof, log, copy.slot);
  const yeses = votes.filter(({ verdict }) => keyOf(verdict) === keyOf(copy) && verdict.reason.cause === 0);
  const last = yeses[header.legs.length - 1];
  must(last, "the log lacks a yes from one of the bundle's chains");
  return last.slot;
}

/**
 * Throws unless the log bears out a checked proof that there was no commit. It returns how the chain's first copy ended,
 * whichever the proof names. A proof that holds reaches past the deadline of each copy that it passes over. The bundle
 * is unplaced if its first copy may be in a batch that was given up.
 */
export async function inquest(
  network: Network,
  header: wire.Header,
  proof: LogProof,
  log: Log,
): Promise<{ abort?: Abort | undefined; unplaced?: boolean }> {
  const [id, chains] = [wire.header.digest(header), header.legs.map(({ chain }) => chain)];
  const deadline = network.genesis.params.deadline_slots;
  const { chain, copy } = proof;
  const { votes, reading } = await readBack(network, header, proof, log);
  const { newest, atCopy, lastWork, earlier } = reading;
  const yeses = new Map<string, Set<number>>();
  for (const { verdict, chain } of votes.filter(({ verdict }) => verdict.reason.cause === 0)) {
    const agreed = (yeses.get(keyOf(verdict)) ?? new Set()).add(chain);
    must(agreed.size < chains.length, "the log has a yes from each of the bundle's chains");
    yeses.set(keyOf(verdict), agreed);
  }
  const firstOf = (batches: Listed[]) => firstCopy(network, log, chain, id, batches);
  if (copy) {
    must(
      atCopy && !isGivenUp(network, atCopy) && (await firstOf([atCopy])),
      "the chain was not given the bundle at the place of the proof",
    );
  } else {
    must(newest && newest.time > header.expiry && (lastWork === 0 || proof.until >= lastWork + deadline), early);
  }
  earlier.sort((a, b) => comparePlaces(a.place, b.place));
  while (earlier.length > 0) {
    const [oldest = []] = runsOf(earlier, sectionsAtOnce, sectionBytesAtOnce);
    const lost = oldest.findIndex((batch) => isGivenUp(network, batch));
    const found = lost < 0 ? await firstOf(oldest) : ((await firstOf(oldest.slice(0, lost))) ?? oldest[lost]);
    if (earlier[0] !== oldest[0]) continue;
    reading.first = found;
    earlier.splice(0, found ? earlier.length : oldest.length);
  }
  const first = reading.first ?? atCopy;
  if (first && isGivenUp(network, first)) return { unplaced: true };
  return { abort: first && abortAt(network, header, first, votes) };
}

/**
 * Asks a log for what the proof of a copy's abort will need of the slots up to that copy, but for no more sections than one step of
 * the search takes. It concludes nothing.
 */
export async function readPast(
  network: Network,
  header: wire.Header,
  chain: number,
  copy: Place,
  log: Log,
): Promise<void> {
  const { atCopy, earlier } = (await readBack(network, header, { chain, copy, until: copy.slot }, log)).reading;
  const kept = (atCopy ? [atCopy, ...earlier] : []).filter((batch) => !isGivenUp(network, batch));
  const [first] = runsOf(kept, sectionsAtOnce, sectionBytesAtOnce);
  if (first) await log.sections(chain, first);
}

/** Returns the first of the batches that has a copy. */
async function firstCopy(network: Network, log: Log, chain: number, id: string, batches: Listed[]) {
  if (batches.length === 0) return undefined;
  for (const [i, sections] of (await log.sections(chain, batches)).entries()) {
    if (await gives(network, sections, id)) return batches[i];
  }
  return undefined;
}

/** Says how a copy ended, as its chains would. */
function abortAt(network: Network, header: wire.Header, { place: copy, block }: Batch, all: Vote[]): Abort {
  const chains = header.legs.map(({ chain }) => chain);
  const votes = all.filter(({ verdict }) => keyOf(verdict) === keyOf(copy));
  const deadline = copy.slot + network.genesis.params.deadline_slots;
  const abort = (slot: number, reason: Abort["reason"], culprit: number) => ({
    place: copy,
    slot,
    reason,
    culprit: network.find(culprit)?.name,
  });
  const flagged = chains.find((chain) => block.lagging.includes(chain));
  if (flagged) return abort(copy.slot, { cause: "lagging", code: "", detail: "" }, flagged);
  const no = votes.find(({ verdict }) => verdict.reason.cause !== 0);
  if (no) return abort(no.slot, showReason(no.verdict.reason), no.chain);
  // The deciding leg is to blame only if all the others said yes by its last turn. Before version 3, any yes counted.
  const silent = chains.find((chain) => chain !== header.decider && !votes.some((vote) => vote.chain === chain));
  const lastTurn = deadline - network.genesis.params.report_age_slots;
  const lateYeses = votes.filter(({ slot }) => slot > lastTurn && network.rulesAt(slot) >= 3);
  const late = chains.find((chain) => lateYeses.some((vote) => vote.chain === chain));
  return abort(deadline, { cause: "timeout", code: "", detail: "" }, silent ?? late ?? header.decider);
}

/** A yes counts as a no unless it has a value within bounds for just the amounts that its chain sets. */
function judged(header: wire.Header, vote: Vote): Vote {
  const { reason, values } = vote.verdict;
  const own = header.amounts.filter(({ setter }) => setter === vote.chain);
  const within = (value: bigint, i: number) => own[i] !== undefined && own[i].min <= value && value <= own[i].max;
  if (reason.cause !== 0 || (values.length === own.length && values.every(within))) return vote;
  const [name, detail] = [toUtf8("out_of_bounds"), toUtf8("its yes lacks values within the signed bounds")];
  return { ...vote, verdict: { ...vote.verdict, reason: { cause: 1, name, detail } } };
}

const comparePlaces = (a: Place, b: Place) => a.slot - b.slot || a.batch - b.batch;

const keyOf = ({ slot, batch }: { slot: number | bigint; batch: number }) => `${slot} ${batch}`;
