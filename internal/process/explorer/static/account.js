import { directory } from "./directory.js";
import { h } from "./dom.js";
import { historyPanel } from "./history.js";
import { chainLink, date, empty, hexLink, json, number, panel, table, tag, verdict } from "./parts.js";
import { isWallet, signerKind } from "./signers.js";

export const hasHistory = ({ history }) => Boolean(history.rows || history.further);

const hasEVM = () => directory.chains.some((chain) => chain.evm);

export function accountPage(account, part, data, overview) {
  if (data.history.errand) return errandPage(account, part, data.history, overview);
  const unknown = !hasHistory(data) && !part.only && !part.before;
  return h(
    "div.stack",
    h(
      "div.heading",
      h("h1", "Account"),
      h("p.mono", account),
      signerKind(account) && h("p.dim", `Its first key is ${signerKind(account)}.`),
      unknown && h("p.dim", "If you meant a submission: ", hexLink("submission", account)),
    ),
    verdict(overview),
    readingsPanel("On each chain", data),
    h("div.history.steady", historyPanel(account, part, data.history)),
    isWallet(account) &&
      hasEVM() &&
      empty("Its Ethereum transactions and tokens are not listed. An EVM chain's JSON-RPC server has them."),
  );
}

const errandStates = {
  _errand: ["warn", "open", "Anybody may carry it until"],
  _errand_done: ["good", "committed", "It was carried before its end on"],
  _errand_lapsed: ["bad", "lapsed", "It was not carried by its end on"],
  _errand_forfeited: ["warn", "forfeited", "Its home has lost a bundle that may have carried it. Its end was on"],
};

function errandPage(id, part, history, overview) {
  const { home, party, until_ms, event } = history.errand;
  const [tone, state, end] = errandStates[event];
  return h(
    "div.stack",
    h(
      "div.heading",
      h("h1", "Errand", tag(tone, state)),
      h("p.mono", id),
      h("p.dim", chainLink(home), " placed it for ", hexLink("account", party), `. ${end} ${date(until_ms)}.`),
    ),
    verdict(overview),
    h("div.history.steady", historyPanel(id, part, history)),
  );
}

/** Ids and accounts look alike. This is the page of a search that nothing has shown to be either. */
export function undecidedPage(hex, { silent }, account) {
  const asId = silent
    ? `This may be an id on a chain that does not answer: ${silent.join(", ")}.`
    : "No chain has ordered this as an id yet.";
  return h(
    "div.stack",
    h("div.heading", h("h1", "Submission or account"), h("p.mono", hex)),
    h("p.banner.warn", `${asId} The page keeps looking for it.`),
    hasEVM() && h("p.dim", "The hash of an Ethereum transaction is no id. Ask its chain's JSON-RPC server for it."),
    readingsPanel("If it is an account", account),
  );
}

function readingsPanel(title, { slot, readings, skipped, searching, too_many }) {
  const rows = (readings ?? []).map(({ chain, query, asset, final, provisional }) => [
    chainLink(chain),
    h("code", query, asset && ` ${asset}`),
    [json(final), provisional && h("div.unsettled", tag("provisional", "provisional"), json(provisional))],
  ]);
  return panel(
    title,
    rows.length > 0 && `final, all after slot ${number(slot)}`,
    rows.length > 0
      ? table(["Chain", "Query", "Answer"], rows)
      : empty(`No ${skipped ? "chain that answers" : "chain"} has a query that takes just an account.`),
    searching &&
      h("p.banner.warn", `It may hold more assets. Its history is still being searched on: ${searching.join(", ")}.`),
    too_many && h("p.banner.warn", `It has had more assets than can be listed on: ${too_many.join(", ")}.`),
    skipped && empty(`Not asked, or too far behind to answer: ${skipped.join(", ")}.`),
  );
}
