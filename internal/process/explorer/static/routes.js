// Says what each fragment of the URL shows. A route fetches its data with `get`, and returns a view: either `goTo`, a
// fragment to show instead, or `content`, which is fetched anew if `again` is set. `live` says that all of it is fresh.

import { accountPage, hasHistory, undecidedPage } from "./account.js";
import { chainPage } from "./chain.js";
import { chainNamed, directory } from "./directory.js";
import { h } from "./dom.js";
import { abortsPage, overviewPage } from "./overview.js";
import { chainLinks, panel } from "./parts.js";
import { walletAccount } from "./signers.js";
import { isSettled, submissionPage } from "./submission.js";

const mark = String.raw`(?:/(\d+(?:\.\d+)*-\d+(?:~[\d_.-]+)*))?`;
const routes = [
  ["", overview],
  ["aborts", () => async (get) => live(abortsPage(await get("aborts")), await get("overview"))],
  [`chain/([^/]+)${mark}`, chain],
  [`account/([0-9a-f]{64})(?:@([^/]+))?${mark}`, account],
  ["submission/([0-9a-f]{64})", submission],
  ["submission/([0-9a-f]{8,63})", shortId],
  ["search/(.+)", search],
];

export function route(fragment) {
  const path = decoded(fragment).replace(/^#?\/?/, "");
  for (const [pattern, make] of routes) {
    const match = new RegExp(`^${pattern}/?$`).exec(path);
    if (match) return make(...match.slice(1));
  }
  return () => badLink(["The explorer has no page at ", h("code", fragment), ". The link may have been cut short."]);
}

function decoded(fragment) {
  try {
    return decodeURIComponent(fragment);
  } catch {
    return fragment;
  }
}

const live = (content, { serving }) => ({ content, live: true, again: true, serving });

export const badLink = (why) => notFound("This link leads nowhere", why);

const notFound = (title, why) => ({
  content: h(
    "div.stack",
    h("div.heading", h("h1", title)),
    h("p.banner.warn", why),
    h("p", "You can search for a chain's name, an account, a wallet's address, or at least 8 digits of an id."),
    h(
      "p",
      "The chains are ",
      chainLinks(
        directory.chains.map(({ name }) => name),
        ", ",
      ),
      ".",
    ),
    h("p", h("a", { href: "#/" }, "To the overview")),
  ),
});

const noChain = (name) => () => notFound("Nothing found", ["No chain is named ", h("code", name), "."]);

function overview() {
  return async (get) => {
    const data = await get("overview");
    return live(overviewPage(data), data);
  };
}

function chain(name, before = "") {
  if (!chainNamed(name)) return noChain(name);
  return async (get) => {
    const [data, all] = await Promise.all([get(`chains/${name}?before=${before}`), get("overview")]);
    return live(chainPage(name, before, data, all), all);
  };
}

function account(hex, only = "", before = "") {
  if (only && !chainNamed(only)) return noChain(only);
  const path = `accounts/${hex}${only || before ? `?chain=${only}&before=${before}` : ""}`;
  return async (get) => {
    const [data, all] = await Promise.all([get(path), get("overview")]);
    return live(accountPage(hex, { only, before }, data, all), all);
  };
}

function submission(hex) {
  return async (get) => {
    const data = await get(`submissions/${hex}`);
    const content = submissionPage(hex, data);
    return isSettled(data) ? { content } : live(content, await get("overview"));
  };
}

function search(text) {
  // What is copied from JSON or from code brings its quotes and its comma.
  const subject = text
    .replace(/["'`“”‘’]|,\s*$/g, "")
    .trim()
    .toLowerCase();
  const hex = /^(?:id:?\s*)?(?:0x)?([0-9a-f]{8,64})(?:…|\.{3})?$/.exec(subject)?.[1];
  if (chainNamed(subject)) return () => ({ goTo: `#/chain/${subject}` });
  if (!hex)
    return () => notFound("Nothing found", [h("code", text), " is no chain's name, and no id, account or address."]);
  if (hex.length === 40) return () => ({ goTo: `#/account/${walletAccount(hex)}` });
  return hex.length === 64 ? idOrAccount(hex) : shortId(hex);
}

/** A search ends at a submission that a chain knows, or at an account with a history. Until then it goes on. */
function idOrAccount(hex) {
  let asAccount; // is read once, so the page is not called live
  return async (get) => {
    const asId = await get(`submissions/${hex}`);
    if (asId.found || asId.unread || asId.scheduled_by) return { goTo: `#/submission/${hex}` };
    asAccount ??= await get(`accounts/${hex}`);
    if (hasHistory(asAccount)) return { goTo: `#/account/${hex}` };
    return { content: undecidedPage(hex, asId, asAccount), again: true };
  };
}

function shortId(digits) {
  return async (get) => {
    const ids = await get(`ids/${digits}`);
    if (ids.length === 1) return { goTo: `#/search/${ids[0]}` };
    if (ids.length === 0) {
      const advice = ". One that no page has lately shown needs all its 64 digits.";
      return notFound("Nothing found", ["No recent id or account begins with ", h("code", digits), advice]);
    }
    const links = ids.map((id) => h("p", h("a.mono", { href: `#/search/${id}` }, id)));
    return { content: panel("Several ids or accounts begin with these digits", false, links) };
  };
}
