// A small record, written by hand, that keeps every promise and gives every check a case.
import { OPERATOR_BONUS } from "../src/model/exchange.js";
import type { Attempt, Chain, Draft, Fault, Leg, Outcome, Read, Recording, Span, Stage } from "../src/record.js";
import { VERSION } from "../src/record.js";
import { ALL_FAULTS } from "../src/run/faults.js";
import { must } from "../src/util.js";

const chains: Chain[] = [
  { id: 1, name: "payments", app: "payments", contended: false },
  { id: 2, name: "exchange", app: "exchange", contended: true },
  { id: 3, name: "guest", app: "guest", contended: false },
];
const BALANCE = 1000;

const pay = (amount: number): Draft => ({
  legs: [{ chain: "payments", method: "transfer", signer: "ann", args: { to: "ben", amount } }],
  messages: [],
  decider: null,
});

/** Deposits 300, and buys two lots at no more than the price. */
const trade = (price: number, decider: string | null = "exchange"): Draft => {
  const order = { market: 0, side: "buy", price, size: 2, fill_or_kill: true, receive: [{ chain: 1, amount: 300 }] };
  return {
    legs: [
      { chain: "payments", method: "send", signer: "ann", args: { send: [{ chain: 2, amount: 300 }] } },
      { chain: "exchange", method: "order", signer: "ann", args: order },
    ],
    messages: [{ from: "payments", to: "exchange", data: { to: "ann", amount: 300 } }],
    decider,
  };
};

/** Moves all of the operator's balance. */
const sweep: Draft = {
  legs: [
    { chain: "payments", method: "send", signer: "operator", args: { send: [{ chain: 2, open: "all", all: true }] } },
    { chain: "exchange", method: "receive", signer: "operator", args: { receive: [{ chain: 1, open: "all" }] } },
  ],
  messages: [{ from: "payments", to: "exchange", data: { to: "operator", open: "all" } }],
  amounts: [{ name: "all", setter: "payments", min: 1, max: 2000 }],
  decider: null,
};

const put = (key: number, size = 60_000): Draft => ({
  legs: [{ chain: "guest", method: "put", signer: "ann", args: { key, count: 1, size } }],
  messages: [],
  decider: null,
});

/** Ben moves 5 to the guest, or has it mint 5 and pay them out. */
const withGuest = (out: boolean): Draft => {
  const [toGuest, toPayments] = [[{ chain: 3, amount: 5 }], [{ chain: 1, amount: 5 }]];
  const [from, to] = out ? ["guest", "payments"] : ["payments", "guest"];
  return {
    legs: [
      { chain: "payments", method: "send", signer: "ben", args: out ? { receive: toGuest } : { send: toGuest } },
      { chain: "guest", method: "mint", signer: "ben", args: { amount: 5, [out ? "send" : "receive"]: toPayments } },
    ],
    messages: [{ from, to, data: { to: "ben", amount: 5 } }],
    decider: null,
  };
};

const tip = { to: "ben", amount: 4 };
const forBen = (signer: string, method: string, args: object, then?: Leg["then"]): Draft => ({
  legs: [{ chain: "payments", method, args, then, signer, account: signer === "ben" ? undefined : "ben" }],
  messages: [],
  decider: null,
});

const wire = { asset: "usd@1", to: "ben", amount: 7, reference: "wire" };
const byOperator = (method: string, args: object): Draft => ({
  legs: [{ chain: "payments", method, args, signer: "operator" }],
  messages: [],
  decider: null,
});

const plan = { key: 7, size: 3, at: 30 };

const drafts = {
  planned: {
    legs: [{ chain: "guest", method: "plan", signer: "ann", args: plan }],
    messages: [],
    decider: null,
  } as Draft,
  created: byOperator("asset_create", { symbol: "usd" }),
  issued: byOperator("asset_mint", wire),
  deposited: withGuest(false),
  minted: withGuest(true),
  stored: put(1),
  overfull: put(2),
  shrunk: put(1, 59_999),
  passed: pay(3),
  paid: pay(30),
  overdrawn: pay(5000),
  traded: trade(1020),
  unfilled: trade(1001),
  unheld: trade(1020, null),
  stranded: trade(1020),
  refused: pay(1),
  expired: pay(2),
  swept: sweep,
  granted: forBen("ben", "_set_keys", { add: [{ key: "game", role: "session", methods: ["transfer"], spend: 9 }] }),
  played: {
    ...forBen("game", "transfer", tip, [{ method: "transfer", args: tip }]),
    pass: { calls: 1, periodSeconds: 1 },
  },
};

function ending(
  id: keyof typeof drafts,
  placed: number,
  slot: number,
  cause: string,
  more: Partial<Outcome> = {},
): Outcome[] {
  const outcome = { id, place: { slot: placed, batch: 0 }, slot, cause, ...more };
  return drafts[id].legs.map(({ chain, signer, account = signer, method }) => ({
    ...outcome,
    chain,
    call: { signer: account, method },
    result: chain !== "payments" ? more.result : undefined,
  }));
}

const deposit = (name: string, chain: number) => ({ name, data: { chain, to: "ann", amount: 300 } });
const fill = { name: "fill", data: { market: 0, maker: "operator", side: "sell", price: 1020, size: 2 } };
const valued = { name: "amount", data: { name: "all", value: BALANCE } };
const swept = (name: string, chain: number) => ({ name, data: { chain, to: "operator", amount: BALANCE } });

const ofBen = (out: boolean) => (leg: Outcome) => {
  const here = leg.chain === "payments";
  return {
    ...leg,
    events: [{ name: here === out ? "receive" : "send", data: { chain: here ? 3 : 1, to: "ben", amount: 5 } }],
  };
};

const endings = [
  ending("paid", 10, 10, "committed", { events: [{ name: "transfer", data: { to: "ben", amount: 30 } }] }),
  ending("overdrawn", 11, 11, "failed", { code: "insufficient", culprit: "payments" }),
  ending("traded", 20, 22, "committed", { result: { filled: 2, cost: 2040, resting: 0 } }).map((leg) => ({
    ...leg,
    events: leg.chain === "payments" ? [deposit("send", 2)] : [deposit("receive", 1), fill],
  })),
  ending("swept", 27, 28, "committed").map((leg) => ({
    ...leg,
    events: leg.chain === "payments" ? [valued, swept("send", 2)] : [swept("receive", 1)],
  })),
  ending("passed", 29, 29, "overtaken", { culprit: "payments" }),
  ending("unfilled", 30, 32, "failed", { code: "not_filled", culprit: "exchange" }),
  ending("unheld", 40, 41, "no_hold", { culprit: "exchange" }),
  ending("deposited", 42, 44, "committed").map(ofBen(false)),
  ending("minted", 45, 47, "committed").map(ofBen(true)),
  ending("stored", 50, 50, "committed", { result: { size: 0, version: 2 } }),
  ending("overfull", 51, 51, "state_full", { culprit: "guest" }),
  ending("shrunk", 52, 52, "committed", { result: { size: 60_000, version: 2 } }),
  ending("granted", 54, 54, "committed").map((leg) => ({ ...leg, result: { added: 1, removed: 0 } })),
  ending("played", 56, 56, "committed", { events: [tip, tip].map((data) => ({ name: "transfer", data })) }).map(
    (leg) => ({ ...leg, result: [null, null] }),
  ),
  ending("created", 57, 57, "committed", { events: [{ name: "asset_create", data: { asset: wire.asset } }] }).map(
    (leg) => ({ ...leg, result: { asset: wire.asset } }),
  ),
  ending("issued", 58, 58, "committed", { events: [{ name: "asset_mint", data: wire }] }),
  ending("planned", 53, 53, "committed"),
  ending("stranded", 60, 260, "timeout", { culprit: "exchange" }),
];

/** Slot n is at time n. */
function attemptOf(outcomes: Outcome[], gateway: number): Attempt {
  const { id, place, slot, cause, culprit } = must(outcomes[0]);
  const saved: Stage = { at: place.slot, id, stage: "saved", place, outcomes: [] };
  return {
    id,
    gateway,
    start: place.slot - 1,
    stages: [saved, { at: slot, id, stage: "final", place, outcomes, cause, culprit, ahead: id === "traded" }],
  };
}

const rung = (): Outcome => ({
  id: "rung",
  chain: "guest",
  place: { slot: 55, batch: 65535 },
  slot: 55,
  cause: "committed",
  events: [{ name: "rang", data: { plan, before: 0 } }],
});

const spans = (observer: Span["observer"]) =>
  chains.map(({ name: chain }): Span => {
    const outcomes = [...endings.flat(), rung()].filter((outcome) => outcome.chain === chain);
    return { observer, chain, at: 300, asked: 1, from: 1, until: 300, outcomes };
  });

function read(want: Read["want"], label = "LABEL_FINAL"): Read {
  const queries = [
    { chain: "payments", name: "balance", args: { account: "ann" } },
    { chain: "exchange", name: "positions", args: { account: "ann" } },
  ];
  const results = [
    { balance: 670 },
    { balance: 1060, positions: [{ market: 0, size: 2, equity: 200, healthy: true }] },
  ];
  const readings = queries.map(({ chain }, i) => ({ chain, slot: 25, time: 25, root: "b", result: results[i] }));
  return { gateway: 0, start: 24, queries, want, answer: { label, slot: 25, readings } };
}

function supply(): Read {
  const { asset } = wire;
  const queries = [
    { chain: "payments", name: "asset_supply", args: { asset, chains: [1, 2] } },
    { chain: "exchange", name: "asset_supply", args: { asset } },
  ];
  const results = [{ here: 7, supply: 7, issuer: "operator", abroad: [0, 0] }, { here: 0 }];
  const readings = queries.map(({ chain }, i) => ({ chain, slot: 59, time: 59, root: "c", result: results[i] }));
  return {
    gateway: 0,
    start: 59,
    queries,
    want: { exactlySlot: 59 },
    answer: { label: "LABEL_FINAL", slot: 59, readings },
  };
}

function fault(expect: Fault["expect"], start: number, end: number): Fault {
  const times = { start, end, startSlot: start, endSlot: end };
  return { name: expect, action: "kill", nodes: [], expect, ...times, evidence: { died: true }, unready: [] };
}

export function soundRecord(): Recording {
  const overQuota = {
    code: "over_quota",
    status: "resource_exhausted",
    message: "over_quota",
    chain: "payments",
    retryAfter: true,
    detailAgrees: true,
  };
  const malformed = {
    code: "malformed",
    status: "invalid_argument",
    message: "malformed",
    retryAfter: false,
    detailAgrees: true,
  };
  const expiry: Stage = {
    at: 13,
    id: "expired",
    stage: "expired",
    place: { slot: 0, batch: 0 },
    outcomes: [],
    absences: 1,
  };
  const attempts = endings
    .flatMap((outcomes) => [attemptOf(outcomes, 0), attemptOf(outcomes, 1)])
    .filter(({ id, gateway }) => gateway === 0 || !["granted", "played"].includes(id));
  const genesis = {
    chains,
    accounts: ["operator", "ann", "ben"],
    balance: BALANCE,
    deadline: 200,
    reportAge: 80,
    patience: 20,
    heartbeat: 10,
  };
  const roots: [number, string][] = [
    [0, "a"],
    [22, "b"],
  ];
  const pages = [
    { chain: "payments", value: 3 * BALANCE - 300, locked: 300 },
    { chain: "exchange", value: 3 * BALANCE + OPERATOR_BONUS + 300, locked: -300, net: [0] },
  ];
  const unverified = { code: "unverified", message: "" };
  const bens = [
    { slot: 300, more: true, ids: ["issued", "played"] },
    { slot: 300, more: true, ids: ["granted", "minted"] },
    { slot: 300, more: false, ids: ["deposited", "paid"] },
  ];
  const record: Recording = {
    setup: [{ version: VERSION, seed: "", local: true, asked: ["guest", "signed-ahead", ...ALL_FAULTS], ...genesis }],
    sent: Object.entries(drafts).map(([id, draft]) => ({
      ...draft,
      id,
      digest: `bytes of ${id}`,
      size: 100,
      expiry: 5,
      ...(id === "paid" && { probe: 0 }),
      ...(["passed", "paid"].includes(id) && { sender: "go-1" }),
      ...(id === "traded" && { bystander: true }),
    })),
    attempt: [
      ...attempts,
      { id: "refused", gateway: 0, start: 2, stages: [], error: overQuota },
      { id: "expired", gateway: 0, start: 5, stages: [expiry] },
      { id: "junk", gateway: 0, start: 5, flaw: "malformed", stages: [], error: malformed },
    ],
    tags: [{ whole: true, tags: [{ id: "paid", ends: ["final"] }] }],
    lookup: [{ id: "paid", chain: "payments", gateway: 0, start: 300, stage: attempts[0]?.stages[1] }],
    fetch: (["at once", "storage down", "end"] as const).flatMap((when) =>
      endings.map(([outcome]) => {
        const { id, place } = must(outcome);
        return { id, place, when, gateway: 0, start: 300, digest: `bytes of ${id}` };
      }),
    ),
    read: [read({}), read({ exactlySlot: 25 }), read({ provisional: true }, "LABEL_PROVISIONAL"), supply()],
    books: [{ slot: 25, pages }],
    trial: [{ ...drafts.unfilled, slot: 25, codes: ["", "not_filled"] }],
    span: [...spans("live"), ...spans("late")],
    roots: [0, 1].map((executor) => ({ chain: "payments", executor, from: 0, until: 30, roots })),
    status: [{ at: 1, slot: 1, silent: [] }],
    belief: [
      { call: "submit", lie: "none", ending: { id: "paid", as: "committed", slot: 10, results: [] } },
      { call: "submit", lie: "guest-denies", lied: true, error: unverified },
      { call: "read", lie: "forge", lied: true, retired: true, error: unverified },
      {
        call: "read",
        lie: "stale",
        knew: 22,
        readings: [{ query: must(read({}).queries[0]), slot: 25, result: { balance: 670 } }],
      },
      { call: "watch", lie: "omit", span: { chain: "payments", from: 10, until: 21, ids: ["paid", "overdrawn"] } },
      { call: "resend", id: "unfilled", ending: { id: "unfilled", as: "aborted" } },
      { call: "history", walk: { chain: "payments", account: "ben", oldestFirst: false, limit: 2, pages: bens } },
    ],
    errand: [
      { chain: "payroll", name: "_errand", id: "wage", by: "first", slot: 1, time: 1000 },
      { chain: "payroll", name: "_errand", id: "unfunded", by: "second", slot: 2, time: 2000 },
      { chain: "payroll", name: "_errand_done", id: "wage", by: "carried", slot: 5, time: 5000 },
      { chain: "payroll", name: "_errand_lapsed", id: "unfunded", by: "lapse", slot: 32, time: 32_000 },
      { chain: "wages", name: "_errand_done", id: "wage", by: "carried", slot: 5, time: 5000 },
    ],
    wage: [
      { placedBy: "first", payee: "ann", amount: 3, balance: 3 },
      { placedBy: "second", payee: "ben", amount: 4, balance: 0 },
    ],
    proof: [{ of: "paid" }],
    fault: [
      fault("no saves", 1, 3),
      fault("progress", 8, 15),
      { ...fault("nothing", 1, 15), chains: ["payments"], quota: 200 },
      { ...fault("dead chains", 8, 450), chains: ["exchange"], startSlot: 50 },
      { ...fault("nothing", 40, 60), name: "migration", versionSlot: 49, claims: { refused: true } },
      { ...fault("nothing", 40, 60), name: "growth", claims: { commits: true } },
      { ...fault("nothing", 40, 60), name: "state-limit", room: 100_000 },
    ],
    exit: [{ node: "storage-4", retired: true, status: "3", keptKey: false }],
    audit: [{ exit: 0, batches: 6, output: "" }],
    end: [{ slot: 300 }],
  };
  // As from a file, so that no two entries share an object.
  return JSON.parse(JSON.stringify(record)) as Recording;
}
