// Calls go to their chains' usual gateways, which keeps sections few. But a bundle has to wait while its signer has unsaved calls at
// two gateways (turn.ts), and a busy signer often has. So once that has happened, all calls of that signer go where its last bundle
// went, for as long as it sends bundles. Only speed depends on this.
//
// A bundle that has waited would go to the gateway that saves last, which is the busiest, and in time all busy signers would follow. So
// if that one is crowded when a signer first waits, its bundle waits for that too, and goes to the one that has least. Later waits move
// nobody apart, since two busy signers that share bundles would then wait for each other at every one.

import type { Gateway } from "./gateways.js";

/** How long after its last bundle a signer's calls stay together. */
const companyForMs = 5_000;

/** A gateway is crowded if it has crowdedTimes the open requests of another, and crowdedBy more. */
const [crowdedTimes, crowdedBy] = [2, 64];

const loadOf = (gateway: Gateway) => gateway.awaitingSilence.size;
const isCrowded = (gateway: Gateway, beside: Gateway) => loadOf(gateway) > crowdedTimes * loadOf(beside) + crowdedBy;

/** Returns the candidate that has least, if one of some gateways is crowded beside it. */
export function reliefOf(gateways: Gateway[], candidates: Gateway[]): Gateway | undefined {
  const [least] = [...candidates].sort((a, b) => loadOf(a) - loadOf(b));
  return least && gateways.some((gateway) => isCrowded(gateway, least)) ? least : undefined;
}

/** The signers whose calls stay together. */
export class Companies {
  readonly #of = new Map<string, { at: Gateway; until: number }>();
  #sweptAt = 0;

  begin(signer: string, at: Gateway): void {
    const now = performance.now();
    if (now - this.#sweptAt > companyForMs) {
      for (const [key, { until }] of this.#of) if (now >= until) this.#of.delete(key);
      this.#sweptAt = now;
    }
    this.#of.set(signer, { at, until: now + companyForMs });
  }

  /** Follows the start of a bundle's attempt. One that has not waited draws nobody into a crowd. */
  noteBundle(signer: string, at: Gateway, hasWaited: boolean): void {
    const kept = this.gatewayOf(signer);
    if (kept) this.begin(signer, !hasWaited && isCrowded(at, kept) ? kept : at);
  }

  gatewayOf(signer: string): Gateway | undefined {
    const kept = this.#of.get(signer);
    return kept && performance.now() < kept.until ? kept.at : undefined;
  }
}
