// The sponsor of one chain. It gives every user a pass without a real limit, and the rider a scarce one.
import { issuePass } from "@harborline/client";
import type { Draft } from "../record.js";
import { SPONSORED, sponsorOf } from "./plan.js";
import type { Session } from "./session.js";

export const SCARCE = { calls: 2, periodSeconds: 2 };
const PLENTY = { calls: 1e6, periodSeconds: 1 };
const LIFE_MS = 30 * 86_400_000;

export class Sponsor {
  readonly #passes: Map<string, string>;

  constructor({ seed, network, accounts }: Session, rider: string) {
    const [key, common] = [
      sponsorOf(seed),
      { chain: SPONSORED.name, expiry: new Date(Date.now() + LIFE_MS), bytes: 1e9 },
    ];
    const issue = (signer: string) =>
      issuePass(network, key, { ...common, signer, ...(signer === rider ? SCARCE : PLENTY) });
    this.#passes = new Map(accounts.map((signer) => [signer, issue(signer)]));
  }

  passesFor({ legs }: Draft): string[] {
    return legs.flatMap(({ chain, signer }) => (chain === SPONSORED.name ? (this.#passes.get(signer) ?? []) : []));
  }
}
