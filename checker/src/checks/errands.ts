// From docs/build/errands.md, for the wages of examples/payroll.
import { isDeepStrictEqual } from "node:util";
import type { ErrandEvent } from "../record.js";
import { groupBy } from "../util.js";
import type { Check } from "./evidence.js";

export const [PAYROLL, WAGES] = ["payroll", "wages"];
/** As the program sets it. */
export const LIFE_MS = 30_000;

const named = (events: ErrandEvent[], chain: string, name: string) =>
  events.filter((event) => event.chain === chain && event.name === name);

export const errandChecks = {
  errands_end_once({ record }, expect) {
    for (const [id, events] of groupBy(record.errand, ({ id }) => id)) {
      const [placed, end, ...more] = events.filter(({ chain }) => chain === PAYROLL);
      const lapsed = end?.name === "_errand_lapsed" && placed !== undefined && end.time >= placed.time + LIFE_MS;
      expect(placed?.name === "_errand" && (lapsed || end?.name === "_errand_done") && more.length === 0, id, events);
    }
  },

  errands_pay_once({ record }, expect) {
    const byId = groupBy(record.errand, ({ id }) => id);
    const placedBy = new Map(named(record.errand, PAYROLL, "_errand").map(({ by, id }) => [by, id]));
    for (const wage of record.wage) {
      const events = byId.get(placedBy.get(wage.placedBy) ?? "") ?? [];
      const [home = [], there] = [PAYROLL, WAGES].map((chain) =>
        named(events, chain, "_errand_done").map(({ by, slot }) => ({ by, slot })),
      );
      expect(
        isDeepStrictEqual(home, there) && wage.balance === (home.length > 0 ? wage.amount : 0),
        wage.payee,
        wage,
        events,
      );
    }
  },
} satisfies Record<string, Check>;
