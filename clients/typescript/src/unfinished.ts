// Keeps the readings of the log that were cut short, so that one which outlasts any single call still ends.

import type { Reading } from "./proof/inquest.js";

/** So many are kept, each until it has rested for so long. None gives way to a newer one, or none might ever end. */
const [keptReadings, longestRestMs] = [64, 600_000];

export class Unfinished {
  readonly #kept = new Map<string, { reading: Reading; since: number }>();

  find(key: string): Reading | undefined {
    const now = performance.now();
    for (const [old, { since }] of this.#kept) if (now - since > longestRestMs) this.#kept.delete(old);
    return this.#kept.get(key)?.reading;
  }

  keep(readings: Map<string, Reading>): void {
    for (const [key, reading] of readings) {
      if (this.#kept.has(key) || this.#kept.size < keptReadings)
        this.#kept.set(key, { reading, since: performance.now() });
    }
  }

  /** Drops readings that have ended, also from the map that is given. */
  forget(readings: Map<string, Reading>): void {
    for (const key of readings.keys()) this.#kept.delete(key);
    readings.clear();
  }
}
