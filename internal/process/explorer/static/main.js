// Shows the page that the URL's fragment names, and keeps it fresh at the pace that the gateway sets.

import { directory } from "./directory.js";
import { h, held, update } from "./dom.js";
import { date, empty, tag } from "./parts.js";
import { badLink, route } from "./routes.js";

const retryMs = 3000;
const promptMs = 2000;
const requestLifeMs = 10_000;
const [page, connection, network, search] = ["page", "connection", "network", "search"].map((id) =>
  document.getElementById(id),
);

class BadRequest extends Error {}

function draw({ content, live, serving }) {
  update(page.firstChild, content);
  page.classList.remove("stale");
  page.querySelector(":scope > .banner")?.remove();
  network.textContent = directory.name;
  const fresh = page.querySelector(held()) ? tag("warn", "list paused") : tag("good", "live");
  const state = serving ? fresh : tag("bad", "not fully serving");
  connection.replaceChildren(live ? state : "");
}

/** Dims what was drawn at a time, and takes back its word on the network's health. */
function doubt(drawnAt) {
  if (page.classList.contains("stale")) return;
  page.classList.add("stale");
  page.append(
    h("p.banner.warn", h("b", "The gateway has not answered since "), `${date(drawnAt)}. This page is from then.`),
  );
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
  let show;
  page.replaceChildren(empty("Loading…"));
  page.classList.remove("stale");
  for (let drawnAt = 0; mine === visit; await visible()) {
    let waitMs = 0;
    const get = async (path) => {
      const response = await fetch(`explorer/${path}`, { signal: AbortSignal.timeout(requestLifeMs) });
      const data = await response.json();
      if (mine !== visit) throw new Error("the page has been left");
      waitMs = Math.max(waitMs, Number(response.headers.get("Refresh-After-Ms")));
      if (response.status === 400) throw new BadRequest(data.error);
      if (!response.ok) throw new Error(data.error ?? data.message);
      return data;
    };
    const slow = setTimeout(() => {
      if (mine !== visit) return;
      if (connection.querySelector(".good")) connection.replaceChildren(tag("warn", "waiting"));
      if (drawnAt && page.querySelector(".health.good")) doubt(drawnAt);
    }, promptMs);
    try {
      if (!show) Object.assign(directory, await get("directory"));
      show ??= route(location.hash);
      const view = await show(get);
      if (view.goTo) return location.replace(view.goTo);
      draw(view);
      if (!drawnAt) scrollTo(0, history.state?.scrollY ?? 0);
      if (!view.again) return;
      drawnAt = Date.now();
    } catch (error) {
      if (mine !== visit) return;
      if (error instanceof BadRequest) return draw(badLink(h("code", error.message)));
      waitMs = Math.max(waitMs, retryMs);
      connection.replaceChildren(tag("bad", "not live"));
      if (drawnAt) doubt(drawnAt);
      else
        page.replaceChildren(h("p.empty", "The gateway cannot answer yet. Trying again. ", h("code", error.message)));
    } finally {
      clearTimeout(slow);
    }
    await sleep(waitMs);
  }
}

search.addEventListener("submit", (event) => {
  event.preventDefault();
  const subject = search.subject.value.trim();
  const fragment = `#/search/${encodeURIComponent(subject)}`;
  if (location.hash === fragment) follow();
  else if (subject) location.hash = fragment;
  search.reset();
});
// A page is drawn too late for the browser to restore its place after "Back".
history.scrollRestoration = "manual";
addEventListener("click", () => history.replaceState({ scrollY }, ""), { capture: true });
addEventListener("hashchange", follow);
follow();
