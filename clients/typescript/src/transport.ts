import { platform } from "#platform";
import { Code, ConnectError, type Interceptor, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";

import { HarborlineError } from "./errors.js";
import { RefusalSchema } from "./gen/harborline/v1/gateway_pb.js";
import { maxReplyBytes } from "./platform/platform.js";

/** Refuses a key that no header can hold. The platform's error would quote it, and pass for an outage. */
export function checkApiKey(apiKey = ""): void {
  if (/[^ -~]/.test(apiKey.trim())) {
    throw new HarborlineError(
      "malformed",
      "the API key has a line break, or another character that is not printable ASCII",
    );
  }
}

/** In a page, a URL may be relative. */
export const absolute = (url: string): URL => new URL(url, (globalThis as { location?: Location }).location?.href);

/** Reports whether what is sent to a URL is safe from others on the way. */
export function isPrivate(url: string): boolean {
  const { protocol, hostname } = absolute(url);
  return protocol === "https:" || /^(localhost|\[::1\]|127(\.\d+){3})$/.test(hostname);
}

export const keyInTheClear = (url: string) => ({
  code: "unauthorized",
  message: `${url} has no TLS, so the API key is not sent to it`,
});

const listeners = new WeakMap<AbortSignal, (bytes: number) => void>();

/** Has the default transport tell of each piece of a reply, for the calls that take this signal. */
export function onBytes(signal: AbortSignal, listener: (bytes: number) => void): void {
  listeners.set(signal, listener);
}

/** Connect over HTTP. It follows no redirect, so that a gateway cannot send the client, or its key, elsewhere. */
export function defaultTransport(baseUrl: string, apiKey?: string): Transport {
  const authorize: Interceptor = (next) => (request) => {
    if (!isPrivate(request.url)) {
      const value = keyInTheClear(baseUrl);
      throw new ConnectError(value.message, Code.Unauthenticated, {}, [{ desc: RefusalSchema, value }]);
    }
    request.header.set("Authorization", `Bearer ${apiKey?.trim() ?? ""}`);
    return next({ ...request, url: absolute(request.url).href }); // fetch would go by the page's <base>
  };
  const through = (reply: Reply) =>
    createConnectTransport({
      baseUrl,
      useBinaryFormat: true,
      interceptors: apiKey ? [authorize] : [],
      fetch: (input, init) => reply.fetch(input as string, init),
    });
  return {
    unary: (method, signal, ...rest) => through(new Reply(signal)).unary(method, signal, ...rest),
    async stream(method, signal, ...rest) {
      const reply = new Reply(signal);
      const response = await through(reply).stream(method, signal, ...rest);
      return { ...response, message: reply.eachOf(response.message) };
    },
  };
}

/** One call's reply. It bounds the unpacked size of each message, and ends with the call's signal. */
class Reply {
  /** Since the last whole message. */
  #bytes = 0;

  constructor(private readonly caller: AbortSignal | undefined) {}

  async fetch(url: string, init: RequestInit = {}): Promise<Response> {
    const response = await platform.fetch(url, init);
    const reader = (response.body as ReadableStream<Uint8Array> | null)?.getReader();
    if (!reader) return response;
    const hangUp = () => void reader.cancel().catch(() => undefined);
    init.signal?.addEventListener("abort", hangUp, { once: true });
    const pull = async (out: ReadableStreamDefaultController<Uint8Array>) => {
      const { done, value } = await reader.read();
      init.signal?.throwIfAborted();
      if (done) {
        out.close();
      } else if ((this.#bytes += value.length) > maxReplyBytes) {
        hangUp();
        throw new Error(`the reply has over ${maxReplyBytes} bytes`);
      } else {
        if (this.caller) listeners.get(this.caller)?.(value.length);
        out.enqueue(value);
      }
    };
    return new Response(new ReadableStream({ pull, cancel: hangUp }, { highWaterMark: 0 }), response);
  }

  async *eachOf<T>(messages: AsyncIterable<T>): AsyncGenerator<T> {
    for await (const message of messages) {
      this.#bytes = 0;
      yield message;
    }
  }
}
