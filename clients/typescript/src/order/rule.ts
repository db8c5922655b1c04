// Says whether a call may leave, and at which positions. It changes nothing.

import type { Call, Leg } from "./call.js";
import type { Line } from "./line.js";
import {
  isShared,
  lastRank,
  type Life,
  noPosition,
  numberIn,
  type Position,
  raised,
  rankOf,
  Tally,
} from "./position.js";

/** What a client must do with a call. Where its legs differ, the later step in this list holds. */
export const steps = [
  "leave", // let it go to a gateway
  "wait", // hold it until an earlier call has moved on
  "prove", // do that, and check the claims before it against the log
  "sign", // have it signed again
  "refuse", // end it unsent
] as const;

export type Step = (typeof steps)[number];

/** Reports whether all that are before a leg in its queue have left. */
export const isDue = <C, Q>({ before }: Leg<C, Q>): boolean => !before?.call.isUnsent;

/** The rule of a sender's order, for one leg of a waiting call. */
export function stepOf<C, Q>(leg: Leg<C, Q>, line: Line<C, Q>): Step {
  const { at, way, call } = leg;
  const inTurn = isDue(leg) ? "leave" : "wait";
  if (way === "unordered" || leg.isSpent || leg.original(call.twin)) return inTurn; // the same bytes again are no later call

  const { pursued, awaited, loose, looseAwaited, bare } = line;
  const inLane = at.lane === line.lane;
  const keepsOut = (tally: Tally) => tally.count === 0 || (inLane && tally.areKeptOutBy(at, call.life));
  const followsLoose = leg.passesStandIn || (keepsOut(loose) && (keepsOut(looseAwaited) || (inLane && leg.isClear)));
  const followsPursued = keepsOut(pursued) && bare.count === 0 && (awaited.count === 0 || inLane || !at.lane);
  const isPassed =
    way !== "fixed" && at.lane !== 0n && (leg.passed || rankOf(at) < leg.floor || (inLane && rankOf(at) < line.top));
  const signs = (way === "key" || way === "device") && (line.top < lastRank || !line.hasLane);
  // A call that is still pursued may be a loose one that is sent again.
  const pursues = leg.before !== undefined || line.claimed + pursued.count + awaited.count + bare.count > 0;
  // A key signs for a shared lane only in its turn, since the call before it may free the line.
  const defers = way === "key" && pursues && line.hasLane && isShared(line.lane);
  const mustMove = !followsLoose || (way === "key" && inLane && !keepsOut(pursued));

  if (leg.isStranded) return "refuse";
  if (way === "key" && !followsLoose && line.stored > 0) return "prove";
  if (signs && (isPassed || (mustMove && !defers))) return "sign";
  if (isPassed || (!followsLoose && !pursues)) return "refuse";
  if (followsLoose && followsPursued) return inTurn;
  return line.claimed > 0 ? "prove" : "wait";
}

/** Moves the legs that must be signed again. A signer's other legs go with them where they can, so that one signature serves. */
export function positionsOf<C, Q>({ legs }: Call<C, Q>, toSign: Leg<C, Q>[]): Position[] {
  const moves = legs.map((leg) => ({ leg, at: toSign.includes(leg) ? moved(leg, leg.line as Line<C, Q>) : leg.at }));
  const pairs = moves.flatMap((one) =>
    moves.flatMap((other) => (one.leg.signer === other.leg.signer ? { one, other } : [])),
  );
  for (const { one, other } of pairs) {
    const changesLane = toSign.includes(one.leg) && one.at.lane !== one.leg.at.lane;
    if (changesLane && other.at.lane !== one.at.lane && !other.leg.line?.hasLane) other.at = one.at;
  }
  for (const { one, other } of pairs) if (one.at.lane === other.at.lane) one.at = raised(one.at, other.at.number);
  return moves.map(({ at }) => at);
}

/** A leg changes lanes only for loose calls, since a higher number in another lane could overtake what somebody else has signed there. */
function moved<C, Q>({ at, floor, before, call: { life } }: Leg<C, Q>, line: Line<C, Q>): Position {
  at = raised(at, floor);
  if (line.hasLoose && at.lane !== line.lane) at = { lane: line.lane, number: 0 };
  if (at.lane === line.lane) at = raised(raised(at, line.top), lowest(line, undefined, life).number);
  return raised(at, numberIn(lowest(line, before, life), at.lane));
}

/** The lowest position at which a call can leave just after a queued leg, without waiting for a proof. It is none if any can. */
export function lowest<C, Q>(line: Line<C, Q>, before: Leg<C, Q> | undefined, life: Life): Position {
  let at = noPosition;
  if (line.hasLane) {
    at = { lane: line.lane, number: line.top };
    if (!isShared(line.lane)) at = line.pursued.pass(at, life); // there the call waits instead
    for (const tally of [line.loose, line.looseAwaited]) at = tally.pass(at, life);
  }
  if (!before?.call.isUnsent || before.way === "unordered" || !before.at.lane) return at;
  if (before.at.lane !== at.lane) {
    if (line.hasLoose) return at;
    at = { lane: before.at.lane, number: 0 };
  }
  if (before.call.isAwaited || isShared(at.lane)) return raised(at, rankOf(before.at));
  return new Tally().add(before.at, before.call.life.expiry).pass(at, life);
}

/** What a line asks of the position of a call that has yet to join. */
export interface Need {
  /** The lowest position that leaves without waiting for a proof. It is none if any does. */
  at: Position;
  /** The line has loose calls, so that no position in another lane may leave. */
  isBound: boolean;
}

export const noNeed: Need = { at: noPosition, isBound: false };

/** Gives one need for two. Of two lanes it takes the one that is bound, or else the first. */
export function both(one: Need, other: Need): Need {
  if (one.at.lane === other.at.lane)
    return { at: raised(one.at, other.at.number), isBound: one.isBound || other.isBound };
  return !one.at.lane || (other.isBound && !one.isBound) ? other : one;
}
