// Node's own WebSocket is missing before version 22, and cannot let the process end while it is open. So this uses ws.

import { createPrivateKey, createPublicKey, hash, sign } from "node:crypto";
import type { Socket } from "node:net";
import { uptime } from "node:os";
import { promisify } from "node:util";

import { WebSocket } from "ws";

import { call, connectBy } from "./node/calls.js";
import { dial } from "./node/dial.js";
import { maxReplyBytes, noUpgrade, pkcs8, type Platform } from "./platform.js";

const signInPool = promisify(sign);

export const platform: Platform = {
  sha256: (data) => hash("sha256", data, "hex"),

  signer(seed) {
    const key = createPrivateKey({ key: Buffer.from(pkcs8(seed)), format: "der", type: "pkcs8" });
    return {
      publicKey: Buffer.from(createPublicKey(key).export({ format: "jwk" }).x ?? "", "base64url"),
      sign: (message) => new Uint8Array(sign(null, message, key)),
      signAsync: (message) => signInPool(null, message, key),
    };
  },

  soon: (task) => void setImmediate(task),

  every(ms, task) {
    const timer = setInterval(task, ms).unref();
    return () => clearInterval(timer);
  },

  sinceBootMs: () => uptime() * 1000,

  fetch: call,

  connect(url, protocols, events) {
    const closing = new AbortController();
    let line: Socket | undefined;
    const createConnection = (_: unknown, done: Parameters<typeof connectBy>[1]) => {
      const dialled = dial(new URL(url), { signal: closing.signal, stepped: () => events.stepped?.() });
      connectBy(
        dialled.then((made) => (line = made)),
        done,
      );
    };
    const options = {
      perMessageDeflate: false,
      maxPayload: maxReplyBytes,
      createConnection: createConnection as never,
    };
    const socket = new WebSocket(url, protocols, options);
    socket.on("upgrade", () => line?.unref());
    socket.on("unexpected-response", (_, { statusCode = 0 }) => {
      // A proxy whose gateway is down answers with a server's error.
      const why = statusCode < 500 && statusCode !== 429 ? noUpgrade : "the gateway is down or busy";
      events.closed(`${why} (HTTP status ${statusCode})`);
    });
    socket.on("open", () => events.opened());
    socket.on("message", (data: Buffer) => events.received(new Uint8Array(data.buffer, data.byteOffset, data.length)));
    socket.on("error", ({ message }) => events.closed(message));
    socket.on("close", () => events.closed("the stream broke"));
    return {
      send: (message) => socket.send(message),
      backlog: () => socket.bufferedAmount,
      received: () => line?.bytesRead ?? 0,
      close() {
        closing.abort();
        socket.terminate();
      },
    };
  },
};
