// A machine that has lost its processors for a moment is likely to lose them again. So a busy client leaves a gateway that has missed
// a few heartbeats, and stays away for a while. When many gateways stutter, or some are overloaded, the others have no room to spare,
// and none is left. The Go client does the same.

import type { Gateway } from "./gateways.js";

const stutterForMs = 5_000;
/** A client leaves one gateway for that, or one in so many. */
const oneIn = 4;

export class Stutters {
  readonly #until = new WeakMap<Gateway, number>();

  /** Takes a gateway that has just missed its heartbeat, and all that the client uses. */
  note(gateway: Gateway, gateways: Gateway[]): void {
    const now = performance.now();
    this.#until.set(gateway, now + stutterForMs);
    const stuttering = gateways.filter((other) => now < (this.#until.get(other) ?? 0));
    const most = Math.max(Math.floor(gateways.length / oneIn), Math.min(gateways.length - 1, 1));
    const hasRoom = stuttering.length <= most && !gateways.some(({ pauses }) => pauses.lasted(now - stutterForMs));
    if (hasRoom) gateway.leave(now + stutterForMs);
    else for (const other of stuttering) other.leave(0);
  }
}
