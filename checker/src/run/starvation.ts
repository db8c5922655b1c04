/** A poll that should take 100 ms shows a stall from here on. */
const STALL_MS = 250;

/** The CPU time that this process has had. */
export function cpuMs(): number {
  const { user, system } = process.cpuUsage();
  return (user + system) / 1000;
}

/**
 * Measures how long the machine keeps this process waiting. Time that it spends computing is no excuse, since the
 * client library runs in it, and a user would wait for that too.
 */
export class Starvation {
  #last: { atMs: number; cpuMs: number };
  #starvedMs = 0;

  constructor(
    private readonly beganMs: number,
    cpuMs: number,
  ) {
    this.#last = { atMs: beganMs, cpuMs };
  }

  /** Takes the clocks at each poll, and returns the starved share of all the time so far. */
  share(atMs: number, cpuMs: number): number {
    this.#starvedMs += Math.max(0, atMs - this.#last.atMs - (cpuMs - this.#last.cpuMs) - STALL_MS);
    this.#last = { atMs, cpuMs };
    return this.#starvedMs && this.#starvedMs / (atMs - this.beganMs);
  }
}
