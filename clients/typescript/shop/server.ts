// The shop's server. It sponsors its customers, gives each a welcome gift, and puts cards on offer. It has none of their keys.

import { randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import type { RequestListener } from "node:http";
import { fileURLToPath } from "node:url";

import { Client, issuePass, type Key, type Leg } from "@harborline/client";
import { buildSync } from "esbuild";

const price = 30;
const gift = 200;

/** The key must be a sponsor of payments and cards, and have funds on payments. */
export async function shop(genesis: string, key: Key): Promise<RequestListener> {
  const client = await Client.connect(genesis);
  const commit = async (leg: Leg) => {
    const { committed, reason } = await client.submit(client.build({ legs: [leg] }, key));
    if (!committed) throw new Error(reason.detail || reason.cause);
  };
  const welcomed = new Set<string>();

  // A real shop would first check a login, or anyone could come back with ever new keys.
  const actions: Record<string, (account: string) => Promise<object> | object> = {
    "/passes"(signer) {
      const terms = { signer, expiry: new Date(Date.now() + 600_000), calls: 60, bytes: 100_000, periodSeconds: 600 };
      return ["payments", "cards"].map((chain) => issuePass(client.network, key, { ...terms, chain }));
    },
    async "/welcome"(to) {
      if (welcomed.has(to)) return {};
      welcomed.add(to);
      await commit({ chain: "payments", method: "transfer", args: { to, amount: gift } });
      return {};
    },
    async "/offer"() {
      const offer = { card: { edition: key.account, number: randomInt(2 ** 32) }, price };
      await commit({ chain: "cards", method: "offer", args: offer });
      return offer;
    },
  };

  const entryPoints = [fileURLToPath(new URL("page.js", import.meta.url))];
  const [script] = buildSync({ entryPoints, bundle: true, format: "esm", write: false }).outputFiles;
  const files: Record<string, [type: string, body: string | undefined]> = {
    "/": ["text/html", readFileSync(new URL("../../shop/index.html", import.meta.url), "utf8")],
    "/page.js": ["text/javascript", script?.text],
    "/genesis.json": ["application/json", genesis],
  };

  async function answer(
    method: string | undefined,
    url: string,
  ): Promise<[status: number, type: string, body?: string]> {
    const { pathname, searchParams } = new URL(url, "http://localhost");
    const [file, action, account] = [files[pathname], actions[pathname], searchParams.get("account") ?? ""];
    if (method === "GET" && file) return [200, ...file];
    if (method !== "POST" || !action) return [404, "text/plain", "There is no such page."];
    if (!/^[0-9a-f]{64}$/.test(account)) return [400, "text/plain", "An account is 64 hex digits."];
    return [200, "application/json", JSON.stringify(await action(account))];
  }

  return (request, response) =>
    void answer(request.method, request.url ?? "/")
      .catch((error: unknown) => [500, "text/plain", String(error)] as const)
      .then(([status, type, body]) => response.writeHead(status, { "Content-Type": type }).end(body));
}
