// The conflicts that need no wait. From "Early conflicts" in docs/reference/execution.md.
import type { Flow } from "../model/bank.js";
import { accountOf, SET_KEYS } from "../model/keys.js";
import type { Leg, Outcome } from "../record.js";
import { range, sum } from "../util.js";
import { committed, comparePlaces, type Evidence, type Story } from "./evidence.js";

export const DETAILS = {
  missedReport: "its verdict missed the log, and running it again could undo later calls of its sender",
  furtherKey: "by its turn it needed a key that a later call of its sender had used",
  upgrade: "the application changed after a later call of its sender had gone ahead",
  revocation: "a change of the account's keys that revokes its signer is under way",
};

/** Once a sender's later calls have used more keys, any key counts as used. */
const MOST_KEYS = 1024;

interface Args extends Flow {
  market?: number;
  table?: number;
  card?: { edition: string; number: number };
  key?: number;
  count?: number;
}

/**
 * What a call may share with another of its signer, in any state. A market or a table stands for all its keys, and
 * "funds" for the counters: a call that uses any of them may use its signer's balance.
 */
function keysOf({ method, args }: Leg): string[] {
  const { market, table, card, key = 0, count = 0, send, receive } = args as Args;
  const paysNothing = ["sell", "offer", "put"].includes(method) && !send && !receive;
  return [
    ...(paysNothing ? [] : ["funds"]),
    ...(market === undefined ? [] : [`market ${market}`]),
    ...(table === undefined ? [] : [`table ${table}`]),
    ...(card ? [`card ${card.edition} ${card.number}`] : []),
    ...range(count).map((i) => `entry ${key + i}`),
  ];
}

/** Whether a conflict names one of the manual's reasons that need no wait, and the histories allow for that one. */
export function needsNoWait(evidence: Evidence, story: Story, outcome: Outcome): boolean {
  const { culprit = "", detail, place, slot } = outcome;
  const legOf = (id: string) => evidence.story(id)?.legs.find(({ chain }) => chain === culprit);
  const own = legOf(story.id);
  if (!own) return false;
  const others = (evidence.histories.get(culprit)?.outcomes ?? []).filter(({ id }) => id !== story.id);
  const later = others
    .filter((other) => comparePlaces(other.place, place) >= 0 && other.place.slot <= slot)
    .flatMap(({ id }) => legOf(id) ?? [])
    .filter((leg) => accountOf(leg) === accountOf(own));
  const app = evidence.setup.chains.find(({ name }) => name === culprit)?.app;
  const upgraded = evidence.record.fault.some(
    ({ name, versionSlot = 0 }) =>
      name === "migration" && app === "guest" && place.slot <= versionSlot && versionSlot <= slot,
  );

  switch (detail) {
    case DETAILS.missedReport: {
      // A report is missed when it is as old as the report age, and the log takes no later one of its chain before that.
      const reporting = others.some(
        (other) =>
          other.place.slot > slot - evidence.setup.reportAge &&
          other.slot < place.slot &&
          committed(other) &&
          (evidence.story(other.id)?.legs.length ?? 0) > 1,
      );
      return story.legs.length > 1 && !reporting;
    }
    case DETAILS.furtherKey: {
      const [needed, used] = [new Set(keysOf(own)), later.map(keysOf)];
      const shared = used.flat().some((key) => needed.has(key));
      return shared || sum(used.map(({ length }) => length)) > MOST_KEYS || (upgraded && later.length > 0);
    }
    case DETAILS.upgrade:
      return upgraded && later.length > 0;
    case DETAILS.revocation:
      return others.some((other) => {
        const change = legOf(other.id);
        const overlaps = other.place.slot <= slot && other.slot >= place.slot;
        return overlaps && change?.method === SET_KEYS && accountOf(change) === accountOf(own);
      });
    default:
      return false;
  }
}
