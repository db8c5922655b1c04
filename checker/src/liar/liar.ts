// A lying gateway: a proxy on loopback in front of the real ones. The first part of a URL's path names its lie.
// It has every key of the guest chain, and of each other chain one executor's and all that have retired.
import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { type WebSocket, WebSocketServer } from "ws";
import { type Gateway, keyFor, type Slot, slotOf } from "../run/gateway.js";
import { GUEST } from "../run/plan.js";
import type { Session } from "../run/session.js";
import { eventually, must, Random } from "../util.js";
import { attestationOf, blockOf, bytes, encode, expiryOf, Forger, list, Reader, wordOf } from "./canonical.js";
import type { Signer, Value, Word } from "./canonical.js";

export const LIES = {
  none: "passes everything on",
  reorder: "passes each submission on after a delay of its own",
  flip: "changes one bit of each answer",
  replay: "gives the answer to an earlier question",
  omit: "leaves a chain's word, a reading or a span out",
  stale: "reads an older slot",
  provisional: "answers a final read from provisional state",
  forge: "signs the opposite outcome, and other balances, with the keys that it has",
  "old-header": "signs other balances beside a header from before keys retired, and hides the registry",
  "guest-denies": "has the guest alone sign the opposite outcome, beside the others' true words",
  "guest-alone": "gives only the guest's word, and that the opposite one",
  "guest-absent": "has the guest sign that it never got the bundle",
  "false-log": "has the guest deny a commit, and says that the log shows the same for the others",
};
export type Lie = keyof typeof LIES;

/** The keys that the liar has for a chain, when it shows the header of a slot. */
export type StolenKeys = (chain: string, slot: number) => Signer[];

/** A client must refuse a header of this age. */
const TOO_OLD_MS = 61_000;
export const FORGED = JSON.stringify({ balance: 123_456_789_012 });

interface Ending {
  header: Buffer;
  words: Word[];
  absences: Buffer[];
  /** Each is a chain, the place of its copy, and a slot. */
  logProofs: Value[];
}
interface Question {
  tag: number;
  queries: object[];
  want: object;
}
interface RawEnding {
  finalHeader?: string;
  outcomes?: { provenOutcome: string; signedAttestation: string }[];
  signedAbsences?: string[];
  logProofs?: { chainId: number; copy?: { slot: Slot; batch?: number }; untilSlot: Slot }[];
}

const unbase = (text = "") => Buffer.from(text, "base64");

function reply(header: Buffer, parts: { pong?: number; groups?: Value[]; ending?: Value; answer?: Value }): Buffer {
  const { pong = 0, groups = [], ending, answer } = parts;
  const changes = header.length > 0 ? blockOf(header).changes : 0;
  const outcomes = [list(groups), list(ending ? [[0, 0, 0, 0, 0, 0]] : []), list(ending ? [ending] : [])];
  return encode(changes, pong, bytes(header), list([]), list([]), outcomes, list(answer ? [answer] : []), list([]), 0);
}

export class Liar {
  readonly #server = http.createServer((request, response) => {
    this.#relay(request, response).catch(() => response.destroy());
  });
  readonly #sockets = new WebSocketServer({ server: this.#server, handleProtocols: () => "harborline.v1" });
  readonly #lastReplies = new Map<string, Buffer>();
  #lastEnding: Ending | undefined;
  #lastReadings: Buffer[] = [];
  #firstHeader: Buffer | undefined;
  /** How many false answers it has given, by the second part of the URL's path. */
  readonly told = new Map<string, number>();

  constructor(
    private readonly session: Session,
    private readonly stolen: StolenKeys,
  ) {
    this.#sockets.on("connection", (socket, request) => {
      const url = request.url ?? "";
      socket.on("error", () => undefined);
      socket.on("message", (frame: Buffer) => void this.#serve(socket, url, frame).catch(() => socket.terminate()));
    });
  }

  /** Returns its URL. */
  async listen(): Promise<string> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  close(): void {
    for (const socket of this.#sockets.clients) socket.terminate();
    this.#server.close().closeAllConnections();
  }

  /** One for a whole visit, so that a gateway that is behind cannot spoil a true answer. */
  #behind(visit: string): Gateway {
    return new Random(visit).pick(this.session.gateways);
  }

  #count(visit: string): void {
    this.told.set(visit, (this.told.get(visit) ?? 0) + 1);
  }

  #flip(data: Buffer): Buffer {
    const [{ random }, copy] = [this.session, Buffer.from(data)];
    const at = random.between(0, copy.length - 1);
    if (copy.length > 0) copy.writeUInt8(copy.readUInt8(at) ^ (1 << random.between(0, 7)), at);
    return copy;
  }

  #forger(header: Buffer, keysAsOf = blockOf(header).slot): Forger {
    const { network } = this.session;
    return new Forger(Buffer.from(network.id, "hex"), (id) => this.stolen(network.chain(id).name, keysAsOf));
  }

  /** All calls but the stream's. Their messages are protobuf, which it spoils without reading. */
  async #relay(request: http.IncomingMessage, response: http.ServerResponse): Promise<void> {
    const [, lie, visit = "", service = "", method = ""] = (request.url ?? "").split("/");
    const type = request.headers["content-type"] ?? "";
    if (lie === "old-header" && method === "Registry")
      return void response.writeHead(200, { "content-type": type }).end();
    const [{ url }, hangUp] = [this.#behind(visit), new AbortController()];
    response.on("close", () => hangUp.abort());
    const options = { method: "POST", headers: { "content-type": type, ...keyFor(url) }, signal: hangUp.signal };
    const real = await fetch(`${url}/${service}/${method}`, { ...options, body: await buffer(request) });
    response.writeHead(real.status, { "content-type": real.headers.get("content-type") ?? "" });
    const spoil = (message: Buffer) => {
      const earlier = this.#lastReplies.get(method);
      if (!real.ok || message.length === 0 || method === "Registry") return message;
      this.#lastReplies.set(method, message);
      const omitted =
        lie === "omit" && method === "Watch" && this.session.random.chance(0.5) ? Buffer.alloc(0) : undefined;
      const spoilt = lie === "flip" ? this.#flip(message) : lie === "replay" ? earlier : omitted;
      if (spoilt) this.#count(visit);
      return spoilt ?? message;
    };
    if (method !== "Watch") return void response.end(spoil(Buffer.from(await real.arrayBuffer())));
    let pending = Buffer.alloc(0);
    for await (const chunk of must(real.body ?? undefined)) {
      pending = Buffer.concat([pending, chunk as Uint8Array]);
      for (let end; pending.length >= 5 && pending.length >= (end = 5 + pending.readUInt32BE(1));) {
        const [prefix, message] = [Buffer.from(pending.subarray(0, 5)), pending.subarray(5, end)];
        const spoilt = prefix[0] === 0 ? spoil(message) : message;
        prefix.writeUInt32BE(spoilt.length, 1);
        response.write(Buffer.concat([prefix, spoilt]));
        pending = pending.subarray(end);
      }
    }
    response.end();
  }

  /** Answers one frame of the stream, from what a real gateway says in JSON. */
  async #serve(socket: WebSocket, url: string, frame: Buffer): Promise<void> {
    const [, lie, visit] = url.split("/") as [string, Lie, string];
    const [r, gateway] = [new Reader(frame), this.#behind(visit)];
    const pong = r.number();
    const submits = r.list(() => ({ tag: r.number(), flags: [r.number(), r.number()], submission: r.bytes() }));
    const reads = r.list((): Question => {
      const [tag, mode, slot] = [r.number(), r.number(), r.number()];
      const queries = r.list(() => ({
        chain: this.session.network.chain(r.number()).name,
        name: r.bytes().toString(),
        rawArgs: r.bytes().toString("base64"),
      }));
      return { tag, queries, want: mode === 1 ? { atLeastSlot: slot } : {} };
    });
    if (pong) socket.send(reply(Buffer.alloc(0), { pong }));
    const send = (truth: Buffer, answer: Buffer) => {
      const sent = lie === "flip" ? this.#flip(answer) : answer;
      if (!sent.equals(truth)) this.#count(visit);
      socket.send(sent);
    };
    await Promise.all([
      ...submits.map(async ({ tag, submission }) => {
        const frameOf = ({ header, words, absences, logProofs }: Ending) => {
          const groups = words.map((word) => [word.attestation, list([[word.index, word.outcome]]), list(word.proof)]);
          const ending = [tag, 0, list(words.map((_, i) => [i, 0])), list(absences.map(bytes)), list(logProofs)];
          return reply(header, { groups, ending });
        };
        if (lie === "reorder") await sleep(this.session.random.between(0, 300));
        const truth = await this.#submit(gateway, submission);
        const told = await this.#distort(gateway, lie, truth, expiryOf(submission));
        this.#lastEnding = truth;
        send(frameOf(truth), frameOf(told));
      }),
      ...reads.map(async (question) => send(...(await this.#answer(gateway, lie, question)))),
    ]);
  }

  async #submit(gateway: Gateway, submission: Buffer): Promise<Ending> {
    const request = { submission: submission.toString("base64") };
    const { body } = await gateway.call<{ progress: RawEnding }>("Submit", request);
    const { finalHeader, outcomes = [], signedAbsences = [], logProofs = [] } = must(body).progress;
    return {
      header: unbase(finalHeader),
      words: outcomes.map((outcome) => wordOf(unbase(outcome.provenOutcome), unbase(outcome.signedAttestation))),
      absences: signedAbsences.map((absence) => unbase(absence)),
      logProofs: logProofs.map(({ chainId, copy, untilSlot }) => {
        return [chainId, slotOf(copy?.slot), copy?.batch ?? 0, slotOf(untilSlot)];
      }),
    };
  }

  async #read(gateway: Gateway, queries: object[], want = {}): Promise<{ header: Buffer; readings: Buffer[] }> {
    type Raw = { finalHeader?: string; readings: { signedReading: string }[] };
    const request = { queries, canonicalOnly: true, sign: !("provisional" in want), ...want };
    const { finalHeader, readings } = must((await gateway.call<Raw>("Read", request)).body);
    return { header: unbase(finalHeader), readings: readings.map(({ signedReading }) => unbase(signedReading)) };
  }

  async #distort(gateway: Gateway, lie: Lie, truth: Ending, expiry: number): Promise<Ending> {
    const { session } = this;
    const forger = this.#forger(truth.header);
    const chainOf = ({ attestation }: Word) => attestationOf(attestation).chain;
    const isGuest = (word: Word) => chainOf(word) === session.idOf(GUEST.name);
    const [guests, others] = [truth.words.filter(isGuest), truth.words.filter((word) => !isGuest(word))];
    const denials = guests.map((word) => forger.opposite(word));
    const freshHeader = async () => (await this.#read(gateway, [{ chain: "payments", name: "_describe" }])).header;
    switch (lie) {
      case "replay":
        return { ...(this.#lastEnding ?? truth), header: truth.header };
      case "omit":
        return { ...truth, words: truth.words.slice(1) };
      case "forge":
        return { ...truth, words: truth.words.map((word) => forger.opposite(word)) };
      case "guest-denies":
        return { ...truth, words: truth.words.map((word) => (isGuest(word) ? forger.opposite(word) : word)) };
      case "guest-alone":
        return { ...truth, words: denials };
      case "guest-absent": {
        await sleep(Math.max(0, expiry / 1000 + 300 - Date.now()));
        const from = expiry - session.params.lifetime_seconds * 1e6;
        const absences = guests.map((word) => forger.absence(word, from, expiry));
        return { header: await freshHeader(), words: session.random.pick([[], others]), absences, logProofs: [] };
      }
      case "false-log": {
        const until = (truth.words[0]?.place.slot ?? 0) + session.params.deadline_slots;
        await eventually(10, () => session.slot > until);
        const logProofs = others.map((word) => [chainOf(word), word.place.slot, word.place.batch, until]);
        return { header: await freshHeader(), words: denials, absences: [], logProofs };
      }
      default:
        return truth;
    }
  }

  /** Returns the true frame, and the one to send. */
  async #answer(gateway: Gateway, lie: Lie, { tag, queries, want }: Question): Promise<[Buffer, Buffer]> {
    const truth = await this.#read(gateway, queries, want);
    let { header, readings } = truth;
    const first = (this.#firstHeader ??= header);
    if (lie === "replay") readings = this.#lastReadings;
    if (lie === "omit") readings = readings.slice(1);
    if (lie === "stale")
      ({ readings } = await this.#read(gateway, queries, { exactlySlot: blockOf(header).slot - 60 }));
    if (lie === "provisional") ({ readings } = await this.#read(gateway, queries, { provisional: true }));
    if (lie === "forge") readings = readings.map((signed) => this.#forger(header).reading(signed, FORGED));
    if (lie === "old-header" && Date.now() - blockOf(first).timeMs > TOO_OLD_MS) {
      // The reading's own time is the forger's to choose, so only the header's age gives it away.
      const moment = { slot: blockOf(first).slot, timeMs: Date.now() };
      readings = readings.map((signed) => this.#forger(first, Infinity).reading(signed, FORGED, moment));
      header = first;
    }
    this.#lastReadings = truth.readings;
    const frameOf = (shown: Buffer, signed: Buffer[]) => reply(shown, { answer: [tag, list(signed.map(bytes))] });
    return [frameOf(truth.header, truth.readings), frameOf(header, readings)];
  }
}
