// A sender's calls on one chain, against their order of sending and that in the log. From docs/reference/execution.md.
import { balance, readsItsBalance } from "../model/bank.js";
import { accountOf } from "../model/keys.js";
import type { Leg, Outcome } from "../record.js";
import { must } from "../util.js";
import { type Check, committed, comparePlaces, type Evidence, type Story } from "./evidence.js";
import { replay } from "./replay.js";

/** The model's keys that are exclusive by the manual: a card, a table's turns, a position, the guest's entries. */
const EXCLUSIVE = /^(card|turns|size|entry) /;
type Use = "writes" | "counts" | "reads";
const CLASHES: Record<Use, Use> = { writes: "writes", counts: "reads", reads: "counts" };

function usesOf(leg: Leg, changed: string[]): [string, Use][] {
  const uses = changed.map((key): [string, Use] => [key, EXCLUSIVE.test(key) ? "writes" : "counts"]);
  return readsItsBalance(leg) ? [...uses, [balance(accountOf(leg)), "reads"]] : uses;
}

/** The outcomes of the calls that a story's client sent after it. They all have one signer, and share a chain. */
export function sentAfter({ series }: Evidence, story: Story): Outcome[] {
  const all = series.get(story.sender ?? "") ?? [];
  return all.slice(all.indexOf(story) + 1).flatMap(({ outcomes }) => outcomes);
}

export const orderChecks = {
  /** A case is a call that reached the log after one that was sent later. */
  overtaken_calls_never_run(evidence, expect) {
    for (const story of [...evidence.series.values()].flat()) {
      const [own] = story.outcomes;
      const later = own && sentAfter(evidence, story).find(({ place }) => comparePlaces(place, own.place) < 0);
      if (later) expect(!story.outcomes.some(committed), must(story.sender), { own, later });
    }
  },

  /** A case is a commit, and a key on which it depends on an earlier commit of its signer. */
  senders_keep_their_order(evidence, expect) {
    replay(evidence, ({ name }, model) => {
      /** Of the commits so far that used a key in some way, the last in the log. */
      const last = new Map<string, Outcome>();
      return {
        before(outcome) {
          if (!committed(outcome)) return;
          const story = must(evidence.story(outcome.id));
          const leg = must(story.legs.find(({ chain }) => chain === name));
          const uses = usesOf(leg, model.run(story).changed());
          for (const [key, use] of uses) {
            const ahead = last.get(`${accountOf(leg)} ${key} ${CLASHES[use]}`);
            if (ahead) expect(comparePlaces(ahead.place, outcome.place) <= 0, key, { ahead, overtaken: outcome });
          }
          for (const [key, use] of uses) {
            const entry = `${accountOf(leg)} ${key} ${use}`;
            if (comparePlaces((last.get(entry) ?? outcome).place, outcome.place) <= 0) last.set(entry, outcome);
          }
        },
      };
    });
  },
} satisfies Record<string, Check>;
