// Dry runs, through the query _try that every chain has.

import { base64Decode } from "@bufbuild/protobuf/wire";

import type { DryRun, Query, Snapshot, TriedLeg } from "./answers.js";
import { fromUtf8 } from "./codec.js";
import { refused } from "./errors.js";
import { stringifyJson } from "./json.js";
import type { Network } from "./network.js";
import type { Submission } from "./submission.js";
import * as wire from "./wire.js";

/** Makes a verified read, of exactly a slot if one is given. */
export type Read = (queries: Query[], exactly?: number) => Promise<Snapshot>;

type Messages = wire.Header["messages"];
type Tried = Partial<TriedLeg> & { sent?: { to: number; data: string | null }[] };

/**
 * Runs each leg alone. With discover, it ignores the listed messages, and hands what each leg sends to the others until
 * nothing changes.
 */
export async function dryRun(network: Network, read: Read, submission: Submission, discover: boolean): Promise<DryRun> {
  const { body } = submission;
  let messages = discover ? [] : body.header.messages;
  let slot: number | undefined;
  for (let round = 0; round <= wire.maxMessages; round++) {
    const snapshot = await read(trials(network, body, messages, discover), slot);
    const tried = snapshot.readings.map(({ chain, reason, result }) => {
      if (reason) throw refused("malformed", `${chain} refused the dry run: ${reason.detail}`);
      return result as Tried;
    });
    const sent = discover ? sentBy(body.header, tried) : messages;
    if (stringifyJson(sent) === stringifyJson(messages)) return show(network, snapshot, tried, messages);
    [messages, slot] = [sent, snapshot.slot];
  }
  throw refused("malformed", "the legs' messages keep changing one another, so they must be listed");
}

function trials(network: Network, { header, legs }: wire.Body, all: Messages, discover: boolean): Query[] {
  return legs.map(({ signer, method, args }, i) => {
    const { id, name } = network.chain(header.legs[i]?.chain ?? 0);
    const messages = all.filter(({ from, to }) => to === id || (from === id && !discover));
    return { chain: name, name: "_try", args: { signer, call: fromUtf8(method), args, messages, discover } };
  });
}

/** A chain speaks for itself alone, whoever it names as the sender. */
function sentBy(header: wire.Header, tried: Tried[]): Messages {
  const sent = header.legs.flatMap(({ chain: from }, i) =>
    (tried[i]?.sent ?? []).map(({ to, data }) => ({ from, to, data: base64Decode(data ?? "") })),
  );
  const stray = sent.find(({ to }) => !header.legs.some(({ chain }) => chain === to));
  if (stray) throw refused("malformed", `a leg sends a message to chain ${stray.to}, which has no leg here`);
  if (sent.length > wire.maxMessages) throw refused("malformed", `the legs send over ${wire.maxMessages} messages`);
  return sent;
}

function show(network: Network, { slot, readings }: Snapshot, tried: Tried[], messages: Messages): DryRun {
  const legs = readings.map(({ chain }, i): TriedLeg => {
    const { code = "", detail = "", result, events = [], holds = [], fuel = 0 } = tried[i] ?? {};
    return { chain, code, detail, result, events, holds, fuel };
  });
  const failed = legs.filter(({ code }) => code !== "");
  const name = (chain: number) => network.chain(chain).name;
  return {
    slot,
    legs,
    // A leg that only missed a message is blamed last, since the leg that should have sent it may have failed first.
    failure: failed.find(({ code }) => code !== "message_mismatch") ?? failed[0],
    messages: messages.map(({ from, to, data }) => ({ from: name(from), to: name(to), data })),
  };
}
