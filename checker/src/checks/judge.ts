import type { Failure, Recording } from "../record.js";
import { groupBy } from "../util.js";
import { accessChecks } from "./access.js";
import { beliefChecks } from "./beliefs.js";
import { changeChecks } from "./changes.js";
import { errandChecks } from "./errands.js";
import { type Check, Evidence } from "./evidence.js";
import { faults_took_hold, processChecks } from "./faults.js";
import { historyChecks } from "./histories.js";
import { orderChecks } from "./order.js";
import { readChecks } from "./reads.js";
import { refusalChecks } from "./refusals.js";
import { replayChecks } from "./replay.js";
import { scheduleChecks } from "./schedules.js";
import { submissionChecks } from "./submissions.js";

export const checks = {
  ...submissionChecks,
  ...refusalChecks,
  ...historyChecks,
  ...replayChecks,
  ...orderChecks,
  ...accessChecks,
  ...scheduleChecks,
  ...errandChecks,
  ...readChecks,
  ...beliefChecks,
  ...changeChecks,
  ...processChecks,
  faults_took_hold,
} satisfies Record<string, Check>;

/** These rest on knowing just when which nodes were down. */
const LOCAL_ONLY = [...Object.keys(processChecks), "saved_outlasts_storage_nodes", "dead_chain_delays_no_answer"];
/** A check that has no case without one of these faults or settings. */
const NEEDS: Partial<Record<string, string[]>> = {
  saved_outlasts_storage_nodes: ["storage"],
  nothing_is_saved_without_a_quorum: ["sequencers", "storage"],
  dead_chain_delays_no_answer: ["dead-chains"],
  quotas_bind: ["quota"],
  work_goes_on_within_the_limits: ["kill", "pause", "wipe", "old-disk", "dead-chains"],
  retired_nodes_exit: ["members", "succession"],
  retired_nodes_erase_their_keys: ["members", "succession"],
  retired_keys_prove_nothing: ["succession"],
  lying_chain_fools_no_client: ["guest"],
  untrusted_chain_returns_no_more: ["guest"],
  scheduled_calls_run_once: ["guest"],
  outcomes_signed_ahead_are_true: ["signed-ahead"],
  errands_end_once: ["errands"],
  errands_pay_once: ["errands"],
  upgrades_need_their_program: ["migration"],
  versions_change_at_their_slot: ["migration"],
  new_storage_group_takes_over: ["growth"],
  state_keeps_its_limit: ["state-limit"],
  neighbours_are_spared: ["neighbour"],
} satisfies Partial<Record<keyof typeof checks, string[]>>;
/** From outside, the user is asked to bring these about. */
const LOCAL_NEEDS: typeof NEEDS = {
  dead_chain_aborts_its_bundles: ["dead-chains"],
  refused_is_never_ordered: ["dead-chains", "quota", "sequencers", "storage"],
  shedding_spares_other_chains: ["dead-chains", "quota"],
};
const EXAMPLES = 3;

export interface Verdict {
  check: string;
  status: "holds" | "VIOLATED" | "NOT CHECKED" | "not asked for" | "needs process control";
  cases: number;
  violations: number;
  examples: string[];
}

export function judge(record: Recording): Verdict[] {
  const evidence = new Evidence(record);
  return Object.entries(checks).map(([check, examine]) => {
    const verdict: Verdict = { check, status: "holds", cases: 0, violations: 0, examples: [] };
    if (!evidence.setup.local && LOCAL_ONLY.includes(check)) return { ...verdict, status: "needs process control" };
    examine(evidence, (holds, what, ...details) => {
      verdict.cases++;
      if (holds || verdict.violations++ >= EXAMPLES) return;
      verdict.examples.push([what, ...details.map((detail) => JSON.stringify(detail))].join(" "));
    });
    const needs = NEEDS[check] ?? (evidence.setup.local ? LOCAL_NEEDS[check] : undefined);
    const asked = needs?.some((need) => evidence.setup.asked.includes(need)) ?? true;
    if (verdict.cases === 0) verdict.status = asked ? "NOT CHECKED" : "not asked for";
    if (verdict.violations > 0) verdict.status = "VIOLATED";
    return verdict;
  });
}

/** Shows how hard the run pressed: what the users were refused with, and how their submissions ended. */
export function tally(record: Recording): string {
  const counts = (names: (string | undefined)[]) =>
    [
      ...groupBy(
        names.filter((name) => name !== undefined),
        String,
      ),
    ]
      .map(([name, { length }]) => `${name}=${length}`)
      .sort()
      .join(" ");
  const refusals = (calls: { error?: Failure }[]) => counts(calls.map(({ error }) => error?.code));
  return [
    `submissions refused: ${refusals(record.attempt.filter(({ flaw }) => !flaw))}`,
    `reads refused: ${refusals(record.read)}`,
    `outcomes: ${counts(new Evidence(record).stories.map(({ outcomes }) => outcomes[0]?.cause))}`,
  ].join("\n");
}

export const passes = (verdicts: Verdict[]): boolean =>
  verdicts.every(({ status }) => status !== "VIOLATED" && status !== "NOT CHECKED");

export function report(verdicts: Verdict[]): string {
  const row = (check: string, cases: unknown, violations: unknown, status: string) =>
    `${check.padEnd(36)}${String(cases).padStart(9)}${String(violations).padStart(12)}  ${status}`;
  return [
    row("check", "cases", "violations", ""),
    ...verdicts.map(({ check, cases, violations, status }) => row(check, cases, violations, status)),
    ...verdicts.flatMap(({ check, examples }) => examples.map((example) => `\n${check}: ${example.slice(0, 1500)}`)),
  ].join("\n");
}
