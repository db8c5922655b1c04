// The API as Connect JSON, with no retry, failover or verification between the network and the record.
import http from "node:http";
import https from "node:https";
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
  reason?: { cause?: string; code?: string };
  culprit?: string;
  result?: unknown;
  events?: unknown[];
}
export interface RawProgress {
  progress: { id: string; stage: string; place?: RawPlace; outcomes?: RawOutcome[] };
}

const placeOf = (place?: RawPlace): Place => ({ slot: slotOf(place?.slot), batch: place?.batch ?? 0 });

export function outcomeOf({ id = "", chain = "", place, slot, reason, culprit, result, events }: RawOutcome): Outcome {
  const cause = reason?.cause ?? "";
  return { id, chain, place: placeOf(place), slot: slotOf(slot), cause, code: reason?.code, culprit, result, events };
}

export function stageOf({ progress: { id, stage, place, outcomes = [] } }: RawProgress): Stage {
  return {
    at: now(),
    id,
    stage: stage.replace("STAGE_", "").toLowerCase() as Stage["stage"],
    place: placeOf(place),
    outcomes: outcomes.map((outcome) => outcomeOf({ ...outcome, id, place })),
  };
}

function failureOf({ code: status, message = "" }: ConnectError, headers: http.IncomingHttpHeaders): Failure {
  const code = headers["harborline-code"]?.toString();
  return { code, status, message, retryAfter: "retry-after" in headers };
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
    const key = process.env.HARBORLINE_API_KEY;
    const headers = { "content-type": type, ...(key && secure ? { authorization: `Bearer ${key}` } : {}) };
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
    const message = Buffer.from(JSON.stringify(request));
    const envelope = Buffer.concat([Buffer.alloc(ENVELOPE_BYTES), message]);
    envelope.writeUInt32BE(message.length, 1);
    let pending = Buffer.alloc(0);
    let ended = false;
    try {
      for await (const chunk of await this.#post(method, "application/connect+json", envelope, silenceMs)) {
        pending = Buffer.concat([pending, chunk as Buffer]);
        while (pending.length >= ENVELOPE_BYTES && pending.length >= ENVELOPE_BYTES + pending.readUInt32BE(1)) {
          const end = ENVELOPE_BYTES + pending.readUInt32BE(1);
          const body: unknown = JSON.parse(pending.subarray(ENVELOPE_BYTES, end).toString());
          ended = pending[0] === END_OF_STREAM;
          pending = pending.subarray(end);
          if (!ended) {
            yield { body: body as T };
            continue;
          }
          const { error, metadata = {} } = body as { error?: ConnectError; metadata?: Record<string, string[]> };
          const trailers = Object.entries(metadata).map(([name, values]) => [name.toLowerCase(), values] as const);
          if (error) yield { error: failureOf(error, Object.fromEntries(trailers)) };
        }
      }
      if (!ended) throw new Error("the stream was cut short");
    } catch (error) {
      if (!ended) yield { error: lost(error) };
    }
  }
}
