// Sponsors' passes, as text. One is no secret, since only the key that it names can use it.

import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";

import { decode, encode } from "./codec.js";
import { type Key, verify } from "./crypto.js";
import { checkingInput, checkKnown, HarborlineError, must } from "./errors.js";
import type { Network } from "./network.js";
import * as wire from "./wire.js";

/** What a pass allows. */
export interface PassTerms {
  chain: string;
  /** The key that signs the legs, whichever account it acts for. */
  signer: string;
  expiry: Date;
  /**
   * The signer may send so many calls and bytes in each period, and also at once. A leg counts as one call, and with the
   * bytes of its submission's header. An abort counts too. Each gateway keeps its own count.
   */
  calls: number;
  bytes: number;
  periodSeconds: number;
}

const prefix = "pass1_";

/** Signs a pass. It counts if the chain's entry in the registry lists the sponsor. */
export function issuePass(network: Network, sponsor: Key, terms: PassTerms): string {
  return checkingInput(() => {
    // What passTerms gave may be issued again, by any sponsor.
    checkKnown("a pass", terms, ["chain", "signer", "expiry", "calls", "bytes", "periodSeconds", "sponsor"]);
    const { signer, expiry, calls, bytes, periodSeconds } = terms;
    must(signer !== wire.zeroHash && expiry.getTime() > 0, "a pass needs a signer and an expiry");
    const isCount = (n: number) => Number.isSafeInteger(n) && n > 0;
    must([calls, bytes, periodSeconds].every(isCount), "a pass's calls, bytes and periodSeconds are positive integers");
    const signed = {
      signer,
      chain: network.chain(terms.chain).id,
      sponsor: sponsor.account,
      expiry: BigInt(expiry.getTime()) * 1000n,
      calls: BigInt(calls),
      bytes: BigInt(bytes),
      periodSeconds,
    };
    const signature = sponsor.sign(wire.pass.digest(signed, network.signingId));
    return prefix + base64Encode(encode(wire.issuedPass, { ...signed, signature }), "url");
  });
}

function decodePass(pass: string) {
  try {
    must(pass.trim().startsWith(prefix), "it lacks the prefix");
    return decode(wire.issuedPass, base64Decode(pass.trim().slice(prefix.length)));
  } catch (cause) {
    const message = `that is not a whole pass, which is one word that starts with ${prefix}`;
    throw new HarborlineError("malformed", message, { cause });
  }
}

/** Returns what a pass allows and who has signed it, if that signature holds on this network. */
export function passTerms(network: Network, pass: string): PassTerms & { sponsor: string } {
  const issued = decodePass(pass);
  const { chain, signer, sponsor, expiry, calls, bytes, periodSeconds, signature } = issued;
  if (!verify(sponsor, wire.pass.digest(issued, network.signingId), signature)) {
    throw new HarborlineError("bad_signature", "the pass has been changed, or is for another network");
  }
  const rate = { calls: Number(calls), bytes: Number(bytes), periodSeconds };
  return { chain: network.chain(chain).name, signer, sponsor, expiry: new Date(Number(expiry / 1000n)), ...rate };
}

/** Returns a submission's legs, each with the last of the passes that is for its chain and signer. */
export function withPasses({ header, legs }: wire.Body, passes: string[]): wire.Leg[] {
  const issued = passes.map(decodePass);
  return legs.map((leg, at) => {
    const pass = issued.findLast(({ chain, signer }) => chain === header.legs[at]?.chain && signer === leg.signer);
    return pass ? { ...leg, pass } : leg;
  });
}
