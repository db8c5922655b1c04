// The record, arranged for the checks.
import type { Attempt, Leg, Outcome, Place, Recording, Sent, Setup, Stage } from "../record.js";
import { groupBy, must } from "../util.js";

/** Counts one case, and a violation if it does not hold. */
export type Expect = (holds: boolean, what: string, ...details: unknown[]) => void;
export type Check = (evidence: Evidence, expect: Expect) => void;

/** Only outcome_unknown speaks of a submission that may well have been ordered. */
export const turnedAway = ({ error }: Attempt): boolean =>
  error?.code !== undefined && error.code !== "outcome_unknown";
export const committed = ({ cause }: Outcome): boolean => cause === "committed";
/** Such an outcome has no submission. */
export const isScheduled = ({ place }: Outcome): boolean => place.batch === 65535;
export const placeKey = (id: string, { slot, batch }: Place): string => `${id} ${slot} ${batch}`;
/** Negative if the first is earlier. The record does not show the order within a batch. */
export const comparePlaces = (a: Place, b: Place): number => a.slot - b.slot || a.batch - b.batch;

export interface Story extends Sent {
  chains: string[];
  /** Those with the genuine bytes. */
  attempts: Attempt[];
  stages: Stage[];
  /** When the first of them began. */
  start: number;
  /** From all chains' histories. */
  outcomes: Outcome[];
}

export class Evidence {
  readonly setup: Setup;
  /** Each chain's outcomes in its own order, as the live observer saw them, and the last slot that it saw. */
  readonly histories: Map<string, { outcomes: Outcome[]; until: number }>;
  readonly stories: Story[];
  /** By their sender: those that one client library sent for one signer, in the order of sending. */
  readonly series: Map<string, Story[]>;
  readonly #byId: Map<string, Story>;

  constructor(readonly record: Recording) {
    this.setup = must(record.setup[0]);
    this.histories = new Map(
      this.setup.chains.map(({ name }) => {
        const spans = record.span.filter(({ observer, chain }) => observer === "live" && chain === name);
        return [name, { outcomes: spans.flatMap(({ outcomes }) => outcomes), until: spans.at(-1)?.until ?? 0 }];
      }),
    );
    const outcomes = groupBy(this.outcomes, ({ id }) => id);
    const genuine = record.attempt.filter(({ flaw }) => flaw === undefined);
    const attempts = groupBy(genuine, ({ id }) => id);
    this.stories = record.sent.map((sent) => {
      const own = attempts.get(sent.id) ?? [];
      return {
        ...sent,
        chains: sent.legs.map(({ chain }) => chain),
        attempts: own,
        stages: own.flatMap(({ stages }) => stages),
        start: Math.min(...own.map(({ start }) => start)),
        outcomes: outcomes.get(sent.id) ?? [],
      };
    });
    this.series = groupBy(
      this.stories.filter(({ sender }) => sender),
      ({ sender }) => String(sender),
    );
    this.#byId = new Map(this.stories.map((story) => [story.id, story]));
  }

  /** Those of submissions. */
  get outcomes(): Outcome[] {
    return [...this.histories.values()].flatMap(({ outcomes }) => outcomes.filter((one) => !isScheduled(one)));
  }

  get bundles(): Story[] {
    return this.stories.filter(({ legs }) => legs.length > 1);
  }

  legOf({ id, chain }: Outcome): Leg | undefined {
    return this.story(id)?.legs.find((leg) => leg.chain === chain);
  }

  story(id: string): Story | undefined {
    return this.#byId.get(id);
  }
}
