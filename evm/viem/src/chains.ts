import { type Address, type Chain, type Client, createClient, defineChain, type Hex, http } from "viem";
import { getChainId } from "viem/actions";

/** A chain as the network's registry lists it. Bundles go by its name, and contracts by its number. */
export interface RegisteredChain {
  name: string;
  number: number;
  app: string;
  evmId?: number;
}

/** Calls a method that viem does not know. */
export function request<T>(client: Client, method: string, ...params: unknown[]): Promise<T> {
  return client.request({ method, params } as never);
}

/** Returns the entry of the chain that a client is connected to. */
export async function registeredChain(client: Client): Promise<RegisteredChain> {
  const id = client.chain?.id ?? (await getChainId(client));
  const found = (await request<RegisteredChain[]>(client, "harborline_chains")).find((c) => c.evmId === id);
  if (!found) throw new Error(`The server's network has no chain with the id ${id}.`);
  return found;
}

/** Returns viem's definition of the chain that a server has. Without its block time, viem would poll every 4 s. */
export async function harborlineChain(url: string): Promise<Chain> {
  const { name, evmId } = await registeredChain(createClient({ transport: http(url) }));
  return defineChain({
    id: evmId!,
    name,
    blockTime: 250,
    nativeCurrency: { name: "Coin", symbol: "COIN", decimals: 18 },
    rpcUrls: { default: { http: [url], webSocket: [url.replace(/^http/, "ws")] } },
    contracts: { multicall3: { address: "0xcA11bde05977b3631167028862bE2a173976CA11" } },
  });
}

/** Returns the account that an address has on chains that are written in Go. */
export function accountOf(address: Address): Hex {
  return `${address.toLowerCase() as Hex}${"ee".repeat(12)}`;
}
