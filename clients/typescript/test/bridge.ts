// Serves the stream from the calls Follow, Read and Watch, so that a test can play a gateway one request at a time.

import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";

import { type Client, ConnectError } from "@connectrpc/connect";
import { type WebSocket, WebSocketServer } from "ws";

import { Calls, endingOf } from "../src/carrier.js";
import { decode, encode } from "../src/codec.js";
import { type GatewayService, type Progress, RefusalSchema, Stage } from "../src/gen/harborline/v1/gateway_pb.js";
import type { Network } from "../src/index.js";
import { ReplyWait } from "../src/patience.js";
import { parseCursor } from "../src/proof/cursor.js";
import { groupOfOne } from "../src/proof/ending.js";
import * as frames from "../src/stream/frames.js";
import { placeOf } from "../src/unverified.js";

export function replyWith(news: Partial<frames.Reply>): Uint8Array {
  const lists = { saved: [], provisional: [], groups: [], timings: [], endings: [], answers: [], refused: [], end: [] };
  return encode(frames.reply, { changes: 0, pong: 0, finalHeader: new Uint8Array(), ...lists, ...news });
}

/** Serves on loopback until the test ends, and returns the URL. Without onStream, an upgrade is a plain request. */
export async function serve(
  t: TestContext,
  listener: RequestListener,
  onStream?: (socket: WebSocket, protocols: string) => void,
): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  const streams = onStream && new WebSocketServer({ server, path: "/stream" });
  streams?.on("connection", (socket, { headers }) => onStream?.(socket, headers["sec-websocket-protocol"] ?? ""));
  await once(server, "listening");
  t.after(() => {
    for (const socket of streams?.clients ?? []) socket.terminate();
    server.closeAllConnections();
    server.close();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** A call that fails without a refusal breaks the stream. */
export function bridge(socket: WebSocket, network: Network, rpc: Client<typeof GatewayService>): void {
  const closed = new AbortController();
  const send = (news: Partial<frames.Reply>) => socket.send(replyWith(news));
  const failure = (tag: number) => (error: unknown) => {
    const [refusal] = ConnectError.from(error).findDetails(RefusalSchema);
    if (refusal) send({ refused: [{ refusal, tags: [tag] }] });
    else socket.terminate();
  };
  const follow = async (tag: number, submission: Uint8Array) => {
    for await (const { progress } of rpc.follow({ submission }, closed)) if (progress) send(newsOf(tag, progress));
  };
  const read = async (tag: number, asked: frames.Read) => {
    const life = { signal: closed.signal, onEnd: () => undefined };
    const { readings, finalHeader } = await new Calls(network, rpc).read(asked, life);
    send({ answers: [{ tag, readings }], finalHeader });
  };
  const watch = async (tag: number, { chain, cursor, page, filter }: frames.Watch) => {
    const wait = new ReplyWait(60_000, 60_000);
    wait.stop();
    closed.signal.addEventListener("abort", wait.hangUp);
    const from = { ...parseCursor(cursor), index: page };
    for await (const arrival of new Calls(network, rpc).watch({ chain, from, filter }, wait)) {
      send({ spans: [{ tag, ...arrival }], finalHeader: arrival.finalHeader });
    }
    socket.close();
  };
  socket.on("close", () => closed.abort());
  socket.on("message", (message: Buffer) => {
    const { ping, submits, reads, watching } = decode(frames.request, message);
    if (ping) send({ pong: ping });
    for (const { tag, submission } of submits) follow(tag, submission).catch(failure(tag));
    for (const asked of reads) read(asked.tag, asked).catch(failure(asked.tag));
    for (const asked of watching?.watches ?? []) watch(asked.tag, asked).catch(failure(asked.tag));
  });
}

export function newsOf(tag: number, progress: Progress): Partial<frames.Reply> {
  if (progress.stage !== Stage.FINAL && progress.stage !== Stage.EXPIRED) {
    return { saved: [{ place: placeOf(progress.place), tags: [tag] }] };
  }
  const { claim, finalHeader } = endingOf(progress);
  const groups = progress.outcomes.map((proof) => groupOfOne(proof).group);
  const ending = {
    ...{ tag, timing: 0, absences: claim.signedAbsences },
    outcomes: groups.map((_, group) => ({ group, position: 0 })),
    logProofs: claim.logProofs.map((proof) => ({ ...proof, copy: proof.copy ?? placeOf() })),
  };
  const timings = [{ accepted: 0, sealed: 0, certified: 0, saved: 0, provisional: 0, final: 0 }];
  return { finalHeader, groups, timings, endings: [ending] };
}
