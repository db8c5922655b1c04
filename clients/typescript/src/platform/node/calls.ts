// Makes Node's plain calls. Its own fetch cannot be given a connection, and trusts a kept one that a freeze has outlasted.

import { once } from "node:events";
import { Agent, type ClientRequestArgs, type IncomingMessage, request } from "node:http";
import type { Socket } from "node:net";
import { type Duplex, pipeline, type Readable } from "node:stream";
import { createGunzip } from "node:zlib";

import { dial, type Dialling } from "./dial.js";
import { hostOf, portOf } from "./proxy.js";

/** How long an unused connection is kept. */
const keptMs = 4_000;

type Target = ClientRequestArgs & { url: URL; dialling: Dialling };

class Pool extends Agent {
  readonly #freedAt = new WeakMap<Duplex, number>();

  constructor(protocol: string) {
    super({ keepAlive: true, timeout: keptMs });
    Object.assign(this, { protocol }); // node:http refuses a call whose protocol is not its agent's
  }

  override getName({ url }: Target): string {
    return url.origin;
  }

  override createConnection({ url, dialling }: Target, done?: (error: Error | null, socket: Duplex) => void) {
    connectBy(dial(url, dialling), done);
    return undefined;
  }

  override keepSocketAlive(socket: Duplex): boolean {
    this.#freedAt.set(socket, Date.now());
    super.keepSocketAlive(socket);
    return true;
  }

  /** A thawed process runs before its timers do, and the way may have forgotten its connections by then. */
  dropOld({ origin }: URL): void {
    for (const socket of this.freeSockets[origin] ?? []) {
      if (Math.abs(Date.now() - (this.#freedAt.get(socket) ?? 0)) > keptMs) socket.destroy();
    }
  }
}

/** Answers a createConnection of node:http, which takes no socket with an error. */
export function connectBy(line: Promise<Socket>, done?: (error: Error | null, socket: Duplex) => void): void {
  line.then(
    (socket) => done?.(null, socket),
    (error: unknown) => done?.(error as Error, undefined as never),
  );
}

const pools = new Map(["http:", "https:"].map((protocol) => [protocol, new Pool(protocol)]));

/** Is as much of fetch as Connect needs. */
export async function call(input: string, init: RequestInit): Promise<Response> {
  const [url, signal] = [new URL(input), init.signal ?? undefined];
  const pool = pools.get(url.protocol);
  if (!pool) throw new Error(`${url.protocol} is neither http nor https`);
  const headers = { ...Object.fromEntries(new Headers(init.headers)), host: url.host, "accept-encoding": "gzip" };
  const path = url.pathname + url.search;
  // A runtime that makes its own connections, as Bun 1.3 does, goes by this place.
  const place = { protocol: url.protocol, hostname: hostOf(url), port: portOf(url), path };
  const target: Target = { ...place, url, dialling: { signal }, agent: pool, method: init.method, headers, signal };
  pool.dropOld(url);
  const asked = request(target).end(init.body);
  asked.on("error", () => undefined); // a later one ends the reply too
  const [reply] = (await once(asked, "response", { signal })) as [IncomingMessage];
  const body = reply.headers["content-encoding"] === "gzip" ? pipeline(reply, createGunzip(), () => undefined) : reply;
  const given = Object.entries(reply.headers).map(([name, value]): [string, string] => [name, String(value)]);
  try {
    return new Response(streamOf(body), { status: reply.statusCode, headers: given });
  } catch {
    asked.destroy();
    throw new Error(`the reply has the HTTP status ${reply.statusCode}`);
  }
}

/** Readable.toWeb reads far ahead in Node 20, and can throw after a cancel. */
function streamOf(body: Readable): ReadableStream<Uint8Array> {
  const pieces = body[Symbol.asyncIterator]() as AsyncIterator<Uint8Array, undefined>;
  const pull = async (out: ReadableStreamDefaultController<Uint8Array>) => {
    const { value } = await pieces.next();
    if (value) out.enqueue(new Uint8Array(value.buffer, value.byteOffset, value.length));
    else out.close();
  };
  return new ReadableStream({ pull, cancel: () => void body.destroy() }, { highWaterMark: 0 });
}
