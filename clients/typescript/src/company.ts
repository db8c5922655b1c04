// Calls go to their chains' usual gateways, which keeps sections few. But a bundle has to wait while its signer has unsaved calls at
// two gateways (turn.ts), and a busy signer often has. So once that has happened, all calls of that signer go where its last bundle
// went, for as long as it sends bundles. Only speed depends on this.

import type { Gateway } from "./gateways.js";

/** How long after its last bundle a signer's calls stay together. */
const companyForMs = 5_000;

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

  /** Follows the start of a bundle's attempt. */
  noteBundle(signer: string, at: Gateway): void {
    if (this.gatewayOf(signer)) this.begin(signer, at);
  }

  gatewayOf(signer: string): Gateway | undefined {
    const kept = this.#of.get(signer);
    return kept && performance.now() < kept.until ? kept.at : undefined;
  }
}
