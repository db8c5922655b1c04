// What the longer scenarios promise.
import type { Entries } from "../model/guest.js";
import type { Fault } from "../record.js";
import { type Check, committed, type Evidence } from "./evidence.js";

/** For the bytes that keys count, and for what the usual load adds meanwhile. */
const SLACK_BYTES = 25_000;

const named = ({ record }: Evidence, name: string): Fault[] => record.fault.filter((fault) => fault.name === name);
const versionOf = (result: unknown) => (result as { version?: number } | undefined)?.version;

const claimsOf =
  (name: string): Check =>
  (evidence, expect) => {
    for (const { claims = {} } of named(evidence, name)) {
      for (const [claim, holds] of Object.entries(claims)) expect(holds, claim);
    }
  };

export const changeChecks = {
  upgrades_need_their_program: claimsOf("migration"),
  new_storage_group_takes_over: claimsOf("growth"),

  /** That no entry is lost or seen half moved is a matter for the checks against the model. */
  versions_change_at_their_slot(evidence, expect) {
    const first = named(evidence, "migration").find(({ versionSlot }) => versionSlot)?.versionSlot;
    if (first === undefined) return;
    let newest = 1;
    for (const outcome of evidence.histories.get("guest")?.outcomes ?? []) {
      const version = versionOf(outcome.result);
      if (version === undefined) continue;
      // A transaction runs when it becomes final, or earlier if it was provisional. A leg commits as it voted.
      const inTime = version === 1 ? outcome.place.slot < first : outcome.slot >= first;
      expect(inTime && version >= newest, `version ${version}, of which the second starts at ${first}`, outcome);
      newest = Math.max(newest, version);
    }
    for (const { answer } of evidence.record.read.filter(({ want }) => !want.provisional)) {
      for (const reading of answer?.readings ?? []) {
        const version = reading.code === "migrating" ? 2 : versionOf(reading.result);
        if (version)
          expect(version === (reading.slot < first ? 1 : 2), `a reading, with version 2 from ${first}`, reading);
      }
    }
  },

  state_keeps_its_limit(evidence, expect) {
    const limits = named(evidence, "state-limit");
    for (const { room = 0, startSlot, endSlot } of limits) {
      const sizes = new Map<number, number>();
      let grown = 0;
      for (const outcome of evidence.histories.get("guest")?.outcomes ?? []) {
        const leg = evidence.story(outcome.id)?.legs.find(({ method }) => method === "put");
        if (!leg || outcome.slot <= startSlot || outcome.slot > endSlot) continue;
        const { key, size } = leg.args as Entries;
        if (size < 1000 && !sizes.has(key)) continue;
        const growth = size - (sizes.get(key) ?? 0);
        const facts = { room, grown, growth };
        if (outcome.cause === "state_full")
          expect(growth > 0 && grown + growth > room - SLACK_BYTES, "refused", facts, outcome);
        if (!committed(outcome)) continue;
        expect(growth <= 0 || grown + growth <= room + SLACK_BYTES, "taken", facts, outcome);
        sizes.set(key, size);
        grown += growth;
      }
    }
    for (const outcome of evidence.outcomes.filter(({ cause }) => cause === "state_full")) {
      const limited = limits.some(
        ({ startSlot, endSlot }) => outcome.slot > startSlot && outcome.place.slot <= endSlot,
      );
      if (!limited || outcome.culprit !== "guest") expect(false, "no limit was near", outcome);
    }
  },

  /** A case is a bundle that shares with the stopped guest's bundles only counters with room. */
  neighbours_are_spared({ stories, setup }, expect) {
    for (const { id, outcomes, attempts } of stories.filter(({ bystander }) => bystander)) {
      const prompt = outcomes.every(
        (outcome) => committed(outcome) && outcome.slot - outcome.place.slot < setup.reportAge,
      );
      const refusedForIt = attempts.some(({ error }) => error?.chain === "guest");
      if (outcomes.length > 0 || refusedForIt) expect(prompt && !refusedForIt, id, outcomes, attempts.at(-1));
    }
  },
} satisfies Record<string, Check>;
