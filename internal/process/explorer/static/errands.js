// Reads errands from the built-in call and events. Anything of another shape stays JSON.

import { directory } from "./directory.js";
import { h } from "./dom.js";
import { chainLink, date, fact, hexLink } from "./parts.js";
import { fits, parse } from "./payments.js";

const stages = new Map([
  ["_errand", "is placed"],
  ["_errand_done", "is carried"],
  ["_errand_lapsed", "has lapsed"],
  ["_errand_forfeited", "is forfeited, and may have committed on its other chains"],
]);

/** Returns what an event says of an errand, or null. */
export function errandNews({ name, data }) {
  const { id, party } = (stages.has(name) && parse(data)) || {};
  return [id, party].every((hex) => fits(/^[0-9a-f]{64}$/, hex)) ? { stage: stages.get(name), id, party } : null;
}

/** Returns the account that a leg has acted for, if it has carried an errand. Its signer is then only the courier. */
export function partyOf({ method }, outcome) {
  const [first] = outcome?.events ?? [];
  return method === "_errand" && first?.name === "_errand_done" ? errandNews(first)?.party : undefined;
}

/** A long errand is placed in several events, of which this keeps the first. */
export function withoutErrandParts(events) {
  const said = events.map((event) => JSON.stringify(errandNews(event)));
  return events.filter((_, i) => said[i] === "null" || said[i] !== said[i - 1]);
}

/** An errand's id has a history, as an account has. */
export const errandText = ({ stage, id, party }, who) => [hexLink("account", id), " of ", who(party), ` ${stage}`];

/** Returns the facts of a leg that carries an errand, or null. Only a commit shows that its home has placed it. */
export function errandFacts(chain, { method, args }, committed) {
  const { home, party, until, legs } = (method === "_errand" && parse(args)) || {};
  const nameOf = (number) => fits(/^\d+$/, number) && directory.chains[number - 1]?.name;
  if (!nameOf(home) || !fits(/./, party) || !fits(/^\d{1,16}$/, until) || !Array.isArray(legs)) return null;
  const own = legs.find((leg) => nameOf(leg?.chain) === chain)?.calls;
  const methods = Array.isArray(own) ? own.map((step) => step?.call).filter((name) => fits(/./, name)) : [];
  return [
    fact(committed ? "For the party" : "Claims to act for", [h("code", party), " of ", chainLink(nameOf(home))]),
    fact("Errand's end", date(Math.min(until / 1000, 8e15))),
    methods.length > 0 && fact("Errand's calls", h("code", methods.join(", "))),
  ];
}
