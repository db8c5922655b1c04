import type { Recording } from "../record.js";
import { type Check, Evidence } from "./evidence.js";
import { faults_took_hold, processChecks } from "./faults.js";
import { historyChecks } from "./histories.js";
import { readChecks } from "./reads.js";
import { replayChecks } from "./replay.js";
import { submissionChecks } from "./submissions.js";

export const checks = {
  ...submissionChecks,
  ...historyChecks,
  ...replayChecks,
  ...readChecks,
  ...processChecks,
  faults_took_hold,
} satisfies Record<string, Check>;

/** These rest on knowing just when which nodes were down. */
const LOCAL_ONLY = [...Object.keys(processChecks), "saved_outlasts_storage_nodes"];
const EXAMPLES = 3;

export interface Verdict {
  check: string;
  status: "holds" | "VIOLATED" | "NOT CHECKED" | "needs process control";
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
    if (verdict.cases === 0) verdict.status = "NOT CHECKED";
    if (verdict.violations > 0) verdict.status = "VIOLATED";
    return verdict;
  });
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
