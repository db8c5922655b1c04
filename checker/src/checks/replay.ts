// Each chain's history, run again in the model.
import { isDeepStrictEqual } from "node:util";
import { Model } from "../model/model.js";
import type { Chain, Outcome } from "../record.js";
import { groupBy } from "../util.js";
import { type Check, committed, type Evidence, type Expect } from "./evidence.js";

interface Visitor {
  /** Sees the state just before an outcome. */
  before?: (outcome: Outcome) => void;
  /** Sees the state after a slot, and so also before the next. */
  after?: (slot: number) => void;
}

function replay(evidence: Evidence, visit: (chain: Chain, model: Model) => Visitor): void {
  for (const chain of evidence.setup.chains) {
    const { outcomes = [], until = 0 } = evidence.histories.get(chain.name) ?? {};
    const model = new Model(evidence.setup, chain);
    const { before, after } = visit(chain, model);
    const bySlot = groupBy(outcomes, ({ slot }) => String(slot));
    for (let slot = 0; slot <= until; slot++) {
      for (const outcome of bySlot.get(String(slot)) ?? []) {
        const story = evidence.story(outcome.id);
        if (!story?.chains.includes(chain.name)) continue;
        before?.(outcome);
        if (committed(outcome)) model.run(story, outcome.result).apply();
      }
      after?.(slot);
    }
  }
}

/** No result, null and an empty object all mean none. */
const resultOf = (value: unknown) => value ?? {};

function serialRun(evidence: Evidence, expect: Expect, chosen: (outcome: Outcome, legs: number) => boolean): void {
  replay(evidence, (_, model) => ({
    before(outcome) {
      const story = evidence.story(outcome.id);
      if (!story || !chosen(outcome, story.legs.length)) return;
      const { code, result, events } = model.run(story, outcome.result);
      const said = committed(outcome) ? ["", resultOf(outcome.result), outcome.events ?? []] : [outcome.code, {}, []];
      const modelled = [code, resultOf(result), events];
      expect(isDeepStrictEqual(said, modelled), outcome.id, outcome, { modelled }, story.legs);
    },
  }));
}

export const replayChecks = {
  commits_are_a_serial_run(evidence, expect) {
    serialRun(evidence, expect, committed);
  },

  failed_transactions_fit_the_run(evidence, expect) {
    serialRun(evidence, expect, ({ cause }, legs) => cause === "failed" && legs === 1);
  },

  /** The culprit's leg ran at some point between the bundle's place and its end, and must fail in such a state. */
  failed_bundles_have_a_failing_leg(evidence, expect) {
    replay(evidence, ({ name }, model) => {
      const blamed = evidence.bundles.flatMap((story) => {
        const outcome = story.outcomes.find(({ cause, culprit }) => cause === "failed" && culprit === name);
        const own = story.outcomes.find(({ chain, cause }) => chain === name && cause === "failed");
        return outcome && story.chains.includes(name) ? [{ story, outcome: own ?? outcome }] : [];
      });
      const starting = groupBy(blamed, ({ outcome }) => String(outcome.place.slot - 1));
      const open = new Set<(typeof blamed)[number]>();
      const look = (ended: number) => {
        for (const entry of open) {
          const { story, outcome } = entry;
          const { code } = model.run(story);
          const fails = code !== "" && code === (outcome.code ?? code);
          if (!fails && outcome.slot > ended) continue;
          expect(fails, story.id, outcome, { modelled: code }, story.legs);
          open.delete(entry);
        }
      };
      return {
        before: () => look(0),
        after(slot) {
          for (const entry of starting.get(String(slot)) ?? []) open.add(entry);
          look(slot);
        },
      };
    });
  },

  final_reads_show_resolved_state(evidence, expect) {
    const readings = evidence.record.read.flatMap(({ queries, answer }) =>
      answer?.label === "LABEL_FINAL" ? queries.map((query, i) => ({ query, reading: answer.readings[i] })) : [],
    );
    const due = groupBy(readings, ({ query, reading }) => `${query.chain} ${reading?.slot ?? 0}`);
    replay(evidence, ({ name }, model) => ({
      after(slot) {
        for (const { query, reading } of due.get(`${name} ${slot}`) ?? []) {
          const modelled = model.ask(query);
          if (modelled === undefined) continue;
          const said = reading?.result;
          expect(isDeepStrictEqual(said, modelled), `${name} at slot ${slot}`, query, { said, modelled });
        }
      },
    }));
  },

  dry_runs_match_the_state(evidence, expect) {
    const due = groupBy(evidence.record.trial, ({ slot }) => String(slot));
    replay(evidence, ({ name }, model) => ({
      after(slot) {
        for (const trial of due.get(String(slot)) ?? []) {
          const said = trial.codes[trial.legs.findIndex(({ chain }) => chain === name)];
          if (said === undefined) continue;
          const { code } = model.run(trial);
          expect(code === said, `${name} at slot ${slot}`, trial, { modelled: code });
        }
      },
    }));
  },
} satisfies Record<string, Check>;
