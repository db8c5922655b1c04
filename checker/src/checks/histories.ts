// The chains' histories and roots, against each other.
import { isDeepStrictEqual } from "node:util";
import { onlyCounts } from "../model/bank.js";
import { groupBy, must } from "../util.js";
import { needsNoWait } from "./conflicts.js";
import { type Check, committed, comparePlaces } from "./evidence.js";
import { sentAfter } from "./order.js";
import { mayBeWithdrawn } from "./timeouts.js";

/** Room for a gateway to prove an abort, and for a user to ask again. */
const ANSWER_SLOTS = 150;

const allSame = (values: unknown[]) => values.every((value) => isDeepStrictEqual(value, values[0]));

export const historyChecks = {
  all_or_none({ bundles }, expect) {
    for (const { id, chains, outcomes } of bundles.filter(({ outcomes }) => outcomes.length > 0)) {
      const all = chains.every((chain) => outcomes.some((outcome) => outcome.chain === chain && committed(outcome)));
      expect(all || !outcomes.some(committed), id, outcomes);
    }
  },

  one_moment({ bundles }, expect) {
    for (const { id, outcomes } of bundles.filter(({ outcomes }) => outcomes.some(committed))) {
      expect(allSame(outcomes.map(({ slot, place }) => [slot, place])), id, outcomes);
    }
  },

  at_most_once({ stories }, expect) {
    for (const { id, outcomes } of stories.filter(({ outcomes }) => outcomes.length > 0)) {
      expect(new Set(outcomes.map(({ chain }) => chain)).size === outcomes.length, id, outcomes);
    }
  },

  resends_get_the_first_outcome({ stories }, expect) {
    for (const { id, stages } of stories) {
      const endings = stages.filter(({ stage }) => stage === "final" || stage === "expired");
      const gists = endings.map(({ stage, place, outcomes }) => [stage, place, outcomes.some(committed)]);
      if (endings.length > 1) expect(allSame(gists), id, endings);
    }
  },

  only_what_was_signed_runs(evidence, expect) {
    for (const outcome of evidence.outcomes) {
      expect(evidence.story(outcome.id)?.chains.includes(outcome.chain) ?? false, outcome.id, outcome);
    }
  },

  histories_name_each_call(evidence, expect) {
    for (const outcome of evidence.outcomes) {
      const leg = evidence.story(outcome.id)?.legs.find(({ chain }) => chain === outcome.chain);
      const names = [leg?.account ?? leg?.signer, ...(committed(outcome) ? [] : [leg?.signer])];
      expect(names.includes(outcome.call?.signer) && outcome.call?.method === leg?.method, outcome.id, outcome, leg);
    }
  },

  final_within_the_deadline({ stories, setup }, expect) {
    for (const { id, legs, outcomes } of stories.filter(({ outcomes }) => outcomes.length > 0)) {
      const limit = setup.deadline + (legs.length === 1 ? setup.reportAge : 0);
      expect(
        outcomes.every(({ slot, place }) => slot >= place.slot && slot - place.slot <= limit),
        id,
        outcomes,
      );
    }
  },

  dead_chain_aborts_its_bundles({ bundles, record, setup }, expect) {
    for (const { id, chains, outcomes } of bundles) {
      const place = outcomes[0]?.place.slot ?? 0;
      const cutOff = record.fault.some(
        (fault) =>
          fault.expect === "dead chains" &&
          fault.chains?.some((chain) => chains.includes(chain)) &&
          place > fault.startSlot &&
          place + setup.deadline < fault.endSlot,
      );
      const timeouts = outcomes.filter(({ cause }) => cause === "timeout");
      if (!cutOff && timeouts.length === 0) continue;
      const inTime = outcomes.every((outcome) => !committed(outcome) && outcome.slot <= place + setup.deadline);
      expect(inTime && allSame(timeouts.map(({ slot, culprit }) => [slot, culprit])), id, outcomes);
    }
  },

  /** A case is a bundle that timed out while one of its chains was dead, and was asked for, well before that came back. */
  dead_chain_delays_no_answer({ bundles, record }, expect) {
    for (const fault of record.fault.filter((fault) => fault.expect === "dead chains")) {
      for (const { id, chains, attempts, stages, outcomes } of bundles) {
        const slot = outcomes.find(({ cause }) => cause === "timeout")?.slot ?? 0;
        if (slot <= fault.startSlot) continue;
        // The liar may keep its user waiting, who only then turns to a true gateway.
        const starts = attempts.filter(({ gateway }) => gateway >= 0).map(({ start }) => start);
        const askedAt = starts.length > 0 ? Math.min(...starts) : 0; // a call that never ends is not recorded
        const askedIn = record.status.findLast(({ at, slot }) => at < askedAt && slot > 0)?.slot ?? 0;
        if (Math.max(slot, askedIn) + ANSWER_SLOTS + (fault.missedSlots ?? 0) > fault.endSlot) continue;
        if (!fault.chains?.some((chain) => chains.includes(chain))) continue;
        expect(
          stages.some(({ stage, at }) => stage === "final" && at < fault.end) ||
            attempts.some(({ finalAt = Infinity }) => finalAt < fault.end),
          id,
          stages,
          fault,
        );
      }
    }
  },

  aborts_reach_every_chain({ bundles }, expect) {
    for (const { id, chains, outcomes } of bundles.filter(({ outcomes }) => !outcomes.every(committed))) {
      expect(
        chains.every((chain) => outcomes.some((outcome) => outcome.chain === chain)),
        id,
        outcomes,
      );
    }
  },

  /** As far as a client can tell: whether a chain was busy or lagging is not among what it is shown. */
  aborts_have_their_cause(evidence, expect) {
    const { stories, setup } = evidence;
    const contended = setup.chains.filter((chain) => chain.contended).map(({ name }) => name);
    for (const story of stories) {
      const { id, legs, chains, decider, outcomes } = story;
      for (const outcome of outcomes.filter((outcome) => !committed(outcome))) {
        const { cause, culprit = "", slot, place } = outcome;
        const holdsAKey = legs.some((leg) => leg.chain === culprit && !onlyCounts(leg));
        const fits: Record<string, boolean> = {
          failed: true,
          busy: true,
          lagging: true,
          state_full: true,
          no_hold: chains.length > 1 && contended.includes(culprit) && culprit !== decider && holdsAKey,
          conflict:
            slot - place.slot >= setup.patience || (cause === "conflict" && needsNoWait(evidence, story, outcome)),
          overtaken: sentAfter(evidence, story).some((later) => comparePlaces(later.place, place) <= 0),
          timeout:
            slot - place.slot >= setup.deadline || (cause === "timeout" && mayBeWithdrawn(evidence, story, outcome)),
        };
        expect(chains.includes(culprit) && fits[cause] === true, id, outcome, { chains, decider });
      }
    }
  },

  contended_chain_holds_no_book({ bundles, setup }, expect) {
    const contended = setup.chains.filter((chain) => chain.contended).map(({ name }) => name);
    for (const { id, legs, decider, outcomes } of bundles.filter(({ outcomes }) => outcomes.length > 0)) {
      if (legs.some(({ chain, method }) => method === "order" && contended.includes(chain) && chain !== decider)) {
        expect(!outcomes.some(committed), id, outcomes);
      }
    }
  },

  watch_leaves_nothing_out({ record, histories }, expect) {
    for (const { chain, asked, from, until, outcomes } of record.span) {
      const slots = [from, ...outcomes.map(({ slot }) => slot), until];
      const rising = slots.every((slot, i) => slot >= (slots[i - 1] ?? 0));
      expect(from === asked && rising, `${chain} was asked from slot ${asked}`, slots);
    }
    const end = record.end[0]?.slot ?? Infinity;
    for (const [chain, { until }] of histories) {
      // History is kept for good, so the late observer too must get all of it.
      const again = record.span.findLast((span) => span.observer === "late" && span.chain === chain)?.until ?? 0;
      if (Math.min(until, again) < end) expect(false, `the history of ${chain} ends before slot ${end}`, until, again);
    }
  },

  history_never_changes({ record, histories }, expect) {
    for (const [chain, history] of histories) {
      const live = groupBy(history.outcomes, ({ slot }) => String(slot));
      for (const span of record.span.filter((span) => span.observer === "late" && span.chain === chain)) {
        const late = groupBy(span.outcomes, ({ slot }) => String(slot));
        for (let slot = span.from; slot <= Math.min(span.until, history.until); slot++) {
          const [before, after] = [live.get(String(slot)), late.get(String(slot))];
          if (before ?? after) expect(isDeepStrictEqual(before, after), `${chain} at slot ${slot}`, before, after);
        }
      }
    }
  },

  /** A case is a slot of a chain for which two executors gave a root. Final readings' roots must agree as well. */
  same_roots({ record, setup }, expect) {
    const readings = record.read.flatMap(({ answer }) => (answer?.label === "LABEL_FINAL" ? answer.readings : []));
    for (const { name } of setup.chains) {
      const claims = new Map<number, Map<string, Set<string>>>();
      const claim = (slot: number, who: string, root: string) => {
        const roots = claims.get(slot) ?? new Map<string, Set<string>>();
        claims.set(slot, roots.set(root, (roots.get(root) ?? new Set<string>()).add(who)));
      };
      for (const { executor, until, roots } of record.roots.filter(({ chain }) => chain === name)) {
        roots.forEach(([first, root], i) => {
          const last = (roots[i + 1]?.[0] ?? until + 1) - 1;
          for (let slot = first; slot <= last; slot++) claim(slot, `executor ${executor}`, root);
        });
      }
      for (const { chain, slot, root } of readings) if (chain === name) claim(slot, "a reading", root);
      for (const [slot, roots] of claims) {
        const witnesses = [...must([...roots.values()][0])].filter((who) => who !== "a reading");
        if (roots.size === 1 && witnesses.length < 2) continue;
        expect(roots.size === 1, `${name} at slot ${slot}`, ...[...roots].map(([root, who]) => [root, ...who]));
      }
    }
  },
} satisfies Record<string, Check>;
