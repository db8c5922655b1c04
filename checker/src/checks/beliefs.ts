// What the client library returned, also through a lying gateway, against the chains' histories.
import { isDeepStrictEqual } from "node:util";
import type { Belief, Outcome, Walk } from "../record.js";
import { groupBy, must } from "../util.js";
import { type Check, committed, type Evidence, type Expect } from "./evidence.js";
import { replay } from "./replay.js";

const names = (value: unknown, account: string): boolean =>
  value === account ||
  (typeof value === "object" && value !== null && Object.values(value).some((v) => names(v, account)));

function walkIsTrue({ histories }: Evidence, { chain, account, from, oldestFirst, limit, pages }: Walk): boolean {
  const [first, last] = [must(pages[0]), must(pages.at(-1))];
  const concerns = ({ call, events }: Outcome) => !account || call?.signer === account || names(events, account);
  const inRange = ({ slot }: Outcome) =>
    oldestFirst ? slot >= (from ?? 0) && slot <= last.slot : slot < (from ?? Infinity) && slot <= first.slot;
  const due = must(histories.get(chain)).outcomes.filter((outcome) => inRange(outcome) && concerns(outcome));
  if (!oldestFirst) due.reverse();
  const ids = pages.flatMap((page) => page.ids);
  const whole = last.more || ids.length === due.length;
  return whole && ids.every((id, i) => id === due[i]?.id) && pages.every((page) => page.ids.length <= limit);
}

function endingIsTrue(evidence: Evidence, { id, as, slot, results = [] }: NonNullable<Belief["ending"]>): boolean {
  const { outcomes = [], chains = [] } = evidence.story(id) ?? {};
  if (as !== "committed") return !outcomes.some(committed) && (as === "expired" || outcomes.length > 0);
  return chains.every((chain) => {
    const [real, told] = [outcomes.find((one) => one.chain === chain), results.find((one) => one.chain === chain)];
    const same = told?.fromLog === true || isDeepStrictEqual(real?.result ?? {}, told?.result ?? {});
    return same && outcomes.some((outcome) => outcome.chain === chain && committed(outcome) && outcome.slot === slot);
  });
}

/** A case is a call. An error is no answer, and so no false one. */
function examine(evidence: Evidence, beliefs: Belief[], expect: Expect): void {
  const readings = beliefs.flatMap((belief) => (belief.readings ?? []).map((reading) => ({ belief, ...reading })));
  const due = groupBy(readings, ({ query, slot }) => `${query.chain} ${slot}`);
  const borneOut = new Set<unknown>();
  replay(evidence, ({ name, app }, model) => ({
    after(slot) {
      for (const reading of due.get(`${name} ${slot}`) ?? []) {
        // The liar has the guest's keys, so what it says of the guest is that chain's own word.
        if (app === "guest" || isDeepStrictEqual(reading.result, model.ask(reading.query))) borneOut.add(reading);
      }
    },
  }));
  const misread = new Set(
    readings.filter((r) => !borneOut.has(r) || r.slot < (r.belief.knew ?? 0)).map((r) => r.belief),
  );
  for (const belief of beliefs) {
    const { ending, walk, span } = belief;
    const spanned =
      span &&
      must(evidence.histories.get(span.chain)).outcomes.filter(({ slot }) => slot >= span.from && slot <= span.until);
    const holds =
      !misread.has(belief) &&
      (!ending || endingIsTrue(evidence, ending)) &&
      (!walk || walkIsTrue(evidence, walk)) &&
      isDeepStrictEqual(
        span?.ids,
        spanned?.map(({ id }) => id),
      );
    expect(
      holds,
      `${belief.call} with the lie ${belief.lie ?? "none"}`,
      belief,
      evidence.story(ending?.id ?? "")?.outcomes,
    );
  }
}

const those =
  (chosen: (belief: Belief) => unknown): Check =>
  (evidence, expect) =>
    examine(evidence, evidence.record.belief.filter(chosen), expect);

const ofGuest = ({ lie = "" }: Belief) => lie.startsWith("guest") || lie === "false-log";

export const beliefChecks = {
  history_pages_are_whole: those(({ walk }) => walk),
  lying_gateway_fools_no_client: those((belief) => belief.lie && !ofGuest(belief) && (belief.lied || !belief.error)),
  lying_chain_fools_no_client: those((belief) => ofGuest(belief) && (belief.lied || !belief.error)),
  retired_keys_prove_nothing: those(
    ({ retired, lied, lie }) => retired && lied && (lie === "forge" || lie === "old-header"),
  ),

  old_endings_are_proven(evidence, expect) {
    const resends = evidence.record.belief.filter(({ call }) => call === "resend");
    for (const [id, tries] of groupBy(resends, (belief) => String(belief.id))) {
      const proven = tries.some(({ ending }) => ending && endingIsTrue(evidence, ending));
      expect(proven && !tries.some(({ error }) => error?.code === "unverified"), id, tries.at(-1));
    }
  },

  /** No promise. A liar that garbled everything would fool nobody, and show nothing. */
  liar_is_convincing({ record }, expect) {
    const honest = record.belief.filter(({ lie }) => lie === "none");
    for (const belief of honest) {
      if (!belief.error || belief.error.code === "unverified") expect(!belief.error, belief.call, belief);
    }
    const forged = record.belief.filter(
      ({ lie, lied, call, chain }) => lie === "forge" && lied && call === "read" && chain === "guest",
    );
    for (const belief of forged)
      expect(belief.error?.code !== "unverified", "a forgery with a chain's own keys", belief);
  },
} satisfies Record<string, Check>;
