// Makes Node's connections, for streams and calls alike. No step has a time limit of its own: only the caller gives up.

import { lookup } from "node:dns/promises";
import { once } from "node:events";
import { type IncomingMessage, request } from "node:http";
import { connect, isIP, type Socket } from "node:net";
import { connect as connectTls } from "node:tls";

import { messageOf } from "../../errors.js";
import { hostOf, isSecure, portOf, proxyFor } from "./proxy.js";

/** How long one address is tried alone, as in RFC 8305. */
const headStartMs = 250;

export interface Dialling {
  signal?: AbortSignal | undefined;
  /** Follows each round of the handshakes. */
  stepped?: () => void;
}

/** Connects to a URL's host, through the environment's proxy if there is one, and with TLS if the URL asks for it. */
export async function dial(url: URL, dialling: Dialling): Promise<Socket> {
  const proxy = proxyFor(url);
  const line = await (proxy ? tunnel(proxy, url, dialling) : reach(url, dialling));
  return secured(line, url, dialling);
}

/** Waits for one step of a connection, and ends the connection if that fails. */
async function step<T>(socket: Socket, done: Promise<T>, { stepped }: Dialling): Promise<T> {
  socket.on("error", () => undefined); // whoever uses the socket next is told that it has closed
  try {
    const result = await done;
    stepped?.();
    return result;
  } catch (error) {
    socket.destroy();
    throw error;
  }
}

/** Races a host's addresses. Node's own choice drops each after 250 ms, and so fails on a line that is slower. */
async function reach(url: URL, dialling: Dialling): Promise<Socket> {
  const { signal } = dialling;
  const found = await lookup(hostOf(url), { all: true });
  const rank = (one: (typeof found)[number]) => found.filter(({ family }) => family === one.family).indexOf(one);
  const [tries, sockets]: [Promise<Socket>[], Socket[]] = [[], []];
  let winner: Socket | undefined;
  try {
    for (const { address } of [...found].sort((a, b) => rank(a) - rank(b))) {
      if (winner || signal?.aborted) break;
      const socket = connect({ host: address, port: portOf(url), noDelay: true });
      const own = step(socket, once(socket, "connect", { signal }), dialling).then(() => (winner ??= socket));
      sockets.push(socket);
      tries.push(own);
      await new Promise<void>((next) => {
        const timer = setTimeout(next, headStartMs);
        const end = () => {
          clearTimeout(timer);
          next();
        };
        own.catch(end);
        Promise.any(tries).then(end, end);
      });
    }
    return await Promise.any(tries);
  } catch (cause) {
    signal?.throwIfAborted();
    throw cause instanceof AggregateError ? new Error(cause.errors.map(messageOf).join("; "), { cause }) : cause;
  } finally {
    for (const socket of sockets) if (socket !== winner) socket.destroy();
  }
}

async function secured(socket: Socket, url: URL, dialling: Dialling): Promise<Socket> {
  if (!isSecure(url)) return socket;
  const host = hostOf(url);
  const inner = connectTls({ socket, host, servername: isIP(host) ? undefined : host, ALPNProtocols: ["http/1.1"] });
  await step(inner, once(inner, "secureConnect", { signal: dialling.signal }), dialling);
  return inner;
}

async function tunnel(proxy: URL, url: URL, dialling: Dialling): Promise<Socket> {
  try {
    const socket = await secured(await reach(proxy, dialling), proxy, dialling);
    const path = `${url.hostname}:${portOf(url)}`;
    const user = Buffer.from(decodeURIComponent(`${proxy.username}:${proxy.password}`)).toString("base64");
    const headers = { host: path, ...(proxy.username && { "proxy-authorization": `Basic ${user}` }) };
    const asked = request({ method: "CONNECT", path, headers, createConnection: () => socket }).end();
    asked.on("error", () => undefined); // one may follow the signal
    const accepted = once(asked, "connect", { signal: dialling.signal }).then(([answer]) => {
      const { statusCode = 0 } = answer as IncomingMessage;
      if (statusCode >= 300) throw new Error(`it refuses to connect to ${path} (HTTP status ${statusCode})`);
    });
    await step(socket, accepted, dialling);
    return socket;
  } catch (cause) {
    throw new Error(`the proxy ${proxy.host}: ${messageOf(cause)}`, { cause });
  }
}
