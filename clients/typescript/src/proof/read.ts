import type { Snapshot } from "../answers.js";
import { decode } from "../codec.js";
import { must } from "../errors.js";
import { fromJsonBytes } from "../json.js";
import { covers } from "../losses.js";
import type { Network } from "../network.js";
import * as wire from "../wire.js";
import type { Judge } from "./judge.js";
import { type Names, showReason } from "./show.js";

/** What a read asked, and so what its answer is held to. */
export interface Expectation {
  questions: { chain: number; digest: string }[];
  /** A final answer's slot lies within these. */
  least: number;
  most: number;
  /** If set, the era of which least is a slot. A later era may have lost that slot, and is newer anyway. */
  seenIn?: string;
  /** Refuses state that is older than maxAgeMs. */
  recent: boolean;
}

type Signed = wire.Signed<wire.Reading>;
const signedReading = wire.signed(wire.reading);

export async function verifyReadings(judge: Judge, expected: Expectation, encoded: Uint8Array[]): Promise<Snapshot> {
  const all = open(expected, encoded);
  const snapshot = showReadings(judge.network, "final", all);
  const { slot } = snapshot;
  const least = (expected.seenIn ?? judge.tip.era) === judge.tip.era ? expected.least : 0;
  for (const { statement: got } of all) {
    must(!got.provisional && got.slot === slot, "the readings are not all final and of one slot");
    must(least <= slot && slot <= expected.most, "the readings are stale, or of another slot than was asked");
    if (expected.recent) judge.checkRecent(got.time);
    else
      must(
        !covers(judge.network.takebacks(got.chain), slot),
        "the readings are of a slot that the chain has run again",
      );
  }
  await Promise.all(all.map((signed) => judge.check(wire.reading, signed, slot)));
  return snapshot;
}

/** Provisional readings are one executor's word, and are not signed. They are held only to their questions. */
export function provisionalReadings(network: Network, expected: Expectation, encoded: Uint8Array[]): Snapshot {
  return showReadings(network, "provisional", open(expected, encoded));
}

function open({ questions }: Expectation, encoded: Uint8Array[]): Signed[] {
  must(encoded.length === questions.length, "it has the wrong number of readings");
  return encoded.map((data, i) => {
    const signed = decode(signedReading, data);
    const { chain, question } = signed.statement;
    must(chain === questions[i]?.chain && question === questions[i].digest, "a reading answers another question");
    return signed;
  });
}

export function showReadings(network: Names, label: Snapshot["label"], all: Signed[]): Snapshot {
  const readings = all.map(({ statement: got }) => ({
    chain: network.chain(got.chain).name,
    slot: got.slot,
    time: new Date(Number(got.time / 1000n)),
    root: got.root,
    reason: got.reason.cause === 0 ? undefined : showReason(got.reason),
    result: fromJsonBytes(got.result),
  }));
  return { label, slot: Math.min(...readings.map(({ slot }) => slot)), readings };
}
