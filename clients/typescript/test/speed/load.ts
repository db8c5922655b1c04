// One timed load, in Node or in a page. scripts/client-speed is the same in Go.

import { Client, type Draft, Key } from "../../src/index.js";

export interface Load {
  genesis: string;
  seed: string;
  kind: "small" | "large" | "bundle" | "read";
  inFlight: number;
  seconds: number;
}

export interface Speed {
  perSecond: number;
  medianMs: number;
}

const warmUpMs = 700;

export async function run({ genesis, seed, kind, inFlight, seconds }: Load): Promise<Speed> {
  const [client, key] = [await Client.connect(genesis), Key.fromSeed(seed)];
  const memo = new Uint8Array(kind === "large" ? 200_000 : 0);
  const chains = kind === "bundle" ? ["payments", "points"] : ["payments"];
  const [from, times] = [performance.now() + warmUpMs, [] as number[]];
  const until = from + seconds * 1000;
  const work = async (_: unknown, worker: number) => {
    const to = (worker + 1).toString(16).padStart(64, "0");
    const draft: Draft = {
      legs: chains.map((chain) => ({ chain, method: "transfer", args: { to, amount: 1 }, memo })),
    };
    for (let began = performance.now(); began < until;) {
      if (kind === "read") await client.read([{ chain: "payments", name: "balance", args: { account: to } }]);
      else if (!(await client.submit(client.build(draft, key))).committed) throw new Error("a transfer has aborted");
      const now = performance.now();
      if (now >= from && now < until) times.push(now - began);
      began = now;
    }
  };
  await Promise.all(Array.from({ length: inFlight }, work));
  return { perSecond: times.length / seconds, medianMs: times.sort((a, b) => a - b)[times.length >> 1] ?? 0 };
}
