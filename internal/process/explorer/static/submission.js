import { isMismatch, mismatchNote } from "./blame.js";
import { h } from "./dom.js";
import { errandFacts, errandNews, errandText, partyOf, withoutErrandParts } from "./errands.js";
import { outcomeTable } from "./history.js";
import {
  bytes,
  chainLink,
  date,
  duration,
  empty,
  exact,
  fact,
  hexLink,
  json,
  number,
  panel,
  plural,
  table,
  tag,
} from "./parts.js";
import { announcedPayment, joinPayments, paymentText, requestedPayments } from "./payments.js";
import { signerKind } from "./signers.js";
import { timeline } from "./timeline.js";

const causes = {
  failed: "refused the call",
  timeout: "gave no verdict by the deadline",
  lagging: "was too far behind to take new bundles",
  conflict: "waited too long for a key that another bundle held",
  busy: "had too much open work",
  no_hold: "holds no keys for this bundle's other chains",
  state_full: "was at the limit of its state",
  overtaken: "had already placed a call that was sent later",
};

// The codes of the cause "failed" that any chain gives when it judges a key.
const keyRefusals = new Map([
  ["not_authorized", "found that the key may not make this call for the account, and refused it"],
  ["over_cap", "found that the call would pass its session's cap on spending, and refused it"],
]);

/** Reports whether there is nothing left to wait for. A chain that lacks its leg never gives an outcome. */
export const isSettled = ({ found, scheduled, legs, reason }) =>
  found ? Boolean(reason) && legs.every((leg) => leg.outcome || !leg.call) : Boolean(scheduled);

function scheduledPage(id, chain, outcome) {
  const status = outcome && (outcome.refusals ? tag("bad", "aborted") : tag("good", "committed"));
  return h(
    "div.stack",
    heading(["Scheduled call", status], id),
    empty([chainLink(chain), " made this call by itself.", !outcome && " It is not final yet."]),
    outcome && h("div.history", panel("Outcome", false, outcomeTable([outcome]))),
  );
}

export function submissionPage(id, data) {
  if (data.scheduled_by) return scheduledPage(id, data.scheduled_by, data.scheduled);
  if (!data.found) {
    const silent = data.silent ? ` These did not answer: ${data.silent.join(", ")}.` : "";
    const known = data.unread
      ? `By the word of ${data.unread.join(", ")} this id is ordered, but its batch cannot be read from storage yet.`
      : "No chain that answers has ordered this id.";
    return h(
      "div.stack",
      heading("Submission", id),
      empty(`${known}${silent} The page keeps looking for it.`),
      empty(["If you meant an account: ", hexLink("account", id)]),
    );
  }
  const { legs, place, reason, messages, amounts, timing } = data;
  const committed = reason?.cause === "committed";
  const status = reason
    ? tag(committed ? "good" : "bad", committed ? "committed" : "aborted")
    : tag("provisional", "provisional");
  const messageRows = messages?.map(({ from, to, data }) => [
    [chainLink(from), " to ", chainLink(to)],
    data ? json(data) : h("span.dim", "not text"),
  ]);
  const amountRows = amounts?.map(({ name, setter, min, max, value }) => [
    h("code", name),
    chainLink(setter),
    `${exact(min)} to ${exact(max)}`,
    value === null ? h("span.dim", "not set") : exact(value),
  ]);
  return h(
    "div.stack",
    heading([legs.length > 1 ? `Bundle of ${plural(legs.length, "leg")}` : "Transaction", status], id),
    summary(data),
    paymentsPanel(data, committed),
    panel(
      "From saved to final",
      `batch ${place.batch ?? 0} of slot ${number(place.slot)}`,
      timeline(data),
      timing &&
        h(
          "p.timing",
          "At this gateway, after its arrival:",
          timing.map(({ stage, ms }) => h("span", `${stage} `, h("b", duration(ms)))),
        ),
    ),
    h(
      "div.legs",
      legs.map((leg) => legPanel(leg, committed)),
    ),
    amounts && panel("Open amounts", false, table(["Name", ">Set by", ">Signed bounds", ">Value"], amountRows)),
    messages && panel("Messages between legs", false, table(["Chains", "Data"], messageRows)),
  );
}

const heading = (title, id) => h("div.heading", h("h1", title), h("p.mono", id));

function summary({ legs, slot, time_ms, reason, culprit, deadline_slot }) {
  const when = slot ? ` in slot ${number(slot)}${time_ms ? `, on ${date(time_ms)}` : ""}` : "";
  if (!reason && legs.some((leg) => leg.outcome)) {
    return h(
      "p.banner.provisional",
      h("b", "Saved, but not final on all its chains."),
      " Each track shows its own chain's word, which proves nothing of another.",
    );
  }
  if (!reason) {
    const deadline = deadline_slot ? ` It commits or aborts by slot ${number(deadline_slot)}.` : "";
    return h(
      "p.banner.provisional",
      h("b", "Saved, but not final."),
      ` What has run may yet be rolled back.${deadline}`,
    );
  }
  if (reason.cause === "committed") {
    const where = { 1: legs[0].chain, 2: "both chains" }[legs.length] ?? `all ${legs.length} chains`;
    if (legs.some((leg) => leg.call?.ethereum_hash)) {
      const caveat = "Only its receipt says whether the Ethereum transaction succeeded or reverted.";
      return h("p.banner.good", h("b", `It became final on ${where}`), `${when}. ${caveat}`);
    }
    return h("p.banner.good", h("b", `It took effect on ${where}`), `${when}.`);
  }
  const refusal = (chain, { cause, code, detail }) => [
    h("b", `${chain} ${(cause === "failed" && keyRefusals.get(code)) || causes[cause] || cause}`),
    code && [" with ", h("code", code)],
    detail && [": ", h("q", detail)],
    ". ",
  ];
  // The log names the first no as the reason, which is chance if several legs fail.
  const blamed = culprit || legs[0].chain;
  const others = legs
    .map(({ chain, verdict, late_refusal }) => [chain, verdict?.reason ?? late_refusal])
    .filter(([chain, why]) => chain !== blamed && why && why.cause !== "committed");
  const refusals = [[blamed, reason], ...others].sort(([, a], [, b]) => isMismatch(a) - isMismatch(b));
  return h(
    "p.banner.bad",
    reason.cause === "disputed"
      ? [h("b", "Its chains give different reasons, so none is believed"), ". "]
      : [
          isMismatch(refusals[0][1]) && [h("b", mismatchNote), " "],
          refusals.map(([chain, why]) => refusal(chain, why)),
        ],
    `It aborted${when}, with no effect on any chain.`,
  );
}

const accountLink = (account) => hexLink("account", account);

/** Lists the payments that the chains announced. Without a commit, it lists those that were asked for. */
function paymentsPanel({ legs, reason }, committed) {
  const stated = legs.flatMap(({ chain, call, outcome }) => {
    if (!call) return [];
    const payer = partyOf(call, outcome) ?? call.account ?? call.signer;
    const payments = committed
      ? (outcome?.events ?? []).map((event) => announcedPayment(chain, event)).filter(Boolean)
      : [call, ...(call.then ?? [])].flatMap((each) => requestedPayments(chain, payer, each));
    return payments.map((payment) => ({ chain, payer, payment }));
  });
  const rows = joinPayments(stated).map(({ chain, payer, payment }) => [
    chainLink(chain),
    paymentText(payment, accountLink),
    payment.kind !== "receive" && h("span.signer", committed ? "by " : "in the name of ", accountLink(payer)),
  ]);
  const title = committed ? "Payments" : reason ? "Payments asked for, and not made" : "Payments asked for, not final";
  return (
    rows.length > 0 &&
    h(
      "div.payments",
      panel(title, committed && "as its chains announced them", table(["Chain", "Payment", "Signed"], rows)),
    )
  );
}

const textOrSize = (text, size, show) => (text || size === 0 ? show(text) : h("span.dim", `${bytes(size)}, not text`));

function legPanel({ chain, decides, call, outcome }, committed) {
  const note = decides && "the deciding leg: it runs last, and holds no key";
  if (!call) return panel(chainLink(chain), note, empty("The batch holds no well-formed leg for this chain."));
  const key = (hex) => [accountLink(hex), signerKind(hex) && h("span.dim", `, ${signerKind(hex)}`)];
  const calls = [call, ...(call.then ?? [])];
  const errand = errandFacts(chain, call, committed);
  const hasResult = committed && outcome && !["", "{}", "null"].includes(outcome.result);
  return panel(
    chainLink(chain),
    note,
    h(
      "dl",
      fact(call.ethereum_hash || errand ? "Carried by" : "Signer", key(call.signer)),
      errand,
      // Anyone can name any account. Only a commit shows that the key may act for it.
      call.account && fact(committed ? "For the account" : "Claims to act for", key(call.account)),
      calls.map(({ method, args, args_bytes }, i) => [
        fact(calls.length > 1 ? `Call ${i + 1} of ${calls.length}` : "Call", h("code", method)),
        fact("Arguments", textOrSize(args, args_bytes, json)),
      ]),
      call.ethereum_hash && fact("Ethereum hash", h("code", `0x${call.ethereum_hash}`)),
      call.memo_bytes > 0 &&
        fact(
          "Memo",
          textOrSize(call.memo, call.memo_bytes, (memo) => h("code.memo", memo)),
        ),
      hasResult && fact("Result", json(outcome.result)),
      withoutErrandParts(outcome?.events ?? []).map(({ name, data }) => {
        const news = errandNews({ name, data });
        return news ? fact("Errand", errandText(news, accountLink)) : fact("Event", [h("code", name), " ", json(data)]);
      }),
    ),
  );
}
