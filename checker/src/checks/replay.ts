// Each chain's history, run again in the model.
import { isDeepStrictEqual } from "node:util";
import { isAssetCall } from "../model/assets.js";
import { onlyCounts } from "../model/bank.js";
import { Model } from "../model/model.js";
import type { Chain, Outcome } from "../record.js";
import { groupBy, must } from "../util.js";
import { mayMigrate } from "./changes.js";
import { type Check, committed, type Evidence, type Expect, isScheduled } from "./evidence.js";
import { SlotTimes } from "./sessions.js";

interface Visitor {
  /** Sees the state just before the outcome of a submission, or of a scheduled call. */
  before?: (outcome: Outcome) => void;
  beforeScheduled?: (outcome: Outcome) => void;
  /** Sees the state after a slot, and so also before the next. */
  after?: (slot: number) => void;
}

export function replay(evidence: Evidence, visit: (chain: Chain, model: Model) => Visitor): void {
  for (const chain of evidence.setup.chains) {
    const { outcomes = [], until = 0 } = evidence.histories.get(chain.name) ?? {};
    const model = new Model(evidence.setup, chain);
    const { before, beforeScheduled, after } = visit(chain, model);
    const bySlot = groupBy(outcomes, ({ slot }) => String(slot));
    for (let slot = 0; slot <= until; slot++) {
      for (const outcome of bySlot.get(String(slot)) ?? []) {
        const story = evidence.story(outcome.id);
        if (isScheduled(outcome)) {
          beforeScheduled?.(outcome);
          if (committed(outcome)) model.ring(outcome);
        }
        if (!story?.chains.includes(chain.name)) continue;
        before?.(outcome);
        if (committed(outcome)) model.run(story).apply();
      }
      after?.(slot);
    }
  }
}

/** No result, null and an empty object all mean none. The guest's version has a check of its own. */
const resultOf = (value: unknown) =>
  Object.fromEntries(Object.entries(value ?? {}).filter(([name]) => name !== "version"));

function serialRun(
  evidence: Evidence,
  expect: Expect,
  chosen: (outcome: Outcome, legs: number, model: Model) => boolean,
): void {
  replay(evidence, (_, model) => ({
    before(outcome) {
      const story = evidence.story(outcome.id);
      if (!story || !chosen(outcome, story.legs.length, model)) return;
      const { code, result, events } = model.run(story);
      const said = committed(outcome) ? ["", resultOf(outcome.result), outcome.events ?? []] : [outcome.code, {}, []];
      const modelled = [code, resultOf(result), events];
      expect(isDeepStrictEqual(said, modelled), outcome.id, outcome, { modelled }, story.legs);
    },
  }));
}

/** Looks for a state in which each culprit's leg fails: a final one or, for just the ids given, also a provisional one. */
function findFailures(evidence: Evidence, only: Set<string> | undefined, found: Expect): void {
  const times = new SlotTimes(evidence);
  replay(evidence, ({ name }, model) => {
    const history = evidence.histories.get(name)?.outcomes ?? [];
    const blamed = evidence.bundles.flatMap((story) => {
      const outcome = story.outcomes.find(({ cause, culprit }) => cause === "failed" && culprit === name);
      const own = story.outcomes.find(({ chain, cause }) => chain === name && cause === "failed");
      return outcome &&
        outcome.code !== "not_authorized" &&
        !times.cameLate(
          story.legs.find(({ chain }) => chain === name),
          outcome.code,
          outcome.slot,
        ) &&
        story.chains.includes(name) &&
        (only?.has(story.id) ?? true)
        ? [{ story, outcome: own ?? outcome }]
        : [];
    });
    const starting = groupBy(blamed, ({ outcome }) => String(outcome.place.slot - 1));
    const open = new Set<(typeof blamed)[number]>();

    /**
     * The final state in a slot, and then that with one more call on top that may have been provisional there: a
     * deciding leg, which runs only in a slot after its place, or a transaction that comes after one.
     */
    function* states(slot: number, until: Outcome): Generator<Model> {
      yield model;
      if (!only) return;
      const stacked = model.fork();
      let decided = false;
      for (const later of history) {
        if (later.id === until.id || later.slot > until.slot) return;
        const story = evidence.story(later.id);
        if (!story || !committed(later) || later.place.slot > slot || later.slot <= slot) continue;
        if (story.legs.length > 1 ? story.decider !== name || later.place.slot === slot : !decided) continue;
        decided = true;
        stacked.run(story).apply();
        yield stacked;
      }
    }
    const look = (slot: number, next?: Outcome) => {
      for (const entry of open) {
        const { story, outcome } = entry;
        let [code, fails] = ["", false];
        for (const state of states(slot, outcome)) {
          ({ code } = state.run(story));
          if ((fails = code !== "" && code === (outcome.code ?? code))) break;
        }
        // What became final after the bundle itself cannot have made it fail.
        if (!fails && (next ? next.id !== story.id : outcome.slot > slot)) continue;
        found(fails, story.id, outcome, { modelled: code }, story.legs);
        open.delete(entry);
      }
    };
    return {
      before: (next) => look(next.slot, next),
      after(slot) {
        for (const entry of starting.get(String(slot)) ?? []) open.add(entry);
        look(slot);
      },
    };
  });
}

export const replayChecks = {
  commits_are_a_serial_run(evidence, expect) {
    serialRun(evidence, expect, committed);
  },

  /** A case is a leg of a committed bundle with an open amount. */
  open_amounts_have_one_value(evidence, expect) {
    serialRun(evidence, expect, (outcome) => committed(outcome) && evidence.story(outcome.id)?.amounts !== undefined);
  },

  /** A case is a commit, or a failed transaction, whose signer had next to nothing on that chain. */
  empty_accounts_are_not_overdrawn(evidence, expect) {
    serialRun(evidence, expect, (outcome, legs, model) => {
      const { chain, cause } = outcome;
      const account = evidence.legOf(outcome)?.signer;
      const { balance } = model.ask({ chain, name: "balance", args: { account } }) as { balance: number };
      return chain !== "guest" && balance < 1000 && (committed(outcome) || (cause === "failed" && legs === 1));
    });
  },

  /** A case is an honest chain's part in a committed bundle in which the guest minted. */
  untrusted_chain_returns_no_more(evidence, expect) {
    const mints = ({ id }: Outcome) => evidence.story(id)?.legs.some(({ method }) => method === "mint") ?? false;
    serialRun(evidence, expect, (outcome) => committed(outcome) && outcome.chain !== "guest" && mints(outcome));
  },

  failed_transactions_fit_the_run(evidence, expect) {
    const times = new SlotTimes(evidence);
    serialRun(evidence, expect, (outcome, legs) => {
      const { cause, code, slot } = outcome;
      return (
        cause === "failed" &&
        legs === 1 &&
        code !== "not_authorized" &&
        !times.cameLate(evidence.legOf(outcome), code, slot)
      );
    });
  },

  /** A case is a commit by a further key of an account. */
  sessions_keep_their_caps(evidence, expect) {
    serialRun(evidence, expect, (outcome) => committed(outcome) && evidence.legOf(outcome)?.account !== undefined);
  },

  /** A case is a commit that mints, burns, freezes or moves an asset. */
  assets_keep_their_rules(evidence, expect) {
    serialRun(evidence, expect, (outcome) => committed(outcome) && isAssetCall(must(evidence.legOf(outcome))));
  },

  calls_of_a_leg_commit_together(evidence, expect) {
    serialRun(evidence, expect, (outcome) => committed(outcome) && evidence.legOf(outcome)?.then !== undefined);
  },

  /**
   * The culprit's leg ran at some point between the bundle's place and its end, and must fail in such a state. It saw
   * the deciding legs that had run by then, and what depends on them, though those became final only later.
   */
  failed_bundles_have_a_failing_leg(evidence, expect) {
    const unexplained = new Set<string>();
    findFailures(evidence, undefined, (fails, id) => (fails ? expect(true, id) : unexplained.add(id)));
    if (unexplained.size > 0) findFailures(evidence, unexplained, expect);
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
          const said = resultOf(reading?.result);
          expect(isDeepStrictEqual(said, modelled), `${name} at slot ${slot}`, query, { said, modelled });
        }
      },
    }));
  },

  dry_runs_match_the_state(evidence, expect) {
    const due = groupBy(evidence.record.trial, ({ slot }) => String(slot));
    const times = new SlotTimes(evidence);
    replay(evidence, ({ name, contended }, model) => ({
      after(slot) {
        for (const trial of due.get(String(slot)) ?? []) {
          const said = trial.codes[trial.legs.findIndex(({ chain }) => chain === name)];
          if (said === undefined) continue;
          const leg = must(trial.legs.find(({ chain }) => chain === name));
          const time = said === "not_authorized" ? times.latest(slot) : times.earliest(slot);
          const code = model.mayAct(leg, time) ? model.run(trial).code : "not_authorized";
          if (times.cameLate(leg, said, slot)) continue;
          if (said === "migrating" && mayMigrate(evidence, name, slot)) continue;
          // No chain of the checker's network lists another that it holds keys for.
          const prepared = trial.legs.length > 1 && trial.decider !== name;
          const denied = contended && prepared && !onlyCounts(leg);
          const modelled = code === "" && denied ? "no_hold" : code;
          expect(said === modelled, `${name} at slot ${slot}`, trial, { modelled });
        }
      },
    }));
  },
} satisfies Record<string, Check>;
