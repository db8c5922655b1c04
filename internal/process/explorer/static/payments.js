// Reads payments from the events and arguments of applications with a bank. Anything of another shape stays JSON.

import { directory } from "./directory.js";
import { h } from "./dom.js";
import { chainLink, exact } from "./parts.js";

/** Parses JSON with each number as its digits, so that none is rounded. Text that is no JSON gives null. */
export function parse(text) {
  try {
    return JSON.parse(
      text.replace(/"(?:[^"\\]|\\.)*"|(-?\d[\d.eE+-]*)/g, (all, digits) => (digits ? `"${all}"` : all)),
    );
  } catch {
    return null;
  }
}

export const fits = (pattern, value) => typeof value === "string" && pattern.test(value);

/** Returns the payment that a chain's "transfer", "send", "receive", their twins for an asset or a mint states, or null. */
function paymentOf(name, chain, fields) {
  const kind = name.replace(/^asset_/, "");
  const { to, amount, open, asset, chain: number, ...rest } = fields ?? {};
  if (kind === name ? asset !== undefined : !fits(/^\w+@\d+$/, asset)) return null;
  const from = name === "asset_transfer" && fits(/^[0-9a-f]{64}$/, rest.from) && rest.from;
  if (from) delete rest.from;
  const reference = name === "asset_mint" && fits(/^/, rest.reference) && rest.reference;
  if (reference) delete rest.reference;
  const sized = open === undefined ? fits(/^\d+$/, amount) : amount === undefined && fits(/./, open);
  if (!fits(/^[0-9a-f]{64}$/, to) || !sized || Object.keys(rest).length > 0) return null;
  const other = fits(/^\d+$/, number) && directory.chains[number - 1]?.name;
  const between = (source, target) => ({ kind, source, target, from, to, amount, open, asset, reference });
  if ((kind === "transfer" || name === "asset_mint") && number === undefined) return between(chain, chain);
  if (kind === "send" && other) return between(chain, other);
  return kind === "receive" && other ? between(other, chain) : null;
}

export const announcedPayment = (chain, { name, data }) => paymentOf(name, chain, parse(data));

/** Lists what a call's arguments ask to pay. */
export function requestedPayments(chain, payer, { method, args }) {
  const fields = parse(args);
  const sends = Array.isArray(fields?.send) ? fields.send : [];
  const asset = fields?.asset;
  const send = ({ all, ...terms }) =>
    paymentOf(asset === undefined ? "send" : "asset_send", chain, { to: payer, ...terms, asset });
  return [
    /^(transfer|asset_transfer|asset_mint)$/.test(method) && paymentOf(method, chain, fields),
    ...sends.filter(Boolean).map(send),
  ].filter(Boolean);
}

/**
 * Takes events of one submission, each with its `payment` if it is one. It pairs each send with the receive that the
 * other chain has announced, and returns the pairs. One chain's word alone makes no pair.
 */
export function pairUp(events) {
  const receives = new Set(events.filter(({ payment }) => payment?.kind === "receive"));
  const alike = (a, b) =>
    ["source", "target", "to", "amount", "asset"].every((field) => a.payment[field] === b.payment[field]);
  const pairs = [];
  for (const send of events.filter(({ payment }) => payment?.kind === "send")) {
    const receive = [...receives].find((other) => alike(send, other));
    if (receive) pairs.push([send, receive]);
    receives.delete(receive);
  }
  return pairs;
}

/** Returns the events with one of the kind "payment" in the place of each pair. */
export function joinPayments(events) {
  const receiveOf = new Map(pairUp(events));
  const received = new Set(receiveOf.values());
  return events
    .filter((event) => !received.has(event))
    .map((event) => (receiveOf.has(event) ? { ...event, payment: { ...event.payment, kind: "payment" } } : event));
}

/** Says a payment in words. `who` shows an account. */
export function paymentText({ kind, source, target, from, to, amount, open, asset, reference }, who) {
  const way = {
    payment: [", from ", chainLink(source), " to ", chainLink(target)],
    transfer: from && [", from ", who(from)],
    mint: [", newly minted", reference && [" for ", h("code", reference)]],
    send: [", bound for ", chainLink(target)],
    receive: [", out of ", chainLink(source)],
  };
  const size = open ? ["the open amount ", h("code", open), asset && " of"] : h("b", exact(amount));
  return [size, asset && [" ", h("code", asset)], " to ", who(to), way[kind]];
}
