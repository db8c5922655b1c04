import { h } from "./dom.js";
import { date, empty, hexLink, json, number, panel, plural, table, tag } from "./parts.js";

/** Shows an event's JSON with each account in it cut short, as a link. */
function data(account, text) {
  return text.split(/"([0-9a-f]{64})"/).map((part, i) => {
    if (i % 2 === 0) return json(part);
    return part === account ? h("b", "this account") : hexLink("search", part);
  });
}

function row(account, { id, chain, slot, time_ms, signer, method, abort, events, more_events }) {
  return [
    h("time", { title: `slot ${number(slot)}` }, time_ms ? date(time_ms) : `slot ${number(slot)}`),
    h("b", chain),
    h("span.signer", signer && ["by ", signer === account ? h("b", "this account") : hexLink("account", signer)]),
    h("code.clip", { title: method }, method),
    h(
      "div.events",
      abort && h("div", tag("bad", "aborted"), " ", h("code", abort)),
      (events ?? []).map((event) => h("div", h("code.name", event.name), " ", data(account, event.data))),
      more_events && h("div.dim", `and ${plural(more_events, "more event")}`),
    ),
    hexLink("submission", id),
  ];
}

/** Only names the page's one chain, if it has not all. Before is the mark at which it starts, unless it is the newest. */
export function historyPanel(account, { only, before }, { rows, older, further, chains, silent }) {
  const pathOf = (chain) => `#/account/${account}${chain ? `@${chain}` : ""}`;
  const path = pathOf(only);
  const list = (outcomes) =>
    table(
      ["When", "Chain", "Signed", "Call", "Events", "Id"],
      outcomes.map((outcome) => row(account, outcome)),
    );
  const nothing = `It has signed nothing${only ? " there" : ""}, and no event names it.`;
  return panel(
    only ? `History on ${only}` : "History",
    "final, newest first",
    rows?.length > 0 ? list(rows) : empty(before || older || silent ? "Nothing in this stretch." : nothing),
    further && [empty("Further back, the next outcome of each other chain:"), list(further)],
    silent && empty(`Left out, since they did not answer: ${silent.join(", ")}.`),
    only
      ? h("p.empty", h("a", { href: pathOf() }, "All chains"))
      : older &&
          chains?.length > 1 &&
          h(
            "p.empty",
            "One chain alone:",
            chains.map((chain) => [" ", h("a", { href: pathOf(chain) }, chain)]),
          ),
    (before || older) &&
      h(
        "nav.pages",
        before ? h("a", { href: path }, "← Newest") : h("span"),
        older && h("a", { href: `${path}/${older}` }, "Older →"),
      ),
  );
}
