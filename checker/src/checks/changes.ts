// What the longer scenarios promise.
import type { Entries } from "../model/guest.js";
import type { Fault } from "../record.js";
import { type Check, committed, type Evidence } from "./evidence.js";

/** For the bytes that keys count, and for what the usual load adds meanwhile. */
const SLACK_BYTES = 25_000;

const named = ({ record }: Evidence, name: string): Fault[] => record.fault.filter((fault) => fault.name === name);
const versionOf = (result: unknown) => (result as { version?: number } | undefined)?.version;

/** The guest migrates from the slot of its second version. It does so once, and that is over when a call has run in that version. */
export function mayMigrate(evidence: Evidence, name: string, slot: number): boolean {
  const app = evidence.setup.chains.find((chain) => chain.name === name)?.app;
  const second = named(evidence, "migration").find(({ versionSlot }) => versionSlot)?.versionSlot;
  const over = evidence.histories.get(name)?.outcomes.find(({ result }) => versionOf(result) === 2)?.slot;
  return slot >= ((app === "guest" && second) || Infinity) && slot < (over ?? Infinity);
}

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
    const readings = evidence.record.read.flatMap(({ want, answer }) =>
      want.provisional ? [] : (answer?.readings ?? []),
    );
    const migrated = readings.reduce(
      (least, { slot, result }) => (versionOf(result) === 2 ? Math.min(least, slot) : least),
      Infinity,
    );
    for (const reading of readings) {
      const { slot, code, result } = reading;
      const version = code === "migrating" ? 2 : versionOf(result);
      // The first version answers until the steps of the migration have ended.
      const inTime =
        version === 2 ? slot >= first : slot < first || (slot < migrated && mayMigrate(evidence, "guest", slot));
      if (version) expect(inTime, `a reading, with version 2 from ${first}`, reading);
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
