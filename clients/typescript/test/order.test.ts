// Holds the core of a sender's order to clients/order.json, as Go's is. That package's scenarios_test.go describes the format.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Book } from "../src/order/book.js";
import { Call, type Part, type Way } from "../src/order/call.js";
import { Offers } from "../src/order/offers.js";
import { isLasting, lastingBit, type Life, type Position, rankOf } from "../src/order/position.js";

interface Step {
  do: string;
  call?: string;
  legs?: string[];
  id?: string;
  expiry?: number;
  awaited?: boolean;
  stored?: boolean;
  client?: number;
  blind?: boolean;
  past?: number;
  next?: string;
  at?: string;
  lines?: number;
}

const fields = [
  "do",
  "call",
  "legs",
  "id",
  "expiry",
  "awaited",
  "stored",
  "client",
  "blind",
  "past",
  "next",
  "at",
  "lines",
];
const file = new URL("../../../order.json", import.meta.url);
const scenarios = JSON.parse(readFileSync(file, "utf8")) as { name: string; steps: Step[] }[];

function partOf(text: string): Part {
  const form = /^(unordered|key|device|prompt|fixed) (?:none|(\d+):(\d+)(\+)?)((?: on \d+| by \d+| passed)*)$/;
  const [, way, lane = 0, rank = 0, plus, rest = ""] = form.exec(text) ?? assert.fail(text);
  const at = { lane: BigInt(lane), number: Number(rank) + (plus ? lastingBit : 0) };
  const after = (word: string) => new RegExp(` ${word} (\\d+)`).exec(rest)?.[1] ?? "1";
  return { way: way as Way, at, chain: after("on"), signer: after("by"), passed: rest.includes("passed") };
}

const show = (at: Position) => `${at.lane}:${rankOf(at)}${isLasting(at) ? "+" : ""}`;
const lifeOf = ({ expiry = 60 }: Step): Life => ({ expiry, keptUntil: Math.max(expiry, 70) });

class Scene {
  readonly #books = [new Book<string, never>(), new Book<string, never>()];
  /** Of the present step. */
  #client = 1;
  readonly #offers = new Offers();
  readonly #calls = new Map<string | undefined, Call<string, never>>();
  #fresh = 101n;

  get book(): Book<string, never> {
    return this.#books[this.#client - 1] ?? assert.fail();
  }

  #call({ call }: Step): Call<string, never> {
    return this.#calls.get(call) ?? assert.fail(`no call ${call}`);
  }

  #join(step: Step): void {
    const { call: name = "", id = name, legs = [], awaited } = step;
    const call = new Call<string, never>(id, lifeOf(step), legs.map(partOf), name, awaited);
    call.isStored = step.stored ?? false;
    for (const leg of call.legs)
      this.#offers.sent(BigInt(this.#client), leg, id, leg.at, call.life.expiry, false, () => 0);
    this.book.join(call);
    this.#calls.set(name, call);
  }

  #depart(step: Step): void {
    assert.equal(this.verdict(step), "leave");
    this.book.depart(this.#call(step));
  }

  #settle(step: Step): void {
    const call = this.#call(step);
    this.book.settle(call.id);
    if (step.do === "commit") this.book.commit(call);
    if (step.do === "overtaken") this.book.overtaken(call);
    this.book.end(call);
  }

  #offer(step: Step): void {
    const [key, life] = [partOf("prompt none"), lifeOf(step)];
    const client = step.blind ? undefined : BigInt(this.#client);
    const offer = { client, signer: key.signer, id: step.id ?? step.call ?? "", life, chains: [key.chain] };
    const at = this.#offers.take(offer, this.book.need(key, life), this.#fresh, 0);
    if (at.lane === this.#fresh) this.#fresh++;
    assert.equal(show(at), step.at);
  }

  verdict(step: Step): string {
    const call = this.#call(step);
    const verdict = this.book.next(call);
    if (verdict.step === "sign") return ["sign", ...verdict.at.map(show)].join(" ");
    if (verdict.step === "prove") return ["prove", ...[...this.book.claims(call)].map(({ owner }) => owner)].join(" ");
    const cured = verdict.step === "refuse" && verdict.cured[0];
    return cured ? `refuse, cured by ${call.legs.indexOf(cured)}` : verdict.step;
  }

  take(step: Step): void {
    this.#client = step.client ?? 1;
    const { book } = this;
    const call = () => this.#call(step);
    const events: Record<string, () => void> = {
      nothing: () => undefined,
      join: () => this.#join(step),
      send: () => {
        this.#join(step);
        this.#depart(step);
      },
      depart: () => this.#depart(step),
      resign: () => {
        const verdict = book.next(call());
        book.resign(call(), verdict.step === "sign" ? verdict.at : assert.fail(verdict.step));
      },
      signed: () => book.signed(call()),
      claim: () => book.claim(call()),
      aside: () => book.setAside(call()),
      rejoin: () => book.rejoin(call()),
      abandon: () => book.abandon(call()),
      "stand in": () => {
        book.abandon(call());
        book.standIn(call(), partOf(`fixed ${step.at}`).at, "");
      },
      end: () => book.end(call()),
      prove: () => book.prove(call(), true),
      disprove: () => book.prove(call(), false),
      commit: () => this.#settle(step),
      abort: () => this.#settle(step),
      overtaken: () => this.#settle(step),
      settle: () => this.#settle(step),
      expire: () => book.expire(step.past ?? 0),
      offer: () => this.#offer(step),
    };
    (events[step.do] ?? assert.fail(`no such event: ${step.do}`))();
  }
}

for (const { name, steps } of scenarios) {
  test(name, () => {
    const scene = new Scene();
    steps.forEach((step, i) => {
      for (const field of Object.keys(step)) assert.ok(fields.includes(field), field);
      scene.take(step);
      if (step.next) assert.equal(scene.verdict(step), step.next, `step ${i}`);
      if (step.lines !== undefined) assert.equal(scene.book.size, step.lines, `the lines after step ${i}`);
    });
  });
}
