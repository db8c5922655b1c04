import { type Client, createClient } from "@connectrpc/connect";

import { Calls, type Carrier } from "./carrier.js";
import type { HarborlineError } from "./errors.js";
import { GatewayService } from "./gen/harborline/v1/gateway_pb.js";
import { RegistryService } from "./gen/harborline/v1/registry_pb.js";
import type { Network } from "./network.js";
import type { ClientOptions } from "./options.js";
import { isOutage, Pauses } from "./overload.js";
import { Stopwatch } from "./stopwatch.js";
import { leastSilenceMs } from "./stream/connection.js";
import { Stream } from "./stream/stream.js";
import { defaultTransport } from "./transport.js";

// How long a gateway is avoided after it broke or was outrun, and after a forgery.
const failurePenaltyMs = 5_000;
const forgeryPenaltyMs = 60_000;

export class Gateway {
  readonly rpc: Client<typeof GatewayService>;
  readonly registry: Client<typeof RegistryService>;
  readonly carrier: Carrier;
  readonly stopwatch: Stopwatch;
  readonly pauses = new Pauses();
  /** Each is called once, if the gateway falls silent or is left. */
  readonly awaitingSilence = new Set<() => void>();
  #avoidUntil = 0;
  #blamedUntil = 0;
  #silentUntil = 0;
  #leftUntil = 0;
  #heardAt = -Infinity;

  constructor(
    readonly url: string,
    network: Network,
    options: Pick<ClientOptions, "transport" | "apiKey">,
    changed: (gateway: Gateway, changes: number, proof: Uint8Array | undefined) => void = () => undefined,
    stutters?: (gateway: Gateway) => void,
  ) {
    const transport = options.transport?.(url) ?? defaultTransport(url, options.apiKey);
    this.rpc = createClient(GatewayService, transport);
    this.registry = createClient(RegistryService, transport);
    const calls = new Calls(network, this.rpc);
    const events = {
      heard: () => this.hear(),
      silent: () => this.#fallSilent(),
      stutters: () => stutters?.(this),
      changed: changed.bind(undefined, this),
    };
    this.carrier = options.transport ? calls : new Stream(url, options.apiKey, events, calls);
    this.stopwatch = new Stopwatch(this.carrier);
  }

  hear(): void {
    this.#heardAt = performance.now();
    this.#silentUntil = 0;
  }

  #fallSilent(): void {
    this.#silentUntil = performance.now() + failurePenaltyMs;
    this.#moveRequests();
  }

  /** Has its requests tried elsewhere, and avoids it until then. */
  leave(until: number): void {
    if ((this.#leftUntil = until) > 0) this.#moveRequests();
  }

  #moveRequests(): void {
    const waiting = [...this.awaitingSilence];
    this.awaitingSilence.clear();
    for (const tell of waiting) tell();
  }

  isSilent(now: number): boolean {
    return now - this.#heardAt > leastSilenceMs;
  }

  /** It has fallen silent with requests open. */
  isOut(now: number): boolean {
    return now < this.#silentUntil;
  }

  /** How much longer it is avoided. */
  penalty(now: number): number {
    return Math.max(this.#avoidUntil - now, this.#silentUntil - now, this.#leftUntil - now, 0);
  }

  avoid(ms = failurePenaltyMs): void {
    this.#avoidUntil = Math.max(this.#avoidUntil, performance.now() + ms);
  }

  /** One that was left is avoided for just as long as that lasts. */
  noteOutrun(): void {
    if (performance.now() >= this.#leftUntil) this.avoid();
  }

  /** Avoids this gateway if an error is its own. */
  blame(error: HarborlineError): void {
    const { code } = error;
    if (code === "unverified") this.avoid(forgeryPenaltyMs);
    else if (code === "unauthorized" || isOutage(error)) this.avoid();
    else return;
    this.#blamedUntil = this.#avoidUntil;
  }

  /** Reports whether it is avoided for an error of its own or by comparison with others, and not only for being outrun. */
  isBlamed(now: number): boolean {
    return now < Math.max(this.#blamedUntil, this.#leftUntil);
  }
}

/** What picks a call's gateway. Chain 0 is none. A sender stays with one gateway, so that its calls stay in order. */
export interface Route {
  chain: number;
  sender?: string;
}

/**
 * Gives a route's usual gateway, as the Go client does, among so many and with so many chains in the genesis. A chain
 * gets the least loaded so far, if its traffic is in inverse proportion to its id, and several if it would be more than
 * one gateway's share. All clients with the same gateways agree, which keeps a batch's sections few.
 */
export function usualGateway({ chain, sender = "0000" }: Route, chains: number, gateways: number): number {
  if (chain === 0 || chain > chains) return chain % gateways;
  const homes = homesOf(chain, chains, gateways);
  return homes[parseInt(sender.slice(2, 4) + sender.slice(0, 2), 16) % homes.length] ?? 0;
}

const knownHomes = new Map<string, number[]>();

function homesOf(chain: number, chains: number, gateways: number): number[] {
  const key = `${chain} ${chains} ${gateways}`;
  const known = knownHomes.get(key);
  if (known) return known;
  let total = 0;
  for (let id = 1; id <= chains; id++) total += 1 / id;
  const load = new Array<number>(gateways).fill(0);
  let homes: number[] = [];
  for (let id = 1; id <= chain; id++) {
    const pieces = Math.ceil(gateways / total / id);
    homes = Array.from({ length: pieces }, () => {
      const lightest = load.indexOf(Math.min(...load));
      load[lightest] = (load[lightest] ?? 0) + 1 / id / pieces;
      return lightest;
    });
  }
  knownHomes.set(key, homes);
  return homes;
}

/** Orders gateways for a route: its usual one first, and those that are avoided last. */
export function byPreference(gateways: Gateway[], route: Route, chains: number): Gateway[] {
  const [usual, now] = [usualGateway(route, chains, gateways.length), performance.now()];
  return [...gateways.slice(usual), ...gateways.slice(0, usual)].sort((a, b) => a.penalty(now) - b.penalty(now));
}
