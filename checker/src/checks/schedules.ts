// The calls that the guest makes by itself. From "Scheduled calls" in docs/reference/app.md.
import { isDeepStrictEqual } from "node:util";
import { type Plan, ringOf } from "../model/guest.js";
import { type Check, committed } from "./evidence.js";
import { replay } from "./replay.js";
import { SlotTimes } from "./sessions.js";

/** Room for a call that aborts for lack of room to be made again. */
const GRACE_MS = 5000;

export const scheduleChecks = {
  scheduled_calls_run_once(evidence, expect) {
    const times = new SlotTimes(evidence);
    /** A plan is doubtful if its name was used again by a call that may have run before its time or after. */
    const owed = new Set<{ plan: Plan; slot: number; doubtful?: boolean }>();
    replay(evidence, ({ name }, model) => ({
      beforeScheduled(outcome) {
        if (!committed(outcome) && outcome.cause !== "failed") return; // it is made again
        const { plan, before } = ringOf(outcome) ?? {};
        const entry = [...owed].find((one) => name === "guest" && isDeepStrictEqual(one.plan, plan));
        const modelled = model.ask({ chain: name, name: "entries", args: { key: plan?.key, count: 1 } });
        const due = entry !== undefined && owed.delete(entry) && entry.plan.at <= times.latest(outcome.place.slot);
        expect(due && isDeepStrictEqual(modelled, { size: before }), outcome.id, outcome, { modelled });
      },
      before(outcome) {
        const leg = evidence.legOf(outcome);
        if (!committed(outcome) || leg?.method !== "plan") return;
        const plan = leg.args as Plan;
        for (const old of [...owed].filter((old) => old.plan.key === plan.key)) {
          if (times.latest(outcome.slot) + 1 < old.plan.at) owed.delete(old);
          else old.doubtful = true;
        }
        if (plan.at) owed.add({ plan, slot: outcome.slot });
      },
    }));
    const end = times.earliest(evidence.histories.get("guest")?.until ?? 0);
    for (const { plan, slot, doubtful } of owed) {
      if (!doubtful && Math.max(plan.at, times.latest(slot)) + GRACE_MS < end) expect(false, "never made", plan);
    }
  },
} satisfies Record<string, Check>;
