// Reads payments from the events and arguments of applications with a bank. Anything of another shape stays JSON.

import { directory } from "./directory.js";
import { h } from "./dom.js";
import { chainLink, exact } from "./parts.js";

/** Parses JSON with each number as its digits, so that none is rounded. Text that is no JSON gives null. */
function parse(text) {
  try {
    return JSON.parse(
      text.replace(/"(?:[^"\\]|\\.)*"|(-?\d[\d.eE+-]*)/g, (all, digits) => (digits ? `"${all}"` : all)),
    );
  } catch {
    return null;
  }
}

const fits = (pattern, value) => typeof value === "string" && pattern.test(value);

/** Returns the payment that a chain's "transfer", "send" or "receive" states, or null. */
function paymentOf(kind, chain, fields) {
  const { to, amount, open, chain: number, ...rest } = fields ?? {};
  const sized = open === undefined ? fits(/^\d+$/, amount) : amount === undefined && fits(/./, open);
  if (!fits(/^[0-9a-f]{64}$/, to) || !sized || Object.keys(rest).length > 0) return null;
  const other = fits(/^\d+$/, number) && directory.chains[number - 1]?.name;
  const between = (source, target) => ({ kind, source, target, to, amount, open });
  if (kind === "transfer" && number === undefined) return between(chain, chain);
  if (kind === "send" && other) return between(chain, other);
  return kind === "receive" && other ? between(other, chain) : null;
}

export const announcedPayment = (chain, { name, data }) => paymentOf(name, chain, parse(data));

/** Lists what a call's arguments ask to pay. */
export function requestedPayments(chain, payer, { method, args }) {
  const fields = parse(args);
  const sends = Array.isArray(fields?.send) && fields.asset === undefined ? fields.send : []; // an asset is no cash
  const send = ({ all, ...terms }) => paymentOf("send", chain, { to: payer, ...terms });
  return [method === "transfer" && paymentOf(method, chain, fields), ...sends.filter(Boolean).map(send)].filter(
    Boolean,
  );
}

/**
 * Takes events of one submission, each with its `payment` if it is one. It pairs each send with the receive that the
 * other chain has announced, and returns the pairs. One chain's word alone makes no pair.
 */
export function pairUp(events) {
  const receives = new Set(events.filter(({ payment }) => payment?.kind === "receive"));
  const alike = (a, b) => ["source", "target", "to", "amount"].every((field) => a.payment[field] === b.payment[field]);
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
export function paymentText({ kind, source, target, to, amount, open }, who) {
  const way = {
    payment: [", from ", chainLink(source), " to ", chainLink(target)],
    send: [", bound for ", chainLink(target)],
    receive: [", out of ", chainLink(source)],
  };
  return [open ? ["the open amount ", h("code", open)] : h("b", exact(amount)), " to ", who(to), way[kind]];
}
