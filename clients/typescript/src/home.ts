// A light client keeps to one gateway, its home, so a network has room for as many as all its gateways together. The first request
// settles which that is, and it changes only when the client has had to turn to another. A busy client gives each chain's
// traffic to that chain's usual gateway.

import type { Gateway } from "./gateways.js";

/** A client is busy for so long after it has made so many requests within a second. */
const [busyRequests, busyForMs] = [50, 60_000];

export class Home {
  /** The home, and then the gateways to turn to. It is empty until it is settled. */
  #preferred: Gateway[] = [];
  #countedSince = -Infinity;
  #requests = 0;
  #busyUntil = -Infinity;

  get isBusy(): boolean {
    return performance.now() < this.#busyUntil;
  }

  /** Orders gateways for any request, with those that are avoided last. It gives nothing while the client is busy, or has no home. */
  order(gateways: Gateway[]): Gateway[] | undefined {
    const now = performance.now();
    if (this.#preferred.length === 0 || now < this.#busyUntil) return undefined;
    const ordered = new Set([...this.#preferred.filter((gateway) => gateways.includes(gateway)), ...gateways]);
    return [...ordered].sort((a, b) => a.penalty(now) - b.penalty(now));
  }

  /** Takes the gateways of a submission or a read, by preference. */
  noteRequest(gateways: Gateway[]): void {
    const now = performance.now();
    if (now - this.#countedSince > 1_000) [this.#countedSince, this.#requests] = [now, 0];
    if (++this.#requests === busyRequests) this.#busyUntil = now + busyForMs;
    this.settle(gateways);
  }

  settle(preferred: Gateway[]): void {
    this.#preferred = preferred;
  }

  /** The order is random too, so that the clients of a gateway that fails do not all turn to the same one. */
  settleAnywhere(gateways: Gateway[]): void {
    if (this.#preferred.length > 0) return;
    for (const [count, gateway] of gateways.entries())
      this.#preferred.splice(Math.floor(Math.random() * (count + 1)), 0, gateway);
  }
}
