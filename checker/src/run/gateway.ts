// The API as Connect JSON, with no retry, failover or verification between the network and the record.
import http from "node:http";
import https from "node:https";
import { attestationOf } from "../liar/canonical.js";
import type { Failure, Outcome, Place, Stage } from "../record.js";
import { now } from "../record.js";

// Under the gateway's 1,024 connections for one address. Idle ones are dropped before the gateway would.
const pool = { keepAlive: true, maxSockets: 900, timeout: 60_000 };
const agents = { http: new http.Agent(pool), https: new https.Agent(pool) };

const END_OF_STREAM = 2;
const ENVELOPE_BYTES = 5;

interface ConnectError {
  code?: string;
  message?: string;
  details?: { type: string; debug?: { code?: string; chain?: string; retryAfterMs?: number } }[];
}

export function envelope(request: object): Buffer {
  const message = Buffer.from(JSON.stringify(request));
  const whole = Buffer.concat([Buffer.alloc(ENVELOPE_BYTES), message]);
  whole.writeUInt32BE(message.length, 1);
  return whole;
}

/** Yields a stream's messages. The last is the protocol's own, and has the error if there is one. */
export async function* unwrap<T>(chunks: AsyncIterable<unknown>): AsyncGenerator<{ last: boolean; body: T }> {
  let pending = Buffer.alloc(0);
  for await (const chunk of chunks) {
    pending = Buffer.concat([pending, chunk as Buffer]);
    while (pending.length >= ENVELOPE_BYTES && pending.length >= ENVELOPE_BYTES + pending.readUInt32BE(1)) {
      const end = ENVELOPE_BYTES + pending.readUInt32BE(1);
      const body = JSON.parse(pending.subarray(ENVELOPE_BYTES, end).toString()) as T;
      yield { last: pending[0] === END_OF_STREAM, body };
      pending = pending.subarray(end);
    }
  }
}

export function keyFor(url: string): { authorization?: string } {
  const key = process.env.HARBORLINE_API_KEY;
  return key && url.startsWith("https:") ? { authorization: `Bearer ${key}` } : {};
}

/** Protobuf's JSON leaves out zeros, and writes 64-bit integers as strings. */
export type Slot = string | undefined;
export const slotOf = (slot: Slot): number => Number(slot ?? 0);

interface RawPlace {
  slot?: string;
  batch?: number;
}
export interface RawOutcome {
  id?: string;
  chain?: string;
  place?: RawPlace;
  slot?: string;
  reason?: { cause?: string; code?: string; detail?: string };
  culprit?: string;
  result?: unknown;
  events?: unknown[];
  signer?: string;
  method?: string;
  signedAttestation?: string;
}
export interface RawWords {
  signedAbsences?: string[];
  logProofs?: { chainId: number }[];
}
export interface RawProgress {
  progress: RawWords &
    Pick<RawOutcome, "place" | "reason" | "culprit"> & {
      id: string;
      stage: string;
      finalHeader?: string;
      outcomes?: RawOutcome[];
    };
}

export const wordsOf = ({ signedAbsences, logProofs }: RawWords): Pick<Stage, "absences" | "byLog"> => ({
  absences: signedAbsences?.length,
  byLog: logProofs?.map(({ chainId }) => chainId),
});

const placeOf = (place?: RawPlace): Place => ({ slot: slotOf(place?.slot), batch: place?.batch ?? 0 });

export function outcomeOf(raw: RawOutcome): Outcome {
  const { id = "", chain = "", place, slot, reason, culprit, result, events, signer, method = "" } = raw;
  const call = signer ? { signer, method } : undefined;
  const cause = reason?.cause ?? "";
  return {
    id,
    chain,
    place: placeOf(place),
    slot: slotOf(slot),
    cause,
    code: reason?.code,
    detail: cause === "conflict" ? reason?.detail : undefined,
    culprit,
    result,
    events,
    call,
  };
}

export function stageOf({ progress }: RawProgress): Stage {
  const { id, stage, place, reason, culprit, outcomes = [] } = progress;
  const ahead = ({ signedAttestation = "" }) => attestationOf(Buffer.from(signedAttestation, "base64")).ahead;
  return {
    at: now(),
    id,
    stage: stage.replace("STAGE_", "").toLowerCase() as Stage["stage"],
    place: placeOf(place),
    outcomes: outcomes.map((outcome) => outcomeOf({ ...outcome, id, place })),
    cause: reason?.cause,
    culprit,
    ahead: outcomes.some(ahead) || undefined,
    ...wordsOf(progress),
  };
}

function failureOf({ code: status, message = "", details }: ConnectError, headers: http.IncomingHttpHeaders): Failure {
  const code = headers["harborline-code"]?.toString();
  const detail = details?.find(({ type }) => type === "harborline.v1.Refusal")?.debug;
  const retryAfter = "retry-after" in headers;
  const detailAgrees = detail?.code === code && (detail?.retryAfterMs ?? 0) > 0 === retryAfter;
  return { code, status, message, retryAfter, chain: detail?.chain, detailAgrees };
}

const lost = (error: unknown): Failure => ({ message: String(error) });

export type Reply<T> = { body: T; error?: undefined } | { body?: undefined; error: Failure };

export class Gateway {
  constructor(
    readonly index: number,
    public url: string,
  ) {}

  #post(method: string, type: string, body: Buffer, silenceMs: number): Promise<http.IncomingMessage> {
    const secure = this.url.startsWith("https:");
    const headers = { "content-type": type, ...keyFor(this.url) };
    const options = { method: "POST", headers, agent: secure ? agents.https : agents.http };
    return new Promise((resolve, reject) => {
      const url = `${this.url}/harborline.v1.GatewayService/${method}`;
      const request = (secure ? https : http).request(url, options, resolve);
      request.setTimeout(silenceMs, () => request.destroy(new Error("silence")));
      request.on("error", reject).end(body);
    });
  }

  async call<T>(method: string, request: object, silenceMs = 8000): Promise<Reply<T>> {
    let response: http.IncomingMessage;
    const chunks: Buffer[] = [];
    try {
      response = await this.#post(method, "application/json", Buffer.from(JSON.stringify(request)), silenceMs);
      for await (const chunk of response) chunks.push(chunk as Buffer);
    } catch (error) {
      return { error: lost(error) };
    }
    const body: unknown = JSON.parse(Buffer.concat(chunks).toString());
    return response.statusCode === 200
      ? { body: body as T }
      : { error: failureOf(body as ConnectError, response.headers) };
  }

  /** Yields each message of a server stream, and last its error if it has one. */
  async *stream<T>(method: string, request: object, silenceMs = 8000): AsyncGenerator<Reply<T>, void> {
    let ended = false;
    try {
      const response = await this.#post(method, "application/connect+json", envelope(request), silenceMs);
      for await (const { last, body } of unwrap<T>(response)) {
        ended = last;
        if (!ended) {
          yield { body };
          continue;
        }
        const { error, metadata = {} } = body as { error?: ConnectError; metadata?: Record<string, string[]> };
        const trailers = Object.entries(metadata).map(([name, values]) => [name.toLowerCase(), values] as const);
        if (error) yield { error: failureOf(error, Object.fromEntries(trailers)) };
      }
      if (!ended) throw new Error("the stream was cut short");
    } catch (error) {
      if (!ended) yield { error: lost(error) };
    }
  }
}
