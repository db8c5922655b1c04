import { isMismatch, mismatchNote } from "./blame.js";
import { h } from "./dom.js";
import { errandNews, errandText, withoutErrandParts } from "./errands.js";
import { chainLink, chainLinks, date, empty, hexLink, json, number, panel, plural, table, tag } from "./parts.js";
import { announcedPayment, joinPayments, pairUp, paymentText } from "./payments.js";

const abortOf = ({ id, slot, refusals }) =>
  refusals && `${id} ${slot} ${refusals.map(({ chain, code }) => `${chain} ${code}`).sort()}`;

/**
 * Joins the outcomes at the two ends of a payment across chains, and the legs of a bundle that tell of the same abort.
 * Each result has the `parts` that it stands for.
 */
function joinOutcomes(outcomes) {
  const alike = new Map();
  const groups = new Map();
  for (const outcome of outcomes) {
    const key = abortOf(outcome) ?? outcome;
    if (!alike.has(key)) alike.set(key, []);
    alike.get(key).unshift(outcome);
    groups.set(outcome, alike.get(key));
  }
  const eventsOf = (parts) =>
    parts.flatMap((part) =>
      withoutErrandParts(part.events ?? []).map((event) => ({
        ...event,
        part,
        payment: announcedPayment(part.chain, event),
        errand: errandNews(event),
      })),
    );
  for (const id of new Set(outcomes.map((outcome) => outcome.id))) {
    for (const [send, receive] of pairUp(eventsOf(outcomes.filter((outcome) => outcome.id === id)))) {
      const parts = [...new Set([...groups.get(send.part), ...groups.get(receive.part)])];
      for (const part of parts) groups.set(part, parts);
    }
  }
  return [...new Set(groups.values())].map((parts) => ({ parts, events: joinPayments(eventsOf(parts)) }));
}

export function abortText(parts, refusals) {
  const causes = refusals.filter((refusal) => !isMismatch(refusal));
  if (causes.length === 0) return h("span.dim", mismatchNote);
  const where = (chain) =>
    (chain !== parts[0].chain || parts.length > 1 || refusals.length > 1) && [" on ", chainLink(chain)];
  return causes.map(({ chain, code }, i) => [i > 0 && ", and ", h("code", code), where(chain)]);
}

function row(account, { parts, events }) {
  const [{ id, slot, time_ms, refusals }] = parts;
  const who = (hex, kind = "account") => (hex === account ? h("b", "this account") : hexLink(kind, hex));
  const withLinks = (text) =>
    text.split(/"([0-9a-f]{64})"/).map((piece, i) => (i % 2 ? who(piece, "search") : json(piece)));
  const signers = [...new Set(parts.map((part) => part.signer).filter(Boolean))];
  const methods = parts.map((part) => part.method).join(" + ");
  const more = parts.reduce((sum, part) => sum + (part.more_events ?? 0), 0);
  return [
    h("time", { title: `slot ${number(slot)}` }, time_ms ? date(time_ms) : `slot ${number(slot)}`),
    chainLinks(parts.map((part) => part.chain)),
    signers.map((signer, i) => [i > 0 && " ", h("span.signer", i > 0 ? "and " : "by ", who(signer))]),
    h("code.clip", { title: methods }, methods),
    h(
      "div.events",
      refusals && h("div", tag("bad", "aborted"), " ", abortText(parts, refusals)),
      events.map(({ name, data, payment, errand, part }) =>
        h(
          "div",
          h("code.name", errand ? "errand" : (payment?.kind ?? name)),
          " ",
          payment ? paymentText(payment, who) : errand ? errandText(errand, who) : withLinks(data),
          parts.length > 1 && payment?.kind !== "payment" && h("span.dim", ` on ${part.chain}`),
        ),
      ),
      more > 0 && h("div.dim", `and ${plural(more, "more event")}`),
    ),
    hexLink("submission", id),
  ];
}

/** Lists outcomes. The account, if there is one, is the page's own. */
export const outcomeTable = (outcomes, account) =>
  table(
    ["When", "Chain", "Signed", "Call", "Events", "Id"],
    joinOutcomes(outcomes).map((joined) => row(account, joined)),
  );

export const pageLinks = (path, before, older) =>
  Boolean(before || older) &&
  h(
    "nav.pages",
    before ? h("a", { href: path }, "← Newest") : h("span"),
    older && h("a", { href: `${path}/${older}` }, "Older →"),
  );

/** Only names the page's one chain, if it has not all. Before is the mark at which it starts, unless it is the newest. */
export function historyPanel(account, { only, before }, { rows, older, further, chains, silent, late, parted }) {
  const pathOf = (chain) => `#/account/${account}${chain ? `@${chain}` : ""}`;
  const nothing = `It has signed no leg${only ? " there" : ""}, and no event names it.`;
  return panel(
    only ? `History on ${only}` : "History",
    "final, newest first",
    rows?.length > 0
      ? outcomeTable(rows, account)
      : empty(before || older || silent ? "Nothing in this stretch." : nothing),
    further &&
      h(
        "p.empty.further",
        "Further back: ",
        further.map(({ chain, slot, time_ms }, i) => [
          i > 0 && "; ",
          h("a", { href: pathOf(chain) + (before ? `/${before}` : "") }, chain),
          time_ms ? `, last on ${date(time_ms)}` : `, last in slot ${number(slot)}`,
        ]),
      ),
    silent &&
      empty(
        `Left out, since they did not answer: ${silent.join(", ")}.${older ? " Older pages make up for that." : ""}`,
      ),
    parted && h("p.banner.warn", "This slot does not fit on a page. A payment's other end may be on an older one."),
    late && empty(`This page makes up for earlier ones, which lacked: ${late.join(", ")}.`),
    only
      ? h("p.empty", h("a", { href: pathOf() }, "All chains"))
      : older &&
          chains?.length > 1 &&
          h(
            "p.empty",
            "One chain alone:",
            chains.map((chain) => [" ", h("a", { href: pathOf(chain) }, chain)]),
          ),
    pageLinks(pathOf(only), before, older),
  );
}
