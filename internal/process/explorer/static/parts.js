// What several pages show alike.

import { h } from "./dom.js";

const unknown = "–";

export function number(value) {
  if (value == null) return unknown;
  return value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

export function bytes(count) {
  const power = Math.min(Math.floor(Math.log10(Math.max(count, 1)) / 3), 3);
  return `${number(count / 1000 ** power)} ${["B", "kB", "MB", "GB"][power]}`;
}

export function duration(ms) {
  if (ms == null) return unknown;
  return ms < 1000 ? `${number(ms)} ms` : `${number(ms / 1000)} s`;
}

const dates = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

export const date = (ms) => dates.format(new Date(ms)).replace(/\p{Cf}/gu, ""); // or they would be escaped

export const plural = (count, one, many = `${one}s`) => `${number(count)} ${count === 1 ? one : many}`;

export const tag = (tone, text) => h(`span.tag.${tone}`, text);

export const hexLink = (kind, hex) => h("a.mono", { href: `#/${kind}/${hex}`, title: hex }, hex.slice(0, 10));

export const panel = (title, note, ...content) => h("section.panel", h("h2", title, h("small", note)), content);

export const empty = (text) => h("p.empty", text);

export const exact = (digits) => BigInt(digits).toLocaleString("en-US");

export const fact = (name, value) => [h("dt", name), h("dd", value)];

export const chainLink = (name) => h("a.chain", { href: `#/chain/${name}` }, name);

export const chainLinks = (names, between = " + ") => names.map((name, i) => [i > 0 && between, chainLink(name)]);

export function verdict({ serving, verdict, problems }) {
  const list = problems.map((problem) => h("li", problem));
  if (list.length === 0) return h("div", { hidden: "" }); // holds the place, so that what follows keeps its focus
  return h(`div.banner.health.${serving ? "warn" : "bad"}`, h("b", verdict), h("ul", list));
}

export function chainState({ state, shed }) {
  if (state === "keeping up") return h("span.dim", state);
  if (state === "refusing") return tag("warn", `refusing ${Math.ceil(shed * 100)}%`);
  return tag(state === "degraded" ? "warn" : "bad", state);
}

/** A heading that starts with ">" is of a column of numbers. */
export function table(headings, rows) {
  const cell = (name, i, content) =>
    headings[i].startsWith(">")
      ? h(`${name}.number`, { "data-label": headings[i].slice(1) }, content)
      : h(name, content);
  const head = headings.map((heading, i) => cell("th", i, heading.replace(">", "")));
  const body = rows.map((row) =>
    h(
      "tr",
      row.map((content, i) => cell("td", i, content)),
    ),
  );
  return h("div.scroll", h("table", h("thead", h("tr", head)), h("tbody", body)));
}

export function recentTable(recent) {
  return table(
    ["Id", "Chains", "Outcome", ">Final in"],
    recent.map(({ id, chains, cause, final_ms }) => [
      hexLink("submission", id),
      chainLinks(chains),
      cause === "committed" ? tag("good", "committed") : [tag("bad", "aborted"), " ", h("small", cause)],
      duration(final_ms),
    ]),
  );
}

// Go writes &, < and > in JSON as escapes.
const withoutHTMLEscapes = (string) =>
  string.replace(/\\(?:u00(26|3c|3e)|.)/g, (all, code) => (code ? String.fromCharCode(parseInt(code, 16)) : all));

/** Shows JSON text with spaces after its colons and commas. It is not parsed, so no number is rounded. */
export const json = (text) =>
  h(
    "code",
    text.replace(/"(?:[^"\\]|\\.)*"|([:,])/g, (all, mark) => (mark ? `${mark} ` : withoutHTMLEscapes(all))),
  );
