// What clients were told of their submissions, against storage and the chains' histories.
import { isDeepStrictEqual } from "node:util";
import type { Fetch, Outcome, Stage } from "../record.js";
import { groupBy } from "../util.js";
import { type Check, committed, type Evidence, type Expect, placeKey, type Story, turnedAway } from "./evidence.js";

const isSaved = ({ stage }: Stage) => stage !== "expired";
const told = (story: Story, stage: Stage["stage"]) => story.stages.some((s) => s.stage === stage);

function fetches({ record }: Evidence, when: Fetch["when"]): Map<string, Fetch[]> {
  const chosen = record.fetch.filter((fetch) => fetch.when === when);
  return groupBy(chosen, ({ id, place }) => placeKey(id, place));
}

/** A fetch may fail for a while, but must never deny the submission or give other bytes. */
const truthful = (story: Story | undefined, { digest, error }: Fetch) =>
  error ? error.code === undefined || error.retryAfter === true : digest === story?.digest;

const rebuilt = (story: Story | undefined, tries: Fetch[]) =>
  tries.some(({ error }) => !error) && tries.every((fetch) => truthful(story, fetch));

function agrees(story: Story | undefined, outcome: Outcome): boolean {
  const plain = (value?: Outcome): unknown => JSON.parse(JSON.stringify({ ...value, call: undefined }));
  return isDeepStrictEqual(plain(outcome), plain(story?.outcomes.find(({ chain }) => chain === outcome.chain)));
}

function toldTruly({ stories }: Evidence, expect: Expect, chosen: (stage: Stage) => boolean): void {
  for (const story of stories) {
    for (const stage of story.stages.filter(chosen)) {
      const { id, outcomes, cause, culprit, byLog } = stage;
      const same = id === story.id && outcomes.every((outcome) => agrees(story, outcome));
      // While chains are down, the log knows no more than that the bundle met a flag or its deadline.
      const founded =
        story.outcomes.some((outcome) => outcome.cause === cause && outcome.culprit === culprit) ||
        (byLog !== undefined && (cause === "timeout" || cause === "lagging"));
      const whole =
        cause === "committed"
          ? outcomes.length > 0 &&
            outcomes.every(committed) &&
            new Set(outcomes.map(({ chain }) => chain)).size + (byLog?.length ?? 0) === story.chains.length &&
            story.chains.every((chain) => story.outcomes.some((own) => own.chain === chain && committed(own)))
          : story.chains.includes(culprit ?? "") && !story.outcomes.some(committed);
      expect(same && founded && whole, story.id, stage, story.outcomes);
    }
  }
}

export const submissionChecks = {
  saved_is_never_lost(evidence, expect) {
    const atEnd = fetches(evidence, "end");
    for (const story of evidence.stories) {
      for (const key of new Set(story.stages.filter(isSaved).map(({ place }) => placeKey(story.id, place)))) {
        expect(rebuilt(story, atEnd.get(key) ?? []), key, atEnd.get(key)?.at(-1));
      }
    }
  },

  saved_is_stored_when_told(evidence, expect) {
    for (const fetch of [...fetches(evidence, "at once").values()].flat()) {
      if (fetch.error && truthful(undefined, fetch)) continue;
      expect(truthful(evidence.story(fetch.id), fetch), fetch.id, fetch);
    }
  },

  saved_outlasts_storage_nodes(evidence, expect) {
    for (const [key, tries] of fetches(evidence, "storage down")) {
      expect(rebuilt(evidence.story(tries[0]?.id ?? ""), tries), key, tries.at(-1));
    }
  },

  saved_gets_an_outcome({ stories }, expect) {
    for (const { id, stages, outcomes } of stories.filter(({ stages }) => stages.some(isSaved))) {
      // The first copy in the log is the one that counts.
      const firstSaved = Math.min(...stages.filter(isSaved).map(({ place }) => place.slot));
      expect(outcomes.length > 0 && outcomes.every(({ place }) => place.slot <= firstSaved), id, stages, outcomes);
    }
  },

  every_submission_is_answered({ stories }, expect) {
    for (const story of stories.filter(({ attempts }) => !attempts.every(turnedAway))) {
      expect(told(story, "final") || told(story, "expired"), story.id, story.attempts.at(-1));
    }
  },

  outcomes_told_are_true(evidence, expect) {
    toldTruly(evidence, expect, ({ stage }) => stage === "final");
  },

  outcomes_signed_ahead_are_true(evidence, expect) {
    toldTruly(evidence, expect, ({ ahead }) => ahead === true);
  },

  every_chain_has_its_say({ stories, setup }, expect) {
    for (const { id, chains, stages } of stories) {
      for (const ending of stages.filter(({ stage }) => stage === "final" || stage === "expired")) {
        const { outcomes, absences = 0, byLog = [] } = ending;
        const named = [
          ...outcomes.map(({ chain }) => chain),
          ...byLog.map((id) => setup.chains.find((c) => c.id === id)?.name),
        ];
        const unnamed = chains.filter((chain) => !named.includes(chain));
        expect(named.length + absences === chains.length && unnamed.length === absences, id, ending);
      }
    }
  },

  stages_come_in_order({ record }, expect) {
    const rank = { saved: 1, provisional: 2, final: 3, expired: 3 };
    for (const { id, stages } of record.attempt.filter(({ stages }) => stages.length > 1)) {
      const ranks = stages.map(({ stage }) => rank[stage]);
      expect(
        ranks.every((next, i) => next >= (ranks[i - 1] ?? 0) && ranks[i - 1] !== rank.final),
        id,
        stages,
      );
    }
  },

  lookups_agree(evidence, expect) {
    for (const { id, chain, stage, error } of evidence.record.lookup) {
      const story = evidence.story(id);
      if (!story?.outcomes.some((outcome) => outcome.chain === chain)) continue;
      if (error && (error.code === undefined || error.retryAfter)) continue;
      const outcomes = stage?.outcomes ?? [];
      expect(outcomes.length > 0 && outcomes.every((outcome) => agrees(story, outcome)), id, stage ?? error);
    }
  },

  expired_never_runs({ stories }, expect) {
    for (const story of stories.filter((story) => story.stale ?? told(story, "expired"))) {
      expect(story.outcomes.length === 0 && !told(story, "final"), story.id, story.stages, story.outcomes);
    }
  },

  stream_ends_each_tag_once(evidence, expect) {
    for (const { whole, tags } of evidence.record.tags) {
      for (const { id, ends } of tags.filter(({ ends }) => whole || ends.length > 0)) {
        const ran = (evidence.story(id)?.outcomes.length ?? 0) > 0;
        expect(ends.length === 1 && (ends[0] !== "final" || ran), id, ends);
      }
    }
  },

  proofs_verify({ record }, expect) {
    for (const { of, rejected } of record.proof) expect(rejected === undefined, of, rejected);
    for (const { call, error } of record.belief.filter(
      ({ lie, error }) => !lie && (!error || error.code === "unverified"),
    ))
      expect(!error, call, error);
  },

  log_passes_the_audit({ record }, expect) {
    for (const { exit, batches, output } of record.audit) expect(exit === 0 && batches > 0, output);
  },
} satisfies Record<string, Check>;
