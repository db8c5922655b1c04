import type { Query } from "./answers.js";
import { encode, ownBytes, toUtf8, uint } from "./codec.js";
import { checkSize } from "./copy.js";
import { HarborlineError, must } from "./errors.js";
import { toJsonBytes } from "./json.js";
import { covers } from "./losses.js";
import type { Network } from "./network.js";
import type { ReadOptions } from "./options.js";
import type { Expectation } from "./proof/read.js";
import { modes, type Read } from "./stream/frames.js";
import * as wire from "./wire.js";

const maxQueries = 1024;

/** Throws unless it could be a slot. */
export function slotOf(slot: number): bigint {
  encode(uint, slot);
  return BigInt(slot);
}

/** Copies a query, so that its caller may change it while it waits to be sent. */
export const ownQuery = ({ chain, name, args }: Query): Query => ({ chain, name, args: ownBytes(toJsonBytes(args)) });

/** Throws if they contradict each other. */
export function checkReadOptions(options: ReadOptions): ReadOptions & { provisional: boolean } {
  const { verify = false, provisional = false, atLeast, exactly } = options;
  must(atLeast === undefined || exactly === undefined, "a read is of at least a slot or of exactly one, not both");
  must(
    !provisional || (!verify && (atLeast ?? exactly) === undefined),
    "a provisional read has no chosen slot or proof",
  );
  // Any state is at least that of slot 0, so such a read would take the stalest.
  return { provisional, atLeast: atLeast === 0 ? undefined : atLeast, exactly };
}

/** Returns a read's request, and what its answer is held to. By default that is no older than the slot seen. */
export function planRead(network: Network, queries: Query[], options: ReadOptions, seen: number): [Read, Expectation] {
  const { provisional, atLeast, exactly } = checkReadOptions(options);
  must(queries.length > 0, "a read needs a query");
  must(queries.length <= maxQueries, `a read has at most ${maxQueries} queries`);
  const asked = queries.map(({ chain, name, args }) => ({
    chain: network.chain(chain).id,
    query: name,
    args: toJsonBytes(args),
  }));
  for (const { query, args } of asked) checkSize(`the query ${query}`, args.length, wire.maxQueryBytes);
  const questions = asked.map(({ chain, query, args }) => ({
    chain,
    digest: wire.question.digest({ query: toUtf8(query), args }),
  }));
  const taken = asked.flatMap(({ chain }) => network.takebacks(chain));
  if (exactly !== undefined && covers(taken, exactly)) {
    throw new HarborlineError(
      "slot_too_old",
      `a chain has run slot ${exactly} again, so no state of it can be verified`,
    );
  }
  const chosen =
    exactly ?? (atLeast === undefined ? undefined : Math.max(atLeast, ...taken.map(({ through }) => through + 1)));
  const request = { mode: provisional ? modes.provisional : modes.final, slot: chosen ?? 0, questions: asked };
  if (chosen !== undefined) {
    slotOf(chosen);
    request.mode = exactly === undefined ? modes.atLeast : modes.exactly;
  }
  const recent = chosen === undefined;
  return [
    request,
    { questions, least: chosen ?? seen, most: exactly ?? Infinity, recent, ...(recent && { seenIn: network.era }) },
  ];
}
