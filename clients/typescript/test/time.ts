import type { TestContext } from "node:test";

import { Key } from "../src/crypto.js";

/** Puts a test on a simulated clock. The result waits for some work, or fails once so much of that time has passed. */
export function simulateTime(t: TestContext): <T>(work: Promise<T>, withinMs: number) => Promise<T> {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"], now: Date.now() });
  const born = Date.now();
  t.mock.method(performance, "now", () => Date.now() - born);
  // Cryptography on other threads takes real time, in which the simulated clock stands.
  let busy = 0;
  const counted = <T>(work: Promise<T>) => (busy++, work.finally(() => busy--));
  for (const name of ["verify", "importKey"] as const) {
    const real = crypto.subtle[name].bind(crypto.subtle) as (...args: unknown[]) => Promise<unknown>;
    t.mock.method(crypto.subtle, name, (...args: unknown[]) => counted(real(...args)));
  }
  // eslint-disable-next-line @typescript-eslint/unbound-method -- it is called with its key
  const { signAsync } = Key.prototype;
  t.mock.method(Key.prototype, "signAsync", function (this: Key, digest: string) {
    return counted(signAsync.call(this, digest));
  });
  return async (work, withinMs) => {
    const state = { over: false };
    const end = () => (state.over = true);
    work.then(end, end);
    for (const began = Date.now(); ;) {
      await new Promise(setImmediate);
      if (state.over) return work;
      if (Date.now() - began > withinMs) throw new Error(`it did not end within ${withinMs} ms`);
      if (busy === 0) t.mock.timers.tick(10);
    }
  };
}

export const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
