import { h } from "./dom.js";
import { outcomeTable, pageLinks } from "./history.js";
import { bytes, chainState, empty, fact, hexLink, number, panel, plural, table, tag, verdict } from "./parts.js";

export function chainPage(name, before, chain, overview) {
  const row = overview.chains.find((other) => other.name === name);
  if (!row) throw new Error("the chain has only just been registered");
  return h(
    "div.stack",
    h("div.heading", h("h1", `Chain ${name}`, h("small", chainState(row)))),
    verdict(overview),
    h("div.tiles", registration(chain, row), usage(chain, row), executors(chain, overview.nodes)),
    h("div.history.steady", activity(name, before, chain)),
    h("div.methods", methods(chain.methods)),
  );
}

function registration({ number: id, version, owner, evm_id, sponsors }, { app, contended }) {
  return panel(
    "Registration",
    `chain number ${id}`,
    h(
      "dl",
      fact("Runs", [h("code", app), `, version ${version}`]),
      evm_id && fact("EVM id", evm_id),
      fact("Owner", owner ? hexLink("account", owner) : "the admins"),
      fact("Open to", sponsors > 0 ? "those with a sponsor's pass" : "anyone"),
      contended && fact("Contended", "its leg decides a bundle"),
    ),
  );
}

function usage({ quota_bytes_per_second, state_bytes, state_limit_bytes }, { calls_per_second, open_legs, lag_slots }) {
  return panel(
    "Usage",
    false,
    h(
      "dl",
      fact("Calls a second", number(calls_per_second)),
      fact("Open legs", number(open_legs)),
      fact("Lag", plural(lag_slots, "slot")),
      fact("State", state_limit_bytes > 0 ? `${bytes(state_bytes)} of ${bytes(state_limit_bytes)}` : "not told yet"),
      fact("Quota", `${bytes(quota_bytes_per_second)}/s`),
    ),
  );
}

function executors({ executors: names, quorum }, nodes) {
  const rows = names.map((name) => {
    const { answering, unready } = nodes.find((node) => node.name === name) ?? {};
    const answer = unready ? tag("warn", "not ready") : tag("good", "answers");
    return [h("code", name), answering ? answer : tag("bad", "silent")];
  });
  return panel("Executors", `${quorum} of ${names.length} must agree`, table(["Node", "State"], rows));
}

function activity(name, before, { evm_id, history: { rows, older, silent } }) {
  const nothing = before || older ? "Nothing in this stretch." : "No call has become final here yet.";
  return panel(
    "Activity",
    "through all gateways, final, newest first",
    evm_id &&
      h("p.dim", "The signer of a tx only carries an Ethereum transaction, whose receipt says whether it reverted."),
    rows ? outcomeTable(rows) : empty(silent ? "The chain did not answer." : nothing),
    pageLinks(`#/chain/${name}`, before, older),
  );
}

function methods(described) {
  const rows = described?.rows?.map((m) => [
    h("code.name", m.name),
    h("span.dim", m.kind),
    h("code", m.arguments),
    h("bdi", m.doc),
  ]);
  return panel(
    "Calls and queries",
    "in the chain's own words",
    rows ? table(["Name", "Kind", "Arguments", "What it does"], rows) : empty("No description could be read."),
    described?.more && empty(`And ${number(described.more)} more, which "harborline describe" lists.`),
  );
}
