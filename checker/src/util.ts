import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

export const sha256 = (data: string | Uint8Array): Buffer => createHash("sha256").update(data).digest();

export const range = (count: number): number[] => Array.from({ length: count }, (_, i) => i);

export const sum = (numbers: number[]): number => numbers.reduce((a, b) => a + b, 0);

export function must<T>(value: T | undefined): T {
  if (value === undefined) throw new Error("a value is missing");
  return value;
}

export function groupBy<T>(items: Iterable<T>, key: (item: T) => string): Map<string, T[]> {
  const groups = new Map<string, T[]>();
  for (const item of items) {
    const group = groups.get(key(item));
    if (group) group.push(item);
    else groups.set(key(item), [item]);
  }
  return groups;
}

/** Reports whether the condition came true in time. */
export async function eventually(seconds: number, condition: () => boolean | Promise<boolean>): Promise<boolean> {
  const deadline = performance.now() + seconds * 1000;
  while (!(await condition())) {
    if (performance.now() > deadline) return false;
    await sleep(100);
  }
  return true;
}

export async function inParallel<T>(width: number, items: T[], work: (item: T) => Promise<unknown>): Promise<void> {
  const queue = items.values();
  await Promise.all(
    range(width).map(async () => {
      for (const item of queue) await work(item);
    }),
  );
}

/** A stream of choices that depends on its name alone. */
export class Random {
  #block: Buffer;
  #used = 0;

  constructor(name: string) {
    this.#block = sha256(name);
  }

  /** From 0 up to 1. */
  fraction(): number {
    if (this.#used === this.#block.length) [this.#block, this.#used] = [sha256(this.#block), 0];
    this.#used += 4;
    return this.#block.readUInt32BE(this.#used - 4) / 2 ** 32;
  }

  /** Both ends are included. */
  between(least: number, most: number): number {
    return least + Math.floor(this.fraction() * (most - least + 1));
  }

  chance(probability: number): boolean {
    return this.fraction() < probability;
  }

  pick<T>(items: readonly T[]): T {
    return must(items[this.between(0, items.length - 1)]);
  }

  /** Strongly prefers the first items. */
  skewed<T>(items: readonly T[]): T {
    return must(items[Math.floor(this.fraction() ** 3 * items.length)]);
  }

  /** Distinct items, in a random order. */
  some<T>(items: readonly T[], count = items.length): T[] {
    const rest = [...items];
    return range(count).flatMap(() => rest.splice(this.between(0, rest.length - 1), 1));
  }
}
