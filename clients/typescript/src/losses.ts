// The batches that the admins have given up, as in the Go package internal/protocol/wire. A chain takes some of them as empty. A bundle
// in such a batch may still commit at a later place, so a copy of it there must prove no abort.

import { bool, decode, hex32, list, struct, uint, uint64 } from "./codec.js";
import type { Change } from "./wire.js";

const [lossKind, checkpointKind] = [9, 11];
const maxLossBytes = 96 << 10;

const loss = struct({
  spans: list(struct({ group: uint, first: uint, last: uint }), maxLossBytes),
  batches: list(struct({ slot: uint, root: hex32 }), maxLossBytes),
  unrun: list(struct({ chain: uint, from: uint }), maxLossBytes),
});
const checkpoint = struct({
  chain: uint,
  slot: uint,
  root: hex32,
  file: hex32,
  bytes: uint64,
  newResults: bool,
  forfeit: bool,
});

export interface OrderedBatch {
  slot: number;
  group: number;
  root: string;
}

type Amendments = readonly { slot: number; change: Change }[];

const after = (amendments: Amendments, slot: number) =>
  amendments.slice(amendments.findLastIndex((a) => a.slot <= slot) + 1);

function givesUp({ sized }: Change, { slot, group, root }: OrderedBatch): boolean {
  if (sized?.kind !== lossKind) return false;
  const { spans, batches } = decode(loss, sized.body);
  return (
    spans.some((s) => s.group === group && s.first <= slot && slot <= s.last) ||
    batches.some((b) => b.slot === slot && b.root === root)
  );
}

/** Reports whether the admins have given a batch up. */
export const isGivenUp = (amendments: Amendments, batch: OrderedBatch): boolean =>
  after(amendments, batch.slot).some(({ change }) => givesUp(change, batch));

export const hasLossAfter = (amendments: Amendments, slot: number): boolean =>
  after(amendments, slot).some(({ change }) => change.sized?.kind === lossKind);

/** Reports whether a chain takes its section of a batch as empty. Only the amendments of later slots are read. */
export function takesAsEmpty(amendments: Amendments, chain: number, batch: OrderedBatch): boolean {
  const { slot } = batch;
  let givenUp = false;
  for (const { change } of after(amendments, slot)) {
    if (change.sized?.kind === lossKind) {
      const { unrun } = decode(loss, change.sized.body);
      givenUp ||= givesUp(change, batch);
      if (givenUp && unrun.some((u) => u.chain === chain && u.from <= slot)) return true;
    } else if (givenUp && change.sized?.kind === checkpointKind) {
      const named = decode(checkpoint, change.sized.body);
      if (named.chain === chain && named.newResults && named.slot < slot) return true;
    }
  }
  return false;
}

/** Slots that a chain has run again, and that may since have other results than clients were told. */
export interface Takeback {
  from: number;
  /** The slot that admitted the change. */
  through: number;
}

export const covers = (taken: readonly Takeback[], slot: number): boolean =>
  taken.some(({ from, through }) => from <= slot && slot <= through);

/** Lists them by chain. */
export function takebacksIn(amendments: readonly { slot: number; change: Change }[]): Map<number, Takeback[]> {
  const all = new Map<number, Takeback[]>();
  for (const { slot: through, change } of amendments) {
    const add = (chain: number, from: number) =>
      all.set(chain, [...(all.get(chain) ?? []), { from: Math.max(from, 1), through }]);
    if (change.sized?.kind === lossKind) {
      for (const { chain, from } of decode(loss, change.sized.body).unrun) add(chain, from);
    } else if (change.sized?.kind === checkpointKind) {
      const named = decode(checkpoint, change.sized.body);
      if (named.newResults || named.forfeit) add(named.chain, named.slot + 1);
    }
  }
  return all;
}
