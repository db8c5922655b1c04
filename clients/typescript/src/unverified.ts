// Conversions of what is only the gateway's word.

import { toJson } from "@bufbuild/protobuf";
import { ValueSchema } from "@bufbuild/protobuf/wkt";

import type { Place, ProvisionalLeg, Roots, Status } from "./answers.js";
import type * as pb from "./gen/harborline/v1/gateway_pb.js";

export const placeOf = (place?: pb.Place): Place => ({ slot: Number(place?.slot ?? 0), batch: place?.batch ?? 0 });

export function provisionalOf({ chain, reason, result }: pb.ProvisionalLeg): ProvisionalLeg {
  const { cause = "committed", code = "", detail = "" } = reason ?? {};
  return { chain, reason: { cause, code, detail }, result: result && toJson(ValueSchema, result) };
}

export function rootsOf({ answered, sinceSlot, headSlot, openLegs, roots }: pb.ExecutorRoots): Roots | undefined {
  const changes = roots.map(({ slot, root }) => ({ slot: Number(slot), root }));
  return answered ? { since: Number(sinceSlot), head: Number(headSlot), openLegs, roots: changes } : undefined;
}

export function statusOf({ ready, slot, inFlight, chains, nodes }: pb.StatusResponse): Status {
  return {
    ready,
    slot: Number(slot),
    inFlight: Number(inFlight),
    chains: chains.map(({ name, lagSlots, lagging, shed, stateBytes, stateLimitBytes, migration }) => ({
      name,
      lagSlots: Number(lagSlots),
      lagging,
      shed,
      stateBytes: Number(stateBytes),
      stateLimit: Number(stateLimitBytes),
      ...(migration && {
        migration: {
          since: Number(migration.sinceSlot),
          step: migration.step,
          visited: Number(migration.visited),
          left: Number(migration.left),
        },
      }),
    })),
    nodes: nodes.map(({ name, answering }) => ({ name, answering })),
  };
}
