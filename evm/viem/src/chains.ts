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

/** Returns a network's id as typed data has it. */
export function networkId(text: unknown): Hex {
  if (typeof text === "string" && /^(0x)?[0-9a-f]{64}$/i.test(text)) return `0x${text.slice(-64).toLowerCase()}`;
  throw new Error(
    'Give the network\'s id to harborlineChain, or as a bundle\'s "network". It is the network_id of "harborline status --json".',
  );
}

/** Reports whether "chain register" could have given a chain of the network this id by default. */
function isDefaultId(id: number, network: Hex): boolean {
  const number = id - 100_000_000 - Number(BigInt(network.slice(0, 18)) % 2_000_000_000n);
  return Number.isInteger(number) && number >= 1 && number <= 4096;
}

/**
 * Returns viem's definition of the chain that a server has. Without its block time, viem would poll every 4 s.
 *
 * The ids say where signatures count, so take neither from the server. `evmId` is for a chain whose owner chose one.
 */
export async function harborlineChain(url: string, network: string, evmId?: number): Promise<Chain> {
  const custom = { network: networkId(network) };
  const { name, evmId: id = 0 } = await registeredChain(createClient({ transport: http(url) }));
  if (evmId === undefined ? !isDefaultId(id, custom.network) : id !== evmId) {
    throw new Error(
      `The server's chain has the id ${id}, which may be another network's. If its owner chose that id, give it as evmId.`,
    );
  }
  return defineChain({
    id,
    name,
    custom,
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
