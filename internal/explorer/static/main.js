// Routes by the URL's fragment, and keeps the page fresh at the pace that the gateway sets.

import { accountPage, hasHistory, undecidedPage } from "./account.js";
import { h } from "./dom.js";
import { overviewPage } from "./overview.js";
import { empty, tag } from "./parts.js";
import { isSettled, submissionPage } from "./submission.js";

const retryMs = 3000;
const requestLifeMs = 10_000;
const [page, connection, network, search] = ["page", "connection", "network", "search"].map((id) =>
  document.getElementById(id),
);

/** Returns what fetches the URL's data with `get`, shows it, and says whether the page may still change. */
function route() {
  const [, kind, hex, only = "", before = ""] =
    /^#\/(search|submission|account)\/([0-9a-f]{64})(?:@([\w-]+))?(?:\/([\d.-]+))?$/.exec(location.hash) ?? [];
  if (!kind) return async (get) => showOverview(await get("overview"));
  if (kind === "search") return searchFor(hex);
  if (kind === "account") {
    const path = `accounts/${hex}${only || before ? `?chain=${only}&before=${before}` : ""}`;
    return async (get) => draw(accountPage(hex, { only, before }, await get(path)), false);
  }
  return async (get) => {
    const data = await get(`submissions/${hex}`);
    return draw(submissionPage(hex, data), !isSettled(data));
  };
}

/** A search ends at a submission that a chain knows, or at an account with a history. Until then it goes on. */
function searchFor(hex) {
  let account; // is read once, so the page is not called live
  return async (get) => {
    const submission = await get(`submissions/${hex}`);
    const isId = submission.found || submission.unread;
    if (!isId) account ??= await get(`accounts/${hex}`);
    const decided = isId || hasHistory(account);
    if (decided) location.replace(`#/${isId ? "submission" : "account"}/${hex}`);
    else draw(undecidedPage(hex, submission, account), false);
    return !decided;
  };
}

function showOverview(data) {
  network.textContent = data.network;
  draw(overviewPage(data), true);
  if (!data.serving) connection.replaceChildren(tag("bad", "not fully serving"));
  return true;
}

// The rows under a person's pointer or focus stay put, so that they can be read and followed.
function draw(content, live) {
  const held = page.querySelector(".steady:hover, .steady:focus-within");
  const scrolled = [...page.querySelectorAll(".scroll")].map(({ scrollTop, scrollLeft }) => [scrollLeft, scrollTop]);
  const focused = document.activeElement;
  if (held) content.querySelector(".steady")?.replaceWith(held);
  page.replaceChildren(content);
  if (held?.contains(focused)) focused.focus({ preventScroll: true });
  page.querySelectorAll(".scroll").forEach((box, i) => box.scrollTo(...(scrolled[i] ?? [0, 0])));
  page.classList.remove("stale");
  connection.replaceChildren(live ? tag("good", "live") : "");
  return live;
}

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function visible() {
  while (document.hidden) {
    await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

let visit = 0;

async function follow() {
  const mine = ++visit;
  const show = route();
  page.replaceChildren(empty("Loading…"));
  for (let drawn = false; mine === visit; await visible()) {
    let waitMs = retryMs;
    const get = async (path) => {
      const response = await fetch(`explorer/${path}`, { signal: AbortSignal.timeout(requestLifeMs) });
      const data = await response.json();
      if (mine !== visit) throw new Error("the page has been left");
      waitMs = Math.max(Number(response.headers.get("Refresh-After-Ms")), response.ok ? 0 : retryMs);
      if (!response.ok) throw new Error(data.error ?? data.message);
      return data;
    };
    try {
      if (!(await show(get))) return;
      drawn = true;
    } catch (error) {
      if (mine !== visit) return;
      connection.replaceChildren(tag("bad", "not live"));
      if (drawn) page.classList.add("stale");
      else
        page.replaceChildren(h("p.empty", "The gateway cannot answer yet. Trying again. ", h("code", error.message)));
    }
    await sleep(waitMs);
  }
}

search.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `#/search/${search.subject.value.trim().toLowerCase().replace("0x", "")}`;
  search.reset();
});
addEventListener("hashchange", follow);
follow();
