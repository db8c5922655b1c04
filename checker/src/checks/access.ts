// Who may write to a chain, and who may act for an account. From docs/build/sponsors.md and docs/build/accounts.md.
import { accountOf, SET_KEYS } from "../model/keys.js";
import { groupBy, must } from "../util.js";
import { type Check, committed, turnedAway } from "./evidence.js";
import { replay } from "./replay.js";
import { SlotTimes } from "./sessions.js";

export const accessChecks = {
  /** A case is an outcome for an account whose keys change, or for one that is not its signer's own. */
  keys_act_only_while_listed(evidence, expect) {
    const legs = evidence.stories.flatMap((story) => story.legs);
    const kept = new Set(legs.filter(({ method, account }) => method === SET_KEYS || account).map(accountOf));
    const times = new SlotTimes(evidence);
    replay(evidence, ({ name }, model) => {
      const cases = (evidence.histories.get(name)?.outcomes ?? []).flatMap((outcome) => {
        const leg = evidence.legOf(outcome);
        return leg && kept.has(accountOf(leg)) ? [{ outcome, leg, listedAtPlace: false, everUnlisted: false }] : [];
      });
      const starting = groupBy(cases, ({ outcome }) => String(outcome.place.slot - 1));
      const open = new Set<(typeof cases)[number]>();
      const look = (slot: number) => {
        for (const one of open) {
          const { place } = one.outcome;
          one.listedAtPlace ||= slot <= place.slot && model.mayAct(one.leg, times.earliest(place.slot));
          one.everUnlisted ||= !model.mayAct(one.leg, times.latest(slot));
        }
      };
      return {
        before(outcome) {
          look(outcome.slot);
          const leg = evidence.legOf(outcome);
          if (leg && committed(outcome) && kept.has(accountOf(leg)))
            expect(model.mayAct(leg, 0), outcome.id, outcome, leg);
        },
        after(slot) {
          for (const one of starting.get(String(slot)) ?? []) open.add(one);
          look(slot);
          for (const one of [...open].filter(({ outcome }) => outcome.slot <= slot)) {
            const { outcome, leg, listedAtPlace, everUnlisted } = one;
            const countsForAccount =
              committed(outcome) || (leg.account !== undefined && outcome.call?.signer === leg.account);
            const denied = outcome.code === "not_authorized" && outcome.culprit === name;
            expect((listedAtPlace || !countsForAccount) && (everUnlisted || !denied), outcome.id, one);
            open.delete(one);
          }
        },
      };
    });
  },

  /** A case is a submission with a scarce pass, which one gateway alone has let in, against all that it let in before. */
  passes_bind({ record, stories }, expect) {
    const letIn = stories.flatMap(({ id, pass, attempts, stages, start }) => {
      const gateways = new Set(attempts.filter((attempt) => !turnedAway(attempt)).map(({ gateway }) => gateway));
      const end = Math.min(...stages.filter(({ stage }) => stage !== "expired").map(({ at }) => at));
      return pass && gateways.size === 1 && end < Infinity
        ? [{ id, pass, gateway: [...gateways].join(), start, end }]
        : [];
    });
    for (const own of groupBy(letIn, ({ gateway }) => gateway).values()) {
      own.sort((a, b) => b.start - a.start);
      for (const { id, pass, gateway, end } of own) {
        const earlier = own.filter((other) => other.end <= end);
        const excess = earlier.findIndex(({ start }, i) => {
          // A gateway that restarts allows a new burst, and a fault restarts one at most twice.
          const faults = record.fault.filter((fault) => fault.start <= end && fault.end >= start).length;
          return i + 1 > pass.calls * (1 + 2 * faults + (end - start) / 1000 / pass.periodSeconds);
        });
        expect(excess < 0, id, { gateway, calls: excess + 1, ms: excess < 0 ? 0 : end - must(earlier[excess]).start });
      }
    }
  },
} satisfies Record<string, Check>;
