// Routes by the URL's fragment, and keeps the page fresh at the pace that the gateway sets.

import { accountPage } from "./account.js";
import { h } from "./dom.js";
import { overviewPage } from "./overview.js";
import { empty, tag } from "./parts.js";
import { isSettled, submissionPage } from "./submission.js";

const retryMs = 3000;
const requestLifeMs = 10_000;
const [page, connection, network, search] = ["page", "connection", "network", "search"].map((id) =>
  document.getElementById(id),
);

/** Says what to fetch, and what to do with it. Show returns whether the page may still change. */
function route() {
  const [, kind, hex, only = "", before = ""] =
    /^#\/(search|submission|account)\/([0-9a-f]{64})(?:@([\w-]+))?(?:\/([\d.-]+))?$/.exec(location.hash) ?? [];
  if (!kind) return { path: "overview", show: showOverview };
  if (kind === "account") {
    const path = `accounts/${hex}${only || before ? `?chain=${only}&before=${before}` : ""}`;
    return { path, show: (data) => draw(accountPage(hex, { only, before }, data), false) };
  }
  const show = (data) => {
    if (kind === "submission") return draw(submissionPage(hex, data), !isSettled(data));
    // Ids and accounts look alike, so what no chain knows as an id is taken for an account.
    location.replace(`#/${data.found || data.unread ? "submission" : "account"}/${hex}`);
    return false;
  };
  return { path: `submissions/${hex}`, show };
}

function showOverview(data) {
  network.textContent = data.network;
  draw(overviewPage(data), true);
  if (!data.ready) connection.replaceChildren(tag("bad", "no new slots"));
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
  const { path, show } = route();
  page.replaceChildren(empty("Loading…"));
  for (let drawn = false; mine === visit; await visible()) {
    let waitMs = retryMs;
    try {
      const response = await fetch(`explorer/${path}`, { signal: AbortSignal.timeout(requestLifeMs) });
      const data = await response.json();
      if (mine !== visit) return;
      waitMs = Math.max(Number(response.headers.get("Refresh-After-Ms")), response.ok ? 0 : retryMs);
      if (!response.ok) throw new Error(data.error ?? data.message);
      if (!show(data)) return;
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
