import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { DETAILS } from "../src/checks/conflicts.js";
import { checks, judge, passes, report } from "../src/checks/judge.js";
import { ringOf } from "../src/model/guest.js";
import type { Leg, Outcome, Recording, Sent } from "../src/record.js";
import { must } from "../src/util.js";
import { soundRecord } from "./sound.js";

const history = (r: Recording, chain: string, observer = "live") =>
  must(r.span.find((span) => span.chain === chain && span.observer === observer));
const outcome = (r: Recording, chain: string, id: string) => must(history(r, chain).outcomes.find((o) => o.id === id));
const attempts = (r: Recording, id: string) => r.attempt.filter((attempt) => attempt.id === id);
const attempt = (r: Recording, id: string) => must(attempts(r, id)[0]);
const final = (r: Recording, id: string) => must(attempt(r, id).stages[1]);
const fetched = (r: Recording, when: string) => must(r.fetch.find((fetch) => fetch.when === when));
const answer = (r: Recording, read: number) => must(r.read[read]?.answer);
const ran = (r: Recording, id: string) =>
  history(r, "payments").outcomes.push({ ...outcome(r, "payments", "paid"), id, slot: 299 });
const belief = (r: Recording, index: number) => must(r.belief[index]);
const faultNamed = (r: Recording, name: string) => must(r.fault.find((fault) => fault.name === name));
const pages = (r: Recording) => must(belief(r, 6).walk).pages;
const sentAs = (r: Recording, id: string) => must(r.sent.find((sent) => sent.id === id));
const grant = (r: Recording) => must((must(sentAs(r, "granted").legs[0]).args as { add: object[] }).add[0]);
const notFound = { code: "not_found", status: "not_found", message: "not_found", retryAfter: false };

/** For each check, ways in which a network could break its promise. */
const doctors: Record<keyof typeof checks, ((r: Recording) => unknown)[]> = {
  saved_is_never_lost: [(r) => (fetched(r, "end").digest = "other"), (r) => r.fetch.pop()],
  keys_act_only_while_listed: [
    (r) => Object.assign(grant(r), { key: "another" }),
    (r) => Object.assign(grant(r), { methods: ["send"] }),
    (r) => Object.assign(grant(r), { expires: 0 }),
    (r) => (outcome(r, "payments", "played").place.slot = 53),
    (r) =>
      Object.assign(outcome(r, "payments", "played"), { cause: "failed", code: "not_authorized", culprit: "payments" }),
  ],
  errands_end_once: [
    (r) => r.errand.splice(3, 1),
    (r) => r.errand.shift(),
    (r) => (must(r.errand[3]).time = 31_999),
    (r) => r.errand.push({ ...must(r.errand[3]), id: "wage" }),
    (r) => r.errand.push({ ...must(r.errand[2]), by: "again" }),
  ],
  errands_pay_once: [
    (r) => r.errand.pop(),
    (r) => (must(r.errand[4]).slot = 6),
    (r) => (must(r.wage[0]).balance = 6),
    (r) => (must(r.wage[0]).balance = 0),
    (r) => (must(r.wage[1]).balance = 4),
  ],
  scheduled_calls_run_once: [
    (r) => history(r, "guest").outcomes.push({ ...outcome(r, "guest", "rung"), id: "again" }),
    (r) => (outcome(r, "guest", "planned").cause = "busy"),
    (r) => (must(ringOf(outcome(r, "guest", "rung"))).before = 1),
    (r) => {
      for (const plan of [must(sentAs(r, "planned").legs[0]).args, must(ringOf(outcome(r, "guest", "rung"))).plan])
        Object.assign(plan, { at: 9000 });
    },
    (r) => {
      history(r, "guest").outcomes.pop();
      answer(r, 0).readings.push({ chain: "guest", slot: 300, time: 9000, root: "b" });
    },
  ],
  sessions_keep_their_caps: [(r) => Object.assign(grant(r), { spend: 7 })],
  assets_keep_their_rules: [
    (r) => (must(sentAs(r, "issued").legs[0]).signer = "ben"),
    (r) => outcome(r, "payments", "issued").events?.pop(),
  ],
  assets_add_up: [(r) => Object.assign(must(answer(r, r.read.length - 1).readings[1]), { result: { here: 1 } })],
  calls_of_a_leg_commit_together: [(r) => outcome(r, "payments", "played").events?.pop()],
  passes_bind: [
    (r) => {
      sentAs(r, "granted").pass = sentAs(r, "played").pass;
      r.fault = [];
    },
  ],
  saved_is_stored_when_told: [(r) => (fetched(r, "at once").error = notFound)],
  saved_outlasts_storage_nodes: [(r) => (fetched(r, "storage down").error = { message: "silence" })],
  saved_gets_an_outcome: [
    (r) => history(r, "payments").outcomes.shift(),
    (r) => outcome(r, "payments", "paid").place.slot++,
  ],
  every_submission_is_answered: [(r) => attempts(r, "paid").map(({ stages }) => stages.pop())],
  outcomes_told_are_true: [
    (r) => (must(final(r, "overdrawn").outcomes[0]).cause = "committed"),
    (r) => final(r, "traded").outcomes.pop(),
    (r) => Object.assign(final(r, "traded"), { outcomes: [], byLog: [1, 2], cause: "timeout", culprit: "exchange" }),
    (r) => (final(r, "unfilled").culprit = "payments"),
    (r) => (final(r, "unfilled").cause = "timeout"),
  ],
  every_chain_has_its_say: [
    (r) => final(r, "unfilled").outcomes.pop(),
    (r) => Object.assign(final(r, "stranded"), { outcomes: [outcome(r, "payments", "stranded")], byLog: [1] }),
    (r) => (must(attempt(r, "expired").stages[0]).absences = 0),
  ],
  dead_chain_delays_no_answer: [(r) => attempts(r, "stranded").map(({ stages }) => (must(stages[1]).at = 451))],
  reads_see_their_slots_time: [
    (r) => must(answer(r, 0).readings[1]).time--,
    (r) => Object.assign(must(answer(r, 0).readings[1]), { slot: 26, time: 24 }),
  ],
  stages_come_in_order: [(r) => attempt(r, "paid").stages.reverse()],
  lookups_agree: [
    (r) => must(r.lookup[0]?.stage?.outcomes[0]).slot++,
    (r) => Object.assign(must(r.lookup[0]), { stage: undefined, error: notFound }),
  ],
  refused_is_never_ordered: [(r) => ran(r, "refused")],
  expired_never_runs: [(r) => ran(r, "expired"), (r) => (must(r.sent[0]).stale = true)],
  bad_input_is_refused: [(r) => Object.assign(attempt(r, "junk"), { error: undefined, stages: [final(r, "paid")] })],
  errors_are_as_documented: [
    (r) => (must(attempt(r, "refused").error).retryAfter = false),
    (r) => (must(attempt(r, "junk").error).code = "oops"),
    (r) => (must(attempt(r, "junk").error).detailAgrees = false),
  ],
  shedding_spares_other_chains: [(r) => (must(attempt(r, "refused").error).chain = "exchange")],
  refusals_end_with_their_cause: [(r) => (must(r.sent.find(({ id }) => id === "refused")).probe = 1)],
  stream_ends_each_tag_once: [
    (r) => r.tags[0]?.tags[0]?.ends.push("refused"),
    (r) => r.tags[0]?.tags[0]?.ends.pop(),
    (r) => (must(r.tags[0]?.tags[0]).id = "refused"),
  ],
  aborts_reach_every_chain: [(r) => history(r, "exchange").outcomes.pop()],
  aborts_have_their_cause: [
    (r) => (outcome(r, "payments", "passed").place.slot = 9),
    (r) => (outcome(r, "payments", "overdrawn").cause = "overtaken"),
    (r) => (outcome(r, "payments", "unheld").culprit = "payments"),
    (r) => (outcome(r, "payments", "overdrawn").culprit = "exchange"),
    (r) => (outcome(r, "payments", "overdrawn").cause = "conflict"),
    (r) => Object.assign(outcome(r, "payments", "swept"), { cause: "no_hold", culprit: "exchange" }),
    (r) => outcome(r, "payments", "stranded").slot--,
  ],
  quotas_bind: [
    (r) => {
      must(r.fault[2]).quota = 50;
      r.attempt = r.attempt.filter(({ gateway }) => gateway === 0);
    },
  ],
  nothing_expires_early: [(r) => r.sent.map((sent) => (sent.expiry = 200))],
  retired_nodes_erase_their_keys: [(r) => (must(r.exit[0]).keptKey = true)],
  proofs_verify: [
    (r) => (must(r.proof[0]).rejected = "too few signatures"),
    (r) => (belief(r, 6).error = belief(r, 1).error),
  ],
  log_passes_the_audit: [(r) => (must(r.audit[0]).exit = 6)],
  all_or_none: [
    (r) => (outcome(r, "payments", "unfilled").cause = "committed"),
    (r) => history(r, "exchange").outcomes.shift(),
  ],
  one_moment: [(r) => outcome(r, "payments", "traded").slot++],
  at_most_once: [(r) => ran(r, "paid")],
  resends_get_the_first_outcome: [(r) => final(r, "paid").place.slot++],
  only_what_was_signed_runs: [(r) => ran(r, "junk")],
  final_within_the_deadline: [
    (r) => outcome(r, "payments", "stranded").slot++,
    (r) => (outcome(r, "payments", "paid").slot += 281),
  ],
  dead_chain_aborts_its_bundles: [
    (r) => outcome(r, "payments", "stranded").slot--,
    (r) => Object.assign(must(r.fault[1]), { expect: "dead chains", chains: ["exchange"], endSlot: 290 }),
  ],
  contended_chain_holds_no_book: [(r) => (outcome(r, "exchange", "unheld").cause = "committed")],
  watch_leaves_nothing_out: [
    (r) => history(r, "payments").from++,
    (r) => history(r, "payments").until--,
    (r) => history(r, "payments", "late").until--,
  ],
  history_never_changes: [(r) => history(r, "payments", "late").outcomes.pop()],
  same_roots: [
    (r) => (must(r.roots[0]?.roots[1])[1] = "c"),
    (r) => r.roots[0]?.roots.pop(),
    (r) => (must(answer(r, 0).readings[0]).root = "c"),
  ],
  commits_are_a_serial_run: [
    (r) => (outcome(r, "exchange", "traded").result = { filled: 2, cost: 2000, resting: 0 }),
    (r) => (outcome(r, "payments", "overdrawn").cause = "committed"),
    (r) => r.sent.map(({ messages }) => messages.pop()),
  ],
  open_amounts_have_one_value: [
    (r) =>
      (outcome(r, "exchange", "swept").events = [
        { name: "receive", data: { chain: 1, to: "operator", amount: 2000 } },
      ]),
    (r) => (must(sentAs(r, "swept").amounts?.[0]).max = 999),
  ],
  failed_transactions_fit_the_run: [
    (r) => Object.assign(outcome(r, "payments", "paid"), { cause: "failed", code: "insufficient" }),
  ],
  failed_bundles_have_a_failing_leg: [
    (r) => Object.assign(must(r.sent.find(({ id }) => id === "unfilled")?.legs[1]).args, { price: 1020 }),
  ],
  final_reads_show_resolved_state: [
    // The deposit of a bundle that was rolled back.
    (r) => (must(answer(r, 0).readings[0]).result = { balance: 370 }),
    (r) => (must(answer(r, 0).readings[1]).result = { balance: 1000, positions: [] }),
  ],
  dry_runs_match_the_state: [
    (r) => must(r.trial[0]).codes.fill(""),
    (r) => r.trial.push({ ...must(r.sent.find(({ id }) => id === "swept")), slot: 26, codes: ["", "no_hold"] }),
    (r) => r.trial.push({ ...must(r.sent.find(({ id }) => id === "unheld")), slot: 5, codes: ["", ""] }),
    (r) => r.trial.push({ ...must(r.sent.find(({ id }) => id === "stored")), slot: 48, codes: ["migrating"] }),
  ],
  overtaken_calls_never_run: [(r) => (outcome(r, "payments", "passed").cause = "committed")],
  senders_keep_their_order: [(r) => (outcome(r, "guest", "shrunk").place.slot = 49)],
  provisional_reads_are_labelled: [(r) => (answer(r, 2).label = "LABEL_FINAL")],
  final_reads_are_of_one_slot: [
    (r) => must(answer(r, 0).readings[1]).slot++,
    (r) => (must(r.read[1]).want.exactlySlot = 24),
    (r) => (must(r.read[0]).want.atLeastSlot = 26),
  ],
  default_reads_are_fresh: [(r) => (must(r.read[0]).start = 33)],
  value_is_conserved: [(r) => (must(r.books[0]?.pages[0]).value = 2701), (r) => (must(r.books[0]?.pages[1]).net = [1])],
  nothing_is_saved_without_a_quorum: [(r) => (must(r.fault[0]).end = 11)],
  work_goes_on_within_the_limits: [(r) => (must(r.fault[1]).end = 9.5)],
  nodes_recover_by_themselves: [(r) => r.fault[0]?.unready.push("storage:4"), (r) => (must(r.exit[0]).retired = false)],
  retired_nodes_exit: [(r) => (must(r.exit[0]).status = "still running")],
  outcomes_signed_ahead_are_true: [(r) => must(final(r, "traded").outcomes[0]).slot++],
  histories_name_each_call: [
    (r) => (must(outcome(r, "payments", "traded").call).signer = "ben"),
    (r) => delete outcome(r, "payments", "traded").call,
  ],
  empty_accounts_are_not_overdrawn: [(r) => (outcome(r, "payments", "overdrawn").cause = "committed")],
  untrusted_chain_returns_no_more: [(r) => (outcome(r, "payments", "deposited").cause = "timeout")],
  history_pages_are_whole: [
    (r) => pages(r)[1]?.ids.pop(),
    (r) => pages(r)[0]?.ids.reverse(),
    (r) => pages(r)[1]?.ids.unshift("overdrawn"),
    (r) => (must(belief(r, 6).walk).limit = 1),
  ],
  lying_gateway_fools_no_client: [
    (r) => (must(belief(r, 0).ending).id = "overdrawn"),
    (r) => (must(belief(r, 0).ending).as = "expired"),
    (r) => (belief(r, 3).knew = 26),
    (r) => (must(belief(r, 3).readings?.[0]).slot = 1000),
    (r) => belief(r, 4).span?.ids.pop(),
  ],
  lying_chain_fools_no_client: [(r) => (belief(r, 1).ending = { id: "minted", as: "aborted" })],
  retired_keys_prove_nothing: [
    (r) => (belief(r, 2).readings = [{ ...must(belief(r, 3).readings?.[0]), result: { balance: 1 } }]),
  ],
  old_endings_are_proven: [(r) => delete belief(r, 5).ending, (r) => (must(belief(r, 5).ending).id = "traded")],
  liar_is_convincing: [(r) => (belief(r, 1).lie = "none"), (r) => (belief(r, 2).chain = "guest")],
  upgrades_need_their_program: [(r) => (faultNamed(r, "migration").claims = { refused: false })],
  new_storage_group_takes_over: [(r) => (faultNamed(r, "growth").claims = { commits: false })],
  versions_change_at_their_slot: [
    (r) => (faultNamed(r, "migration").versionSlot = 51),
    (r) => (outcome(r, "guest", "stored").result = { size: 0, version: 1 }),
    (r) => (must(answer(r, 0).readings[0]).code = "migrating"),
  ],
  state_keeps_its_limit: [
    (r) => (faultNamed(r, "state-limit").room = 30_000),
    (r) => (faultNamed(r, "state-limit").room = 200_000),
    (r) => (outcome(r, "payments", "overdrawn").cause = "state_full"),
  ],
  neighbours_are_spared: [
    (r) => (outcome(r, "payments", "traded").cause = "conflict"),
    (r) => (outcome(r, "payments", "traded").slot += 100),
    (r) => (attempt(r, "traded").error = { code: "chain_lagging", message: "", chain: "guest" }),
  ],
  faults_took_hold: [(r) => (must(r.fault[0]).evidence.died = false)],
};

const statusOf = (record: Recording, check: string) => judge(record).find((verdict) => verdict.check === check)?.status;

test("a sound record passes", () => {
  const verdicts = judge(soundRecord());
  assert.ok(passes(verdicts), report(verdicts));
});

for (const [check, ways] of Object.entries(doctors)) {
  test(`${check} fails on a doctored record`, () => {
    for (const doctor of ways) {
      const record = soundRecord();
      doctor(record);
      assert.equal(statusOf(record, check), "VIOLATED", String(doctor));
      assert.ok(!passes(judge(record)));
    }
  });
}

/** Ann pays 600 of her 670 away, and a bundle of hers for 500 fails. A payment to her overtakes both. */
function withUnseenShortage(change: (first: Sent, ofFirst: Outcome) => unknown): Recording {
  const record = soundRecord();
  const add = (id: string, signer: string, amount: number, placed: number, slot: number, more = {}) => {
    const call = { method: "transfer", signer, args: { to: signer === "ann" ? "ben" : "ann", amount } };
    const legs = (signer === "ann" ? ["payments", "exchange"] : ["payments"]).map((chain) => ({ ...call, chain }));
    record.sent.push({ id, legs, messages: [], decider: "payments", digest: "", size: 1, expiry: 0 });
    const place = { slot: placed, batch: 0 };
    history(record, "payments").outcomes.push({ id, chain: "payments", place, slot, cause: "committed", ...more });
  };
  add("refill", "ben", 900, 273, 273);
  add("first", "ann", 600, 270, 275);
  add("second", "ann", 500, 270, 275, { cause: "failed", code: "insufficient", culprit: "payments" });
  change(must(record.sent.at(-2)), outcome(record, "payments", "first"));
  return record;
}

test("a leg may fail for a deciding leg that is not final yet, and for nothing else that is not", () => {
  const status = (change: Parameters<typeof withUnseenShortage>[0]) =>
    statusOf(withUnseenShortage(change), "failed_bundles_have_a_failing_leg");
  assert.equal(
    status(() => undefined),
    "holds",
  );
  assert.equal(
    status((first) => (first.decider = null)),
    "VIOLATED",
    "a prepared leg",
  );
  assert.equal(
    status((first) => first.legs.pop()),
    "VIOLATED",
    "a transaction that had to wait",
  );
  assert.equal(
    status((_, first) => (first.cause = "timeout")),
    "VIOLATED",
    "a leg that was rolled back",
  );
  assert.equal(
    status((_, first) => (first.place.slot = 273)),
    "VIOLATED",
    "a leg that had yet to run",
  );
});

test("only a late first question excuses an answer that comes after a dead chain is back", () => {
  const status = (change: (r: Recording) => unknown) => {
    const record = soundRecord();
    record.status.push({ at: 290, slot: 290, silent: [] }, { at: 400, slot: 400, silent: [] });
    for (const { stages } of attempts(record, "stranded")) must(stages[1]).at = 451;
    change(record);
    return statusOf(record, "dead_chain_delays_no_answer");
  };
  const askedAt = (start: number) => (r: Recording) => attempts(r, "stranded").map((a) => (a.start = start));
  const neverEnds = (r: Recording) => (r.attempt = r.attempt.filter(({ id }) => id !== "stranded"));
  assert.notEqual(status(askedAt(401)), "VIOLATED");
  assert.equal(status(askedAt(291)), "VIOLATED");
  assert.equal(status(neverEnds), "VIOLATED");
});

/** The status of a record in which a submission ends early as a conflict. */
function conflict(id: string, culprit: string, detail: string, ...changes: ((r: Recording) => unknown)[]) {
  const record = structuredClone(soundRecord());
  Object.assign(outcome(record, culprit, id), { cause: "conflict", culprit, detail });
  for (const change of changes) change(record);
  return statusOf(record, "aborts_have_their_cause");
}
const noRecentReport = (r: Recording) => (must(r.setup[0]).reportAge = 5);
/** Orders a submission in another slot. */
const placed = (id: string, slot: number) => (r: Recording) => {
  for (const own of r.span.flatMap(({ outcomes }) => outcomes)) if (own.id === id) own.place = { slot, batch: 0 };
};
const calls = (id: string, chain: string, change: Partial<Leg>) => (r: Recording) =>
  Object.assign(must(must(r.sent.find((sent) => sent.id === id)).legs.find((leg) => leg.chain === chain)), change);
const migratedIn = (slot: number) => (r: Recording) => (faultNamed(r, "migration").versionSlot = slot);

test("no history excuses an early conflict that claims a wait, or names no reason", () => {
  const excuses = [noRecentReport, placed("unheld", 31)];
  for (const detail of [
    "it waited too long for an earlier call of its sender",
    "it waited too long for a key that another bundle holds",
    "",
  ]) {
    for (const chain of ["payments", "exchange"]) {
      assert.equal(conflict("unfilled", chain, detail, ...excuses), "VIOLATED", detail);
    }
  }
});

test("an early conflict for a missed report is a bundle's, whose chain had no report taken meanwhile", () => {
  const { missedReport } = DETAILS;
  assert.equal(conflict("unfilled", "payments", missedReport, noRecentReport), "holds");
  assert.equal(conflict("unfilled", "payments", missedReport), "VIOLATED", "its reports have just been taken");
  assert.equal(conflict("unfilled", "exchange", missedReport, placed("unheld", 31)), "VIOLATED", "another reason");
  assert.equal(conflict("overdrawn", "payments", missedReport, noRecentReport), "VIOLATED", "it has no verdict");
});

test("an early conflict for a further key needs a later call of its sender that may have used one", () => {
  const { furtherKey } = DETAILS;
  for (const [id, chain, later, slot] of [
    ["unfilled", "exchange", "unheld", 31], // it decides
    ["unheld", "exchange", "stranded", 41], // a contended chain's, which does not
    ["unfilled", "payments", "unheld", 31],
  ] as const) {
    const status = (...changes: ((r: Recording) => unknown)[]) => conflict(id, chain, furtherKey, ...changes);
    assert.equal(status(placed(later, slot)), "holds");
    assert.equal(status(noRecentReport), "VIOLATED", "no later call");
    assert.equal(status(placed(later, slot), calls(later, chain, { signer: "ben" })), "VIOLATED", "another's call");
  }
  const put = (key: number, count: number) => calls("shrunk", "guest", { args: { key, count, size: 1 } });
  const status = (...changes: ((r: Recording) => unknown)[]) =>
    conflict("overfull", "guest", furtherKey, placed("shrunk", 51), ...changes);
  assert.equal(status(put(2, 1)), "holds");
  assert.equal(status(put(3, 1024)), "VIOLATED", "other keys");
  assert.equal(status(put(3, 1025)), "holds");
  assert.equal(status(put(3, 1), migratedIn(51)), "holds");
  assert.equal(status(calls("shrunk", "guest", { method: "mint", args: { amount: 1 } })), "VIOLATED", "only counters");
});

test("an early conflict for an upgrade needs one of its chain while it was open, and a later call of its sender", () => {
  const { upgrade } = DETAILS;
  assert.equal(conflict("overfull", "guest", upgrade, placed("shrunk", 51), migratedIn(51)), "holds");
  assert.equal(conflict("overfull", "guest", upgrade, migratedIn(51)), "VIOLATED", "no later call");
  for (const slot of [50, 52]) {
    assert.equal(conflict("overfull", "guest", upgrade, placed("shrunk", 51), migratedIn(slot)), "VIOLATED");
  }
  assert.equal(conflict("unfilled", "exchange", upgrade, placed("unheld", 31), migratedIn(31)), "VIOLATED");
});

test("an early conflict for a revocation needs a change of its account's keys while it was open", () => {
  const { revocation } = DETAILS;
  assert.equal(conflict("played", "payments", revocation), "VIOLATED");
  assert.equal(conflict("played", "payments", revocation, placed("played", 54)), "holds");
});

/** The status of a record in which the bundle of slot 60 times out at an age, blaming payments, which does not decide. */
function withdrawn(age: number, ...changes: ((r: Recording) => unknown)[]) {
  const record = structuredClone(soundRecord());
  for (const chain of ["payments", "exchange"]) {
    Object.assign(outcome(record, chain, "stranded"), { slot: 60 + age, culprit: "payments" });
  }
  for (const change of changes) change(record);
  return statusOf(record, "aborts_have_their_cause");
}
const openIn = (chain: string, id: string, from: number, until: number) => (r: Recording) =>
  Object.assign(outcome(r, chain, id), { place: { slot: from, batch: 0 }, slot: until });
const decidedBy = (id: string, decider: string | null) => (r: Recording) => (sentAs(r, id).decider = decider);
const waiter = openIn("exchange", "unheld", 61, 130);

test("an early timeout needs a call that may have waited on another of its chains", () => {
  assert.equal(withdrawn(17, waiter), "holds");
  assert.equal(withdrawn(17), "VIOLATED", "nothing waited");
  assert.equal(withdrawn(17, openIn("exchange", "unheld", 61, 76)), "VIOLATED", "it had ended");
  assert.equal(withdrawn(17, openIn("exchange", "unheld", 77, 90)), "VIOLATED", "it came afterwards");
  assert.equal(withdrawn(17, openIn("payments", "unheld", 61, 130)), "VIOLATED", "it was on the late chain");
});

test("an early timeout comes after 16 slots for a silent chain, and otherwise after 50", () => {
  const reported = openIn("payments", "deposited", 60, 62);
  const decided = (slot: number) => [openIn("payments", "deposited", 50, slot), decidedBy("deposited", "payments")];
  assert.equal(withdrawn(16, waiter), "VIOLATED");
  assert.equal(withdrawn(17, waiter, reported), "VIOLATED");
  assert.equal(withdrawn(17, waiter, ...decided(67)), "VIOLATED");
  assert.equal(withdrawn(17, waiter, ...decided(66)), "holds");
  assert.equal(withdrawn(50, waiter, reported, decidedBy("stranded", null)), "VIOLATED");
  assert.equal(withdrawn(51, waiter, reported, decidedBy("stranded", null)), "holds");
  assert.equal(withdrawn(51, waiter, reported), "VIOLATED", "its only other leg decides");
  assert.equal(withdrawn(51, waiter, decidedBy("stranded", "payments")), "VIOLATED", "it decides itself");
});

test("no call may overtake its sender's bundle, even on a contended chain", () => {
  const status = (contended: boolean, legs: number) => {
    const record = structuredClone(soundRecord());
    must(record.setup[0]).chains = must(record.setup[0]).chains.map((chain) => ({ ...chain, contended }));
    outcome(record, "guest", "shrunk").place.slot = 49;
    for (const { legs: own } of record.sent.filter(({ id }) => id === "shrunk" || (id === "stored" && legs > 1))) {
      own.push({ ...must(own[0]), chain: "payments" });
    }
    return statusOf(record, "senders_keep_their_order");
  };
  assert.equal(status(true, 1), "VIOLATED");
  assert.equal(status(true, 2), "VIOLATED");
  assert.equal(status(false, 1), "VIOLATED");
});

test("only a dry run may say that the guest migrates, from its second version until a call has run in that", () => {
  const status = (from: number, slot: number) => {
    const record = soundRecord();
    migratedIn(from)(record);
    record.trial.push({ ...must(record.sent.find(({ id }) => id === "stored")), slot, codes: ["migrating"] });
    return statusOf(record, "dry_runs_match_the_state");
  };
  assert.equal(status(45, 48), "holds");
  assert.equal(status(49, 48), "VIOLATED", "before that version");
  assert.equal(status(45, 50), "VIOLATED", "once it is over");

  const record = soundRecord();
  migratedIn(45)(record);
  const queries = [{ chain: "guest", name: "balance", args: { account: "ann" } }];
  const readings = [{ chain: "guest", slot: 48, time: 48, root: "b", code: "migrating" }];
  record.read.push({ gateway: 0, start: 48, queries, want: {}, answer: { label: "LABEL_FINAL", slot: 48, readings } });
  assert.equal(statusOf(record, "final_reads_show_resolved_state"), "VIOLATED");
});

test("a promise without a case fails the run", () => {
  const record = { ...soundRecord(), roots: [] };
  assert.equal(statusOf(record, "same_roots"), "NOT CHECKED");
  assert.ok(!passes(judge(record)));
});

test("a promise needs no case if its fault was not asked for", () => {
  const record = soundRecord();
  record.fault = record.fault.filter(({ name }) => name !== "growth");
  assert.ok(!passes(judge(record)));
  must(record.setup[0]).asked = [];
  assert.ok(passes(judge(record)));
});

test("faults from outside count only if a gateway saw them", () => {
  const record = { ...soundRecord(), exit: [] };
  // The sound record's abort as state_full needs its limit.
  record.fault = [{ ...faultNamed(record, "state-limit"), evidence: {} }];
  Object.assign(must(record.setup[0]), { local: false, asked: [] });

  assert.equal(statusOf({ ...record, fault: [] }, "faults_took_hold"), "NOT CHECKED");
  record.status.push({ at: 2, slot: 2, silent: ["storage:4"] });
  assert.ok(passes(judge(record)), report(judge(record)));
});

test("the README lists every check", () => {
  const readme = readFileSync(new URL("../../README.md", import.meta.url), "utf8");
  assert.deepEqual(
    Object.keys(checks).filter((check) => !readme.includes(`\`${check}\``)),
    [],
  );
});
