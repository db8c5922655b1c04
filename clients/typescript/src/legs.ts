// What ties a leg to its header, and a signature to both. Nodes make the same checks.

import { verify, verifyFast } from "./crypto.js";
import { HarborlineError } from "./errors.js";
import type { Network } from "./network.js";
import { kindOf, verifyEthereum, verifyPasskey } from "./signers.js";
import { typedDigest, typedLegDigest } from "./typed.js";
import * as wire from "./wire.js";

/** The digest by which a header lists a leg. */
export function legDigest(network: Network, wallets: number | undefined, chain: number, leg: wire.Leg): string {
  return wallets ? typedLegDigest(network.chain(chain), leg) : wire.termsDigest(leg);
}

const walletBit = ({ signer }: wire.Leg, at: number) => (kindOf(signer) === "ethereum" ? 1 << at : 0);

/** The wallets of a header that has these legs. */
export const walletsOf = (legs: wire.Leg[]): number => legs.reduce((bits, leg, at) => bits | walletBit(leg, at), 0);

/** Holds the leg at a position of a header to every rule but its signature. */
export function checkLeg(network: Network, { legs, wallets = 0 }: wire.Header, at: number, leg: wire.Leg): void {
  const malformed = (message: string) => new HarborlineError("malformed", message);
  const listed = legs[at];
  if (!listed || listed.digest !== legDigest(network, wallets, listed.chain, leg)) {
    throw malformed("the legs differ from their digests in the header");
  }
  if ((wallets & (1 << at)) !== walletBit(leg, at)) {
    throw malformed(`the header is wrong about whether a wallet signs leg ${at}`);
  }
  checkSigner(leg);
  if (leg.number && !leg.lane) throw malformed("a leg with a number needs a lane");
  if (leg.assertion && kindOf(leg.signer) !== "passkey") throw malformed("only a passkey's leg has an assertion");
  if (leg.account === leg.signer || leg.account === wire.zeroHash) {
    throw malformed("a leg names an account only if that is neither its signer nor all zeros");
  }
}

/** Refuses the key of zeros. Anyone can sign for it, and an application finds it in an account that was never set. */
export function checkSigner({ signer }: wire.Leg): void {
  if (signer === wire.zeroHash) throw new HarborlineError("malformed", "a leg's signer is all zeros");
}

/** Reports whether the signature of one of a header's legs holds. */
export function signedBy(header: wire.Header, id: string, leg: wire.Leg): boolean {
  const { signer, lane, number, assertion, signature } = leg;
  switch (kindOf(signer)) {
    case "ethereum":
      return verifyEthereum(signer, typedDigest(header, id, leg), signature);
    case "passkey":
      return assertion !== undefined && verifyPasskey(signer, wire.inLane(id, lane, number), assertion, signature);
    case "ed25519":
      return verify(signer, wire.inLane(id, lane, number), signature);
  }
}

/** Gives the same answer as signedBy, sooner. */
export async function signedByFast(header: wire.Header, id: string, leg: wire.Leg): Promise<boolean> {
  if (kindOf(leg.signer) !== "ed25519") return signedBy(header, id, leg);
  return verifyFast(leg.signer, wire.inLane(id, leg.lane, leg.number), leg.signature);
}
