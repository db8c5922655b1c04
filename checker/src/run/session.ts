// What the users and the observers of one run share.
import { readFileSync } from "node:fs";
import { Client, Network } from "@harborline/client";
import type { Fetch, Place, Query, Read, Recorder } from "../record.js";
import { now } from "../record.js";
import { Random, sha256 } from "../util.js";
import { type Chain, CHAINS, GUEST, keysOf } from "./plan.js";
import { Gateway, type Slot, slotOf } from "./gateway.js";

interface RawRead {
  label?: string;
  slot: Slot;
  readings?: { chain: string; slot: Slot; time?: string; root: string; reason?: { code?: string }; result?: unknown }[];
}

export class Session {
  readonly genesis: string;
  readonly network: Network;
  readonly params: {
    deadline_slots: number;
    report_age_slots: number;
    patience_slots: number;
    heartbeat_slots: number;
    lifetime_seconds: number;
  };
  readonly chains: Chain[];
  readonly accounts: string[];
  readonly #chains: { name: string }[];
  readonly gateways: Gateway[];
  /** For choices that depend on timing anyway, such as the gateway of a retry. */
  readonly random: Random;
  /** Each place at which an id was said to be saved. */
  readonly saved: { id: string; chain: string; place: Place }[] = [];
  /** The newest slot that a gateway has named. */
  slot = 0;
  /** When the newest submission that is known to have committed was signed. A resend shows no progress. */
  lastCommitted = 0;
  /** A chain whose executors have all been replaced. */
  succeeded: string | undefined;

  constructor(
    readonly seed: string,
    readonly genesisFile: string,
    readonly recorder: Recorder,
  ) {
    const genesis = (this.genesis = readFileSync(genesisFile, "utf8"));
    this.network = Network.parse(genesis);
    this.params = (JSON.parse(genesis) as Pick<Session, "params">).params;
    this.#chains = (JSON.parse(genesis) as { chains: { name: string }[] }).chains;
    this.chains = [...CHAINS, GUEST].filter((chain) => this.has(chain));
    this.accounts = keysOf(seed).map(({ account }) => account);
    this.gateways = this.network.gateways.map((url, index) => new Gateway(index, url));
    this.random = new Random(`${seed}/session`);
  }

  idOf(chain: string): number {
    return this.#chains.findIndex(({ name }) => name === chain) + 1;
  }

  has({ name }: Chain): boolean {
    return this.idOf(name) > 0;
  }

  anyGateway(): Gateway {
    return this.random.pick(this.gateways);
  }

  /** The client library, tied to one gateway so that it cannot cover a bad answer with another's. */
  library(): Client {
    const options = { retryForMs: 0, timeoutMs: 8000, apiKey: process.env.HARBORLINE_API_KEY };
    return new Client(this.network, { ...options, gateways: [this.anyGateway().url] });
  }

  async read(queries: Query[], want: Read["want"] = {}): Promise<Read> {
    const [gateway, start] = [this.anyGateway(), now()];
    const { body, error } = await gateway.call<RawRead>("Read", { queries, ...want }, 4000);
    const answer = body && {
      label: body.label ?? "",
      slot: slotOf(body.slot),
      readings: (body.readings ?? []).map(({ chain, slot, time = "", root, reason, result }) => {
        return { chain, slot: slotOf(slot), time: Date.parse(time), root, code: reason?.code, result };
      }),
    };
    const read = { gateway: gateway.index, start, queries, want, answer, error };
    this.recorder.add("read", read);
    return read;
  }

  /** Asks storage for a saved submission, and reports whether it gave anything. */
  async fetch(id: string, place: Place, when: Fetch["when"], gateway = this.anyGateway()): Promise<boolean> {
    const start = now();
    const { body, error } = await gateway.call<{ submission?: string }>("Fetch", { id, place });
    const digest = body && sha256(Buffer.from(body.submission ?? "", "base64")).toString("hex");
    this.recorder.add("fetch", { gateway: gateway.index, start, id, place, when, digest, error });
    return !error;
  }
}
