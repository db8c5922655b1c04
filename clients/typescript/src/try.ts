// Dry runs, through the query _try that every chain has.

import { base64Decode } from "@bufbuild/protobuf/wire";

import type { DryRun, Query, Snapshot, TriedLeg } from "./answers.js";
import { fromUtf8, isBytes } from "./codec.js";
import { checkingInput, fromRefusal, HarborlineError } from "./errors.js";
import { bytesOfPart, fromJsonBytes, parseParts, stringifyJson } from "./json.js";
import type { Network } from "./network.js";
import { grantsHolds, type Submission } from "./submission.js";
import * as wire from "./wire.js";

/** Makes a verified read, of exactly a slot if one is given. */
export type Read = (queries: Query[], exactly?: number) => Promise<Snapshot>;

type Messages = wire.Header["messages"];
type Amounts = (wire.Header["amounts"][number] & { value: number | bigint })[];
type Tried = Partial<TriedLeg> & {
  sent?: { to: number; data: string | null }[];
  set?: { name: string; value: number | bigint }[];
};

/**
 * Runs each leg alone, and hands the values of open amounts to the others until nothing changes. With discover, it
 * ignores the listed messages, and hands on what each leg sends too.
 */
export async function dryRun(network: Network, read: Read, submission: Submission, discover: boolean): Promise<DryRun> {
  const { body } = submission;
  let messages = discover ? [] : body.header.messages;
  let amounts = amountsIn(body.header, []);
  let slot: number | undefined;
  for (let round = 0; round <= wire.maxMessages + wire.maxAmounts; round++) {
    const snapshot = await read(trials(network, body, messages, amounts, discover), slot);
    const tried = snapshot.readings.map(({ chain, reason, result }) => {
      if (reason) {
        const retryAfterMs = reason.code === "migrating" ? 1000 : 0;
        throw fromRefusal(reason.code, `${chain} refused the dry run: ${reason.detail}`, { chain, retryAfterMs });
      }
      return triedIn(chain, result);
    });
    const sent = discover ? sentBy(body.header, tried) : messages;
    const set = amountsIn(body.header, tried);
    if (stringifyJson([sent, set]) === stringifyJson([messages, amounts])) {
      return show(network, body.header, snapshot, tried, messages);
    }
    [messages, amounts, slot] = [sent, set, snapshot.slot];
  }
  throw new HarborlineError("malformed", "the legs' messages or amounts keep changing one another");
}

/** A leg's result or event that cannot be decoded stays bytes, as in an outcome, and the rest is decoded without it. */
function triedIn(chain: string, answer: unknown): Tried {
  const fields = (value: unknown): Tried => {
    if (typeof value === "object" && value !== null && !Array.isArray(value) && !isBytes(value)) return value;
    throw new Error(`the answer of ${chain} is no dry run`);
  };
  const decoded = (part: unknown) => fromJsonBytes(bytesOfPart(part));
  return checkingInput(() => {
    if (!isBytes(answer)) return fields(answer);
    const { result, events = [], ...rest } = fields(parseParts(answer));
    return {
      ...fields(decoded(rest)),
      result: decoded(result),
      events: events.map(({ name, data }) => ({ name, data: decoded(data) })),
    };
  });
}

function trials(network: Network, body: wire.Body, all: Messages, amounts: Amounts, discover: boolean): Query[] {
  const callOf = ({ method, args }: Pick<wire.Leg, "method" | "args">) => ({ call: fromUtf8(method), args });
  return body.legs.map(({ signer, account, moreCalls = [], ...first }, i) => {
    const { id, name } = network.chain(body.header.legs[i]?.chain ?? 0);
    const messages = all.filter(({ from, to }) => to === id || (from === id && !discover));
    const open = { ...(amounts.length > 0 && { amounts }), ...(id === body.header.decider && { decides: true }) };
    const leg = { signer, account, ...callOf(first), ...(moreCalls.length > 0 && { then: moreCalls.map(callOf) }) };
    return { chain: name, name: "_try", args: { ...leg, messages, discover, ...open } };
  });
}

/** Lists the open amounts, with the values that their setters have given them so far. */
function amountsIn({ legs, amounts }: wire.Header, tried: Tried[]): Amounts {
  return amounts.map((amount) => {
    const set = tried[legs.findIndex(({ chain }) => chain === amount.setter)]?.set;
    return { ...amount, value: set?.find(({ name }) => name === amount.name)?.value ?? 0 };
  });
}

/** A chain speaks for itself alone, whoever it names as the sender. */
function sentBy(header: wire.Header, tried: Tried[]): Messages {
  const sent = header.legs.flatMap(({ chain: from }, i) =>
    (tried[i]?.sent ?? []).map(({ to, data }) => ({ from, to, data: base64Decode(data ?? "") })),
  );
  const stray = sent.find(({ to }) => !header.legs.some(({ chain }) => chain === to));
  if (stray)
    throw new HarborlineError("malformed", `a leg sends a message to chain ${stray.to}, which has no leg here`);
  if (sent.length > wire.maxMessages)
    throw new HarborlineError("malformed", `the legs send over ${wire.maxMessages} messages`);
  return sent;
}

const denied = {
  code: "no_hold",
  detail: "it uses more than counters, which on this contended chain only the deciding leg may",
};

function show(network: Network, header: wire.Header, snapshot: Snapshot, tried: Tried[], messages: Messages): DryRun {
  const name = (chain: number) => network.chain(chain).name;
  const [{ slot }, chains] = [snapshot, header.legs.map(({ chain }) => name(chain))];
  const decider = header.decider === 0 ? null : name(header.decider);
  const legs = chains.map((chain, i): TriedLeg => {
    const { code = "", detail = "", result, events = [], holds = [], shared, fuel = 0 } = tried[i] ?? {};
    const needsHolds = code === "" && holds.length > 0 && chains.length > 1 && chain !== decider;
    const refusal =
      needsHolds && !grantsHolds((other) => network.chain(other), chain, chains) ? denied : { code, detail };
    return { chain, ...refusal, result, events, holds, fuel, ...(shared && { shared }) };
  });
  const failed = legs.filter(({ code }) => code !== "");
  return {
    slot,
    legs,
    // A leg that only missed a message is blamed last, since the leg that should have sent it may have failed first.
    failure: failed.find(({ code }) => code !== "message_mismatch") ?? failed[0],
    messages: messages.map(({ from, to, data }) => ({ from: name(from), to: name(to), data })),
    decider,
  };
}
