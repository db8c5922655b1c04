import type { MessageInitShape } from "@bufbuild/protobuf";

import type { Query } from "./answers.js";
import { encode, toUtf8, uint } from "./codec.js";
import { must } from "./errors.js";
import type { ReadRequestSchema } from "./gen/harborline/v1/gateway_pb.js";
import { toJsonBytes } from "./json.js";
import type { Network } from "./network.js";
import type { ReadOptions } from "./options.js";
import type { Expectation } from "./proof/read.js";
import * as wire from "./wire.js";

type Request = MessageInitShape<typeof ReadRequestSchema>;

/** Throws unless it could be a slot. */
export function slotOf(slot: number): bigint {
  encode(uint, slot);
  return BigInt(slot);
}

/** Returns a read's request, and what its answer is held to. By default that is no older than the slot seen. */
export function planRead(
  network: Network,
  queries: Query[],
  options: ReadOptions,
  seen: number,
): [Request, Expectation] {
  const { verify = false, provisional = false, atLeast, exactly } = options;
  must(queries.length > 0, "a read needs a query");
  must(atLeast === undefined || exactly === undefined, "a read is of at least a slot or of exactly one, not both");
  must(
    !provisional || (!verify && (atLeast ?? exactly) === undefined),
    "a provisional read has no chosen slot or proof",
  );
  const asked = queries.map((query) => ({ ...query, args: toJsonBytes(query.args) }));
  const request: Request = {
    queries: asked.map(({ chain, name, args }) => ({ chain, name, arguments: { case: "rawArgs", value: args } })),
    sign: !provisional,
    canonicalOnly: true,
  };
  if (provisional) request.state = { case: "provisional", value: true };
  if (atLeast !== undefined) request.state = { case: "atLeastSlot", value: slotOf(atLeast) };
  if (exactly !== undefined) request.state = { case: "exactlySlot", value: slotOf(exactly) };
  const questions = asked.map(({ chain, name, args }) => ({
    chain: network.chain(chain).id,
    digest: wire.question.digest({ query: toUtf8(name), args }),
  }));
  const chosen = exactly ?? atLeast;
  return [request, { questions, least: chosen ?? seen, most: exactly ?? Infinity, recent: chosen === undefined }];
}
