import { h } from "./dom.js";
import { bytes, date, duration, empty, hexLink, json, number, panel, plural, table, tag } from "./parts.js";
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

/** Reports whether there is nothing left to wait for. A chain that lacks its leg never gives an outcome. */
export const isSettled = ({ found, silent, unread, legs, reason }) =>
  found ? Boolean(reason) && legs.every((leg) => leg.outcome || !leg.call) : !silent && !unread;

export function submissionPage(id, data) {
  if (!data.found) {
    const silent = data.silent ? ` These did not answer: ${data.silent.join(", ")}.` : "";
    const known = data.unread
      ? `By the word of ${data.unread.join(", ")} this id is ordered, but its batch cannot be read from storage yet.`
      : "No chain that answers has ordered this id.";
    return h(
      "div.stack",
      heading("Submission", id),
      empty(known + silent),
      empty(["If you meant an account: ", hexLink("account", id)]),
    );
  }
  const { legs, place, reason, messages, amounts, timing } = data;
  const committed = reason?.cause === "committed";
  const status = reason
    ? tag(committed ? "good" : "bad", committed ? "committed" : "aborted")
    : tag("provisional", "provisional");
  const messageRows = messages?.map(({ from, to, data }) => [
    h("b", from),
    h("b", to),
    data ? json(data) : h("span.dim", "not text"),
  ]);
  const amountRows = amounts?.map(({ name, setter, min, max, value }) => [
    h("code", name),
    h("b", setter),
    `${exact(min)} to ${exact(max)}`,
    value === null ? h("span.dim", "not set") : exact(value),
  ]);
  return h(
    "div.stack",
    heading([legs.length > 1 ? `Bundle of ${plural(legs.length, "leg")}` : "Transaction", status], id),
    summary(data),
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
    amounts && panel("Open amounts", false, table(["Name", "Set by", "Signed bounds", "Value"], amountRows)),
    messages && panel("Messages between legs", false, table(["From", "To", "Data"], messageRows)),
  );
}

const exact = (digits) => BigInt(digits).toLocaleString("en-US");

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
    const where = legs.length > 1 ? `all ${legs.length} chains` : legs[0].chain;
    return h("p.banner.good", h("b", `It took effect on ${where}`), `${when}.`);
  }
  const blame = `${culprit || legs[0].chain} ${causes[reason.cause] ?? reason.cause}`;
  return h(
    "p.banner.bad",
    h("b", reason.cause === "disputed" ? "Its chains give different reasons, so none is believed" : blame),
    reason.code && [" with ", h("code", reason.code)],
    reason.detail && [": ", h("q", reason.detail)],
    `. It aborted${when}, with no effect on any chain.`,
  );
}

function legPanel({ chain, decides, call, outcome }, committed) {
  const note = decides && "the deciding leg: it runs last, and holds no key";
  if (!call) return panel(chain, note, empty("The batch holds no well-formed leg for this chain."));
  const fact = (name, value) => [h("dt", name), h("dd", value)];
  const result = committed && outcome?.result && JSON.stringify(outcome.result);
  return panel(
    chain,
    note,
    h(
      "dl",
      fact("Call", h("code", call.method)),
      fact("Signer", hexLink("account", call.signer)),
      call.account && fact("For the account", hexLink("account", call.account)),
      fact("Arguments", json(call.args)),
      call.then?.map(({ method, args }) => fact("Then", h("div", h("code", method), json(args)))),
      call.memo_bytes > 0 &&
        fact("Memo", call.memo ? h("code", call.memo) : h("span.dim", `${bytes(call.memo_bytes)}, not text`)),
      result && result !== "{}" ? fact("Result", json(result)) : null,
      outcome?.events?.map(({ name, data }) =>
        fact("Event", [h("code", name), " ", json(JSON.stringify(data ?? null))]),
      ),
    ),
  );
}
