// What gateways turned away, and how they said so.
import { groupBy } from "../util.js";
import { type Check, committed, turnedAway } from "./evidence.js";

/** Docs/reference/api.md's table of errors: each code's status, and whether it is worth a retry. */
const ERRORS = new Map(
  Object.entries({
    invalid_argument: "malformed too_large wrong_network unknown_chain duplicate_chain bad_signature expiry_too_far",
    unauthenticated: "unauthorized",
    permission_denied: "no_pass",
    not_found: "not_found",
    failed_precondition: "chain_suspended slot_too_old outcome_unknown chain_suspended",
    resource_exhausted: "chain_lagging over_quota sender_overload overloaded storage_full pass_used_up not_yet_valid",
    unavailable: "unavailable slot_not_reached",
  }).flatMap(([status, codes]) => {
    const retry = status === "resource_exhausted" || status === "unavailable";
    return codes.split(" ").map((code) => [code, { status, retry: retry || code === "outcome_unknown" }] as const);
  }),
);

export const refusalChecks = {
  refused_is_never_ordered({ stories }, expect) {
    for (const { id, attempts, stages, outcomes } of stories) {
      if (attempts.length > 0 && attempts.every(turnedAway)) {
        expect(outcomes.length === 0 && stages.length === 0, id, attempts, outcomes);
      }
    }
  },

  bad_input_is_refused({ record }, expect) {
    for (const { id, flaw, stages, error } of record.attempt) {
      const turnedAwayUnread = error && stages.length === 0 && (error.code === undefined || error.retryAfter);
      if (flaw !== undefined && !turnedAwayUnread) expect(error?.code === flaw, `${id} is ${flaw}`, error ?? stages);
    }
  },

  errors_are_as_documented(evidence, expect) {
    const { attempt, read, fetch, lookup } = evidence.record;
    for (const { error } of [...attempt, ...read, ...fetch, ...lookup]) {
      if (error?.status === undefined) continue;
      const documented = ERRORS.get(error.code ?? "");
      const asDocumented = documented?.status === error.status && documented.retry === error.retryAfter;
      expect(
        asDocumented && error.detailAgrees === true && error.message.startsWith(error.code ?? ""),
        error.message,
        error,
      );
    }
  },

  shedding_spares_other_chains(evidence, expect) {
    const { attempt, read } = evidence.record;
    const calls = [
      ...attempt.filter(({ flaw }) => !flaw).map(({ id, error }) => ({ error, chains: evidence.story(id)?.chains })),
      ...read.map(({ queries, error }) => ({ error, chains: queries.map(({ chain }) => chain) })),
    ];
    for (const { error, chains = [] } of calls) {
      if (!error?.retryAfter || (!error.chain && error.code !== "chain_lagging")) continue;
      expect(chains.includes(error.chain ?? ""), error.message, error, chains);
    }
  },

  refusals_end_with_their_cause({ stories }, expect) {
    const probes = stories.filter(({ probe }) => probe !== undefined);
    for (const [gateway, tries] of groupBy(probes, ({ probe }) => String(probe))) {
      const served = tries.some(({ stages }) => stages.some(({ outcomes }) => outcomes.some(committed)));
      expect(served, `gateway ${gateway}`, tries.at(-1)?.attempts, tries.at(-1)?.outcomes);
    }
  },
} satisfies Record<string, Check>;
