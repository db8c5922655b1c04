import { Code, ConnectError, type Interceptor, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";

import { RefusalSchema } from "./gen/harborline/v1/gateway_pb.js";

/** Reports whether what is sent to a URL is safe from others on the way. */
export function isPrivate(url: string): boolean {
  const { protocol, hostname } = new URL(url);
  return protocol === "https:" || /^(localhost|\[::1\]|127(\.\d+){3})$/.test(hostname);
}

export const keyInTheClear = (url: string) => ({
  code: "unauthorized",
  message: `${url} has no TLS, so the API key is not sent to it`,
});

/** Connect over fetch. It follows no redirect, so that a gateway cannot send the client, or its key, elsewhere. */
export function defaultTransport(baseUrl: string, apiKey?: string): Transport {
  const authorize: Interceptor = (next) => (request) => {
    if (!isPrivate(request.url)) {
      const value = keyInTheClear(baseUrl);
      throw new ConnectError(value.message, Code.Unauthenticated, {}, [{ desc: RefusalSchema, value }]);
    }
    request.header.set("Authorization", `Bearer ${apiKey?.trim() ?? ""}`);
    return next(request);
  };
  return createConnectTransport({
    baseUrl,
    useBinaryFormat: true,
    interceptors: apiKey ? [authorize] : [],
    fetch: (input, init) => fetch(input, { ...init, redirect: "error" }),
  });
}
