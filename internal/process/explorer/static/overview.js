import { isMismatch } from "./blame.js";
import { h, svg } from "./dom.js";
import { abortText } from "./history.js";
import {
  bytes,
  chainLink,
  chainLinks,
  chainState,
  date,
  duration,
  empty,
  hexLink,
  number,
  panel,
  plural,
  recentTable,
  table,
  tag,
  verdict,
} from "./parts.js";

const chartSeconds = 60;
const stripSlots = 120;

export function overviewPage(data) {
  const nodes = (prefix) => data.nodes.filter(({ name }) => name.startsWith(prefix));
  const recent = data.recent ? recentTable(data.recent) : empty("Nothing has come through this gateway yet.");
  return h(
    "div.stack",
    data.problems.length > 0 ? verdict(data) : h("div.banner.health.good", h("b", data.verdict)),
    tiles(data),
    panel("Slots", "bytes ordered in each, newest on the right", strip(data.slots ?? [])),
    h(
      "div.columns",
      panel("Chains", plural(data.chains.length, "chain"), chainTable(data, nodes)),
      h(
        "div.stack",
        panel(
          "Nodes",
          "answering this gateway",
          h(
            "div.roles",
            Object.entries(roles).map(([prefix, title]) => role(title, nodes(prefix))),
          ),
        ),
        h(
          "div.steady",
          panel(
            "Latest final",
            `through this gateway, with ${number(data.in_flight)} in flight`,
            recent,
            h("nav.pages", h("a", { href: "#/aborts" }, "Recent aborts →")),
          ),
        ),
      ),
    ),
  );
}

/** Returns the signers and the calls of the legs that failed, or of all if none is known to be at fault. */
function failedCalls({ legs, refusals }) {
  const atFault = (legs ?? []).filter(({ chain }) => refusals.some((no) => no.chain === chain && !isMismatch(no)));
  const shown = atFault.length > 0 ? atFault : (legs ?? []);
  const signers = [...new Set(shown.map((leg) => leg.signer))];
  const methods = [...new Set(shown.flatMap((leg) => leg.methods))].join(" + ");
  return [
    signers.map((signer, i) => [i > 0 && " ", h("span.signer", i > 0 ? "and " : "by ", hexLink("account", signer))]),
    h("code.clip", { title: methods }, methods),
  ];
}

const abortTable = (aborts) =>
  table(
    ["When", "Signed", "Call", "Id", "Chains", "Outcome"],
    aborts.map(({ id, chains, slot, cause, details }) => [
      h("time", details?.time_ms > 0 ? date(details.time_ms) : `slot ${number(slot)}`),
      ...(details ? failedCalls(details) : [false, false]),
      hexLink("submission", id),
      chainLinks(chains),
      [
        tag("bad", "aborted"),
        " ",
        h("small", cause),
        details && [
          " ",
          abortText(
            chains.map((chain) => ({ chain })),
            details.refusals,
          ),
        ],
      ],
    ]),
  );

export function abortsPage(aborts) {
  return h(
    "div.stack",
    h("div.heading", h("h1", "Recent aborts"), h("p.dim", "A chain's page leads to all its outcomes, however old.")),
    h(
      "div.history.steady",
      panel("Aborted", "through this gateway, newest first", aborts ? abortTable(aborts) : empty("It remembers none.")),
    ),
  );
}

function tiles({ slot, seconds, totals, bundles, transactions }) {
  const last = seconds.at(-1);
  const series = (rows, value) => (rows ?? []).map((row) => [row.unix - last.unix - 1, value(row)]);
  const tile = (title, value, note, ...lines) =>
    h("section.panel.tile", h("h2", title), h("strong", value), h("p", note), chart(lines));
  return h(
    "div.tiles",
    tile(
      "Newest slot",
      number(slot),
      `${plural(last.slots, "slot")} a second`,
      series(seconds, (s) => s.slots),
    ),
    tile(
      "Calls final a second",
      number(totals?.at(-1)?.calls_per_second),
      "all chains, one for each leg",
      series(totals, (t) => t.calls_per_second),
    ),
    tile(
      "Data ordered",
      `${bytes(last.bytes)}/s`,
      "all gateways",
      series(seconds, (s) => s.bytes),
    ),
    tile(
      "Bundles to final, last minute",
      [duration(bundles.p50_ms), h("small", `p99 ${duration(bundles.p99_ms)}`)],
      `transactions ${duration(transactions.p50_ms)}, p99 ${duration(transactions.p99_ms)}`,
      series(seconds, (s) => s.bundles?.p50_ms),
      series(seconds, (s) => s.bundles?.p99_ms),
    ),
  );
}

/** Draws lines of [seconds from now, value] on a scale that starts at zero. The first is filled. */
function chart(lines) {
  const [width, height] = [300, 44];
  const known = lines.map((line) => line.filter(([, value]) => value != null));
  const most = Math.max(...known.flat().map(([, value]) => value), 1) * 1.1;
  const paths = known.map((line, i) => {
    if (line.length === 0) return null;
    const points = line.map(([ago, value]) => [width * (1 + ago / (chartSeconds - 1)), height * (1 - value / most)]);
    const path = `M${points.join("L")}h0`;
    const area = svg("path", { class: "area", d: `${path}V${height}H${points[0][0]}Z` });
    return [i === 0 && area, svg("path", { class: i === 0 ? "line" : "line faint", d: path })];
  });
  return svg("svg", { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: "none", "aria-hidden": true }, paths);
}

function strip(slots) {
  const most = Math.max(...slots.map((slot) => slot.bytes), 1);
  const bars = slots.map(({ slot, batches, reports, bytes: size }) =>
    h(`i.${batches > 0 ? "full" : ""}`, {
      title: `slot ${number(slot)}: ${plural(batches, "batch", "batches")}, ${bytes(size)}, ${plural(reports, "report")}`,
      style: { height: `${(100 * size) / most}%` },
    }),
  );
  return [
    h("div.strip", { style: { gridTemplateColumns: `repeat(${stripSlots}, 1fr)` } }, bars),
    h(
      "div.axis",
      h("span", number(slots[0]?.slot)),
      h("span", `tallest ${bytes(most > 1 ? most : 0)}`),
      h("span", number(slots.at(-1)?.slot)),
    ),
  ];
}

function chainTable({ chains, lag_limit }, nodes) {
  const most = Math.max(...chains.map((chain) => chain.calls_per_second ?? 0), 1);
  const meter = (share, tone = "") =>
    h(`span.meter.${tone}`, h("i", { style: { width: `${Math.min(share, 1) * 100}%` } }));
  return table(
    ["Chain", ">Calls a second", ">Lag in slots", ">Open legs", "Executors", "State"],
    chains.map((chain) => {
      const executors = nodes(`executor:${chain.name}:`);
      return [
        chainLink(chain.name),
        [number(chain.calls_per_second), meter((chain.calls_per_second ?? 0) / most)],
        [number(chain.lag_slots), meter(chain.lag_slots / lag_limit, chain.lagging ? "bad" : "")],
        chain.open_legs > 0 ? tag("provisional", number(chain.open_legs)) : number(chain.open_legs),
        dots(executors),
        chainState(chain),
      ];
    }),
  );
}

const roles = { "sequencer:": "Sequencers", "storage:": "Storage", "executor:": "Executors" };

const answering = (nodes) => nodes.filter((node) => node.answering).length;

function dots(nodes) {
  const dot = ({ name, answering }) =>
    h(`i.${answering ? "up" : "down"}`, { title: `${name} ${answering ? "answers" : "is silent"}` });
  return h("span.dots", nodes.map(dot));
}

function role(title, nodes) {
  const all = answering(nodes) === nodes.length;
  return [
    h("span", title),
    dots(nodes),
    h(`span.number.${all ? "dim" : "alarm"}`, `${answering(nodes)} of ${nodes.length}`),
  ];
}
