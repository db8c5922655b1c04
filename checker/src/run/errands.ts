// Wages that examples/payroll pays by errands, on two chains that the model leaves alone. From docs/build/errands.md.
import { type ChildProcess, spawn } from "node:child_process";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, HarborlineError, Key } from "@harborline/client";
import { LIFE_MS, PAYROLL, WAGES } from "../checks/errands.js";
import { now, type Wage } from "../record.js";
import { eventually, inParallel, must, Random, range } from "../util.js";
import { BIN } from "./nodes.js";
import { bankersOf } from "./plan.js";
import type { Session } from "./session.js";

const EVERY_MS = 100;
/** Time for the last errand's bundle to end, and for its lapse after that. */
const GRACE_MS = 10_000;

/** A refusal or a silence says nothing: only the histories are judged. */
function tolerate(error: unknown): undefined {
  if (!(error instanceof HarborlineError)) throw error;
  return undefined;
}

export class Errands {
  readonly #client: Client;
  readonly #random: Random;
  readonly #bankers: Key[];
  readonly #couriers: (ChildProcess | undefined)[] = [];
  readonly #wages: Omit<Wage, "balance">[] = [];

  constructor(private readonly session: Session) {
    this.#client = new Client(session.network, { timeoutMs: LIFE_MS });
    this.#random = new Random(`${session.seed}/errands`);
    this.#bankers = bankersOf(session.seed);
    process.on("exit", () => this.#couriers.forEach((courier) => courier?.kill("SIGKILL")));
  }

  /** Places errands while two couriers race for them, and now and then kills one of those. It returns once all must have ended. */
  async run(running: () => boolean): Promise<void> {
    const paying: Promise<void>[] = [];
    while (running()) {
      for (const index of range(2)) this.#keepCourier(index);
      if (this.#random.chance(0.01)) this.#random.pick(this.#couriers)?.kill("SIGKILL");
      paying.push(this.#pay());
      await sleep(EVERY_MS);
    }
    const last = now();
    await Promise.all(paying);
    await sleep(last + LIFE_MS + GRACE_MS - now());
    for (const courier of this.#couriers) courier?.kill("SIGKILL");
    await this.#recordEnds();
  }

  #keepCourier(index: number): void {
    const args = ["courier", PAYROLL, "--genesis", this.session.genesisFile];
    this.#couriers[index] ??= spawn(join(BIN, "harborline"), args, { stdio: "ignore" }).on("exit", () => {
      this.#couriers[index] = undefined;
    });
  }

  /** The party gets enough to pay several times: at once, at some time of the errand's life or just after, or never. */
  async #pay(): Promise<void> {
    const [client, random] = [this.#client, this.#random];
    const send = (key: Key, chain: string, method: string, args: object) =>
      client.build({ legs: [{ chain, method, args }] }, key);
    const [payee, amount] = [Key.generate().account, random.between(1, 9)];
    const wage = { chain: this.session.idOf(WAGES), to: payee, amount };
    const placing = send(Key.generate(), PAYROLL, "pay", wage);
    this.#wages.push({ placedBy: placing.id, payee, amount });
    const outcome = await client.submit(placing).catch(tolerate);
    const notice = outcome?.legs[0]?.events[0]?.data as { party: string } | undefined;
    if (!notice || random.chance(0.1)) return;
    if (random.chance(0.4)) await sleep(random.between(0, LIFE_MS + 1000));
    const funds = { to: notice.party, amount: 5 * amount };
    await client.submit(send(random.pick(this.#bankers), WAGES, "transfer", funds)).catch(tolerate);
  }

  async #recordEnds(): Promise<void> {
    const [client, { recorder }] = [this.#client, this.session];
    const last = await client.refresh();
    for (const chain of [PAYROLL, WAGES]) {
      for await (const { outcomes, until } of client.watch(chain, { from: 1, signal: AbortSignal.timeout(120_000) })) {
        for (const { id: by, slot, time, events } of outcomes) {
          for (const { name, data } of events.filter(({ name }) => name.startsWith("_errand"))) {
            const { id } = data as { id: string };
            recorder.add("errand", { chain, name, id, by, slot, time: must(time).getTime() });
          }
        }
        if (until >= last) break;
      }
    }
    await inParallel(16, this.#wages, (wage) =>
      eventually(60, async () => {
        const query = { chain: WAGES, name: "balance", args: { account: wage.payee } };
        const read = await client.read([query]).catch(tolerate);
        if (read) recorder.add("wage", { ...wage, ...(must(read.readings[0]).result as { balance: number }) });
        return read !== undefined;
      }),
    );
  }
}
