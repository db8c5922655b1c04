import { h } from "./dom.js";
import { historyPanel } from "./history.js";
import { empty, hexLink, json, number, panel, table, tag } from "./parts.js";

export function accountPage(account, part, { slot, readings, skipped, history }) {
  const rows = (readings ?? []).map(({ chain, query, final, provisional }) => [
    h("b", chain),
    h("code", query),
    [json(final), provisional && h("div.unsettled", tag("provisional", "provisional"), json(provisional))],
  ]);
  const unknown = !history.rows && !history.further && !part.only && !part.before;
  return h(
    "div.stack",
    h(
      "div.heading",
      h("h1", "Account"),
      h("p.mono", account),
      unknown && h("p.dim", "If you meant a submission: ", hexLink("submission", account)),
    ),
    h("div.history", historyPanel(account, part, history)),
    panel(
      "On each chain",
      rows.length > 0 && `final, all after slot ${number(slot)}`,
      rows.length > 0
        ? table(["Chain", "Query", "Answer"], rows)
        : empty(`No ${skipped ? "chain that answers" : "chain"} has a query that takes just an account.`),
      skipped && empty(`Not asked, or too far behind to answer: ${skipped.join(", ")}.`),
    ),
  );
}
