// One call of submit or save. The folder order decides whether it may leave, and at which position. This file tells the client's book
// what becomes of the call, and carries the book's verdicts out.

import type { Outcome } from "./answers.js";
import { type Copy, positionOf } from "./copy.js";
import { HarborlineError } from "./errors.js";
import { Call, type Part } from "./order/call.js";
import { isSame, lasting, type Position, raised, rankOf, standInAt } from "./order/position.js";
import { busySenders, offers, type Sender, surelyPast } from "./sender.js";
import type { Placing, Signing } from "./signing.js";
import type { Queue, Turn } from "./turn.js";
import type { Header } from "./wire.js";

/** Holds a gateway's word that a call is saved to the log. */
type Check = () => Promise<boolean>;

/** What the client attaches to a call of its book. An abandoned call outlives its sending, so this holds little of that. */
export interface Trace {
  /** Is set until the call has ended. */
  turn?: Turn | undefined;
  /** Runs once, when a later call waits for it. */
  check?: Check | undefined;
  /** Is kept after its end only if the program may have other bytes of the same id. */
  copy?: Copy | undefined;
}

export type BookedCall = Call<Trace, Queue>;

export class Sending {
  /** How many of its attempts may have reached a gateway. */
  #handedOver = 0;
  /** That was so at its end. */
  #hasLeft = false;
  /** It has ended without an outcome, and can run after some later calls. */
  #isUnprotected = false;
  /** Checks the last claim once the call has ended, and has no attempt to do that. */
  #lateCheck: Check | undefined;
  readonly call: BookedCall;
  #copy: Copy;
  #placing: Placing;

  /** Puts a submission at the end of its lines. */
  constructor(
    readonly sender: Sender,
    private readonly signing: Signing,
  ) {
    const { book } = sender;
    sender.expire();
    sender.noteBusy();
    signing.sendings++;
    this.#placeKeys();
    [this.#copy, this.#placing, signing.lastSender] = [signing.copy, signing.placing, sender];
    this.call = new Call(this.#copy.id, signing.life, this.#parts(), {});
    this.call.isStored = this.call.legs.some(({ way }) => way === "fixed");
    this.call.owner.check = this.#lookup();
    if (sender.keepsLines || this.call.isOrdered) book.join(this.call);
    else book.end(this.call); // it would wait for a whole call to keep its turn
    this.#noteTaken();
  }

  /** It must not hold the submission, since an abandoned call keeps it. */
  #lookup(): Check | undefined {
    return this.call.isStored ? seekOnEach.bind(undefined, this.sender, this.call) : undefined;
  }

  get header(): Readonly<Header> {
    return this.#copy.body.header;
  }

  get chains(): readonly string[] {
    return this.signing.chains;
  }

  get copies(): number {
    return this.signing.copies;
  }

  get encoded(): Uint8Array {
    return this.#copy.encoded;
  }

  finishSigning(): Promise<void> {
    return this.#copy.finishSigning();
  }

  /** Keys sign at the next number of the client's lane without asking the book, since that is nearly always right. */
  #placeKeys(): void {
    const { sender, signing } = this;
    const { parts, copy } = signing;
    const keyed = parts.filter(({ way }) => way === "key");
    // Asking for an outcome must not move a call behind later ones.
    if (keyed.every(({ at }) => at.lane) && (keyed.length === 0 || signing.sendings > 1 || this.#mayStay(parts)))
      return;
    const at = parts.map((part) => part.at);
    for (const signer of new Set(keyed.map(({ signer }) => signer))) {
      const legs = parts.flatMap((part, i) => (part.signer === signer ? i : []));
      this.#lift(signer, legs, sender.nextPosition(), at);
    }
    signing.move(copy, at);
  }

  /** Bytes that the program has seen, or that were sent, stay as they are if they fit. */
  #mayStay(parts: Part[]): boolean {
    const { sender, signing } = this;
    const { placing, copy, life } = signing;
    const wasSent = placing.sentBy !== undefined;
    if (!wasSent && !placing.isOffered) return false;
    const isOthersLane = (part: Part) =>
      [...busySenders(sender.network)].some(
        (other) => other !== sender && other.book.need(part, life).at.lane === part.at.lane,
      );
    // One that shares an offered position would make its signer's next call wait, since no higher number may leave in that lane.
    const suits = (part: Part) =>
      !offers.isPassed(part, part.at) &&
      (wasSent || !offers.isShared(part.signer, copy.id, part.at.lane)) &&
      (rankOf(part.at) === 1 || !isOthersLane(part));
    const call: BookedCall = new Call(copy.id, life, parts, {});
    return parts.every((part) => part.way !== "key" || suits(part)) && sender.book.fits(call, wasSent);
  }

  /** Moves some legs of a signer to a position, or above the calls of its lane that are not in their lines. */
  #lift(signer: string, legs: number[], least: Position, at: Position[]): void {
    const offer = this.signing.offerOf(signer, legs);
    for (const i of legs) offers.withdraw(signer, offer.id, at[i]?.lane ?? 0n);
    const lifted = offers.lift(offer, least);
    for (const i of legs) at[i] = lifted;
  }

  #parts(): Part[] {
    const { parts } = this.signing;
    const earlier = [...this.sender.book.sendings(this.#copy.id)];
    const isRepeat = ({ legs }: BookedCall) => legs.every(({ at }, i) => isSame(at, (parts[i] as Part).at));
    const wasSent = this.#placing.sentBy === this.sender;
    if (!earlier.some(isRepeat)) {
      const sent = parts.some(({ way }) => way === "key")
        ? undefined
        : earlier.find(({ owner }) => owner.copy)?.owner.copy;
      if (sent && parts.some(({ way }) => way !== "unordered")) return this.#repeat(sent, parts);
      // The book has let these bytes go, so they can no longer run late.
      if (wasSent) for (const part of parts) if (part.at.lane) part.way = "unordered";
    }
    for (const part of parts) {
      if (part.way === "prompt") part.passed = !wasSent && offers.isPassed(part, part.at);
    }
    return parts;
  }

  /** Takes the positions at which the client has sent the same id, since to send those again is no later call. */
  #repeat(sent: Copy, parts: Part[]): Part[] {
    const { legs } = sent.body;
    this.#copy = this.#copy.with(({ pass }, i) => ({
      ...legs[i],
      ...positionOf(legs[i] as never),
      pass: pass ?? legs[i]?.pass,
    }));
    this.#placing = { isSole: false, isOffered: false };
    return parts.map((part, i) => ({ ...part, at: positionOf(legs[i] as never) }));
  }

  #noteTaken(): void {
    const { sender, call } = this;
    for (const leg of call.legs) {
      if (leg.way === "unordered" || !leg.at.lane) continue;
      sender.skipTo(leg.at);
      offers.sent(sender.name, leg, call.id, leg.at, call.life.expiry, sender.owns(leg.at), () =>
        surelyPast(sender.network),
      );
    }
  }

  /** Asks the book. It returns an error if the call is to end unsent. */
  mayLeave(): boolean | HarborlineError {
    const { call, sender } = this;
    if (!call.isUnsent) return true;
    sender.expire();
    let verdict = sender.book.next(call);
    if (verdict.step === "sign") {
      this.#resign(verdict.at);
      verdict = sender.book.next(call);
    }
    if (verdict.step === "refuse") return this.#outOfOrder(verdict.cured.map(({ signer }) => signer));
    if (verdict.step === "prove") for (const claimed of sender.book.claims(call)) checkClaim(sender, claimed);
    return verdict.step === "leave";
  }

  #resign(least: Position[]): void {
    const { call, sender, signing } = this;
    const at = call.legs.map((leg) => leg.at);
    least.forEach((wanted, i) => {
      const { signer, at: old } = call.legs[i] as Part;
      const legs = call.legs.flatMap((leg, j) =>
        leg.signer === signer && isSame(least[j] as Position, wanted) ? j : [],
      );
      if (legs.every((j) => isSame(lasting(call.legs[j]?.at ?? old), lasting(wanted)))) at[i] = wanted;
      else if (legs[0] === i)
        this.#lift(signer, legs, sender.owns(wanted) ? raised(wanted, sender.nextPosition().number) : wanted, at);
    });
    // A key's signature is made as the call leaves, so it is never waited for here.
    sender.book.resign(call, at);
    sender.book.signed(call);
    signing.move(this.#copy, at);
    [this.#copy, this.#placing] = [signing.copy, signing.placing];
    this.#noteTaken();
  }

  #outOfOrder(cured: string[]): HarborlineError {
    let cure = "send it again";
    if (this.call.legs.some(({ way }) => way === "fixed")) {
      cure = "sign it again, or send the earlier call until it has an outcome, or mark this one with forOthers";
    }
    if (cured.length > 0) cure = `have ${[...new Set(cured)].join(" and ")} sign it again`;
    if (this.signing.placing === this.#placing) for (const signer of cured) this.signing.askAgain(signer);
    return new HarborlineError(
      "out_of_order",
      `its position would not keep its signer's order, so it was not sent this time: ${cure}`,
    );
  }

  depart(): void {
    this.sender.book.depart(this.call);
    [this.call.owner.copy, this.call.owner.check] = [this.#copy, undefined];
  }

  /** Notes that a gateway may have its bytes. A count of -1 takes that back. */
  noteHandover(count = 1): void {
    this.#handedOver += count;
    this.signing.copies += count;
  }

  /** Follows a gateway's word that it is saved. The first check lasts as long as that attempt, and the second serves after the call's end. */
  noteClaim(check: Check | undefined, lateCheck: Check): void {
    if (this.call.state !== "claimed") return;
    [this.call.owner.check, this.#lateCheck] = [check, lateCheck];
    wakeHeads(this.sender, this.call);
  }

  /** Is for an id that is proven to be in the log, or to have expired. */
  settle(outcome?: Outcome): void {
    const { call, sender } = this;
    sender.book.settle(call.id);
    if (outcome?.committed && this.#placing.isSole && this.signing.placing === this.#placing) sender.book.commit(call);
    if (outcome?.reason.cause === "overtaken") sender.book.overtaken(call);
    wakeHeads(sender, call);
  }

  /** Is for a program that takes a gateway's word. If that is a lie, later numbers still keep the call out for as long as it lives. */
  believe(): void {
    const { call, sender, signing } = this;
    const isLongLived = call.life.expiry === call.life.keptUntil;
    call.legs.forEach(({ signer, at, isOpen }, i) => {
      if (isLongLived && isOpen && at.lane) offers.note(signing.offerOf(signer, [i]), at, surelyPast(sender.network));
    });
    this.settle();
  }

  /** The call's one end, whatever its answer. */
  end(): void {
    const { call, sender } = this;
    const { owner } = call;
    this.#hasLeft = this.#handedOver > 0;
    if (!this.#hasLeft) {
      sender.book.end(call);
      this.signing.sendings--;
    } else {
      this.#placing.sentBy = sender;
      this.#isUnprotected = call.isUnprotected;
      if (this.#placing.isSole) owner.copy = undefined;
      owner.check = this.#lateCheck ?? this.#lookup();
      sender.book.abandon(call);
      if (this.#isUnprotected) sender.book.standIn(call, standInAt(call.id), {});
      if (!owner.check) sender.book.prove(call, false); // it was heard of, but never given a place
    }
    owner.turn = undefined;
    wakeHeads(sender, call);
  }

  /** Completes the error that it has ended with. If no gateway took it, its next call may sign another position. */
  explain(error: unknown): void {
    // A signal's reason gets the flag too, since the program has no other word of this call.
    if (this.#isUnprotected && error instanceof Object) Reflect.set(error, "unordered", true);
    if (!(error instanceof HarborlineError)) return;
    if (this.#hasLeft && (error.declined || error.isKeptOut)) this.signing.sendings--;
  }
}

function checkClaim(sender: Sender, call: BookedCall): void {
  const { owner, isAbandoned, isUnsent } = call;
  const answer = owner.check?.().catch(() => false);
  owner.check = undefined;
  void answer?.then((isSaved) => {
    // A check that an attempt has begun ends with that, so its no is none of the log's.
    if (isSaved || isAbandoned || (isUnsent && call.isUnsent)) sender.book.prove(call, isSaved);
    wakeAfterProof(sender, call);
  });
}

/**
 * Reports whether all chains have placed a stored call. The book gets each answer as it comes, so that a chain which is down holds up
 * no line on another.
 */
async function seekOnEach(sender: Sender, call: BookedCall): Promise<boolean> {
  const answers = call.legs.map(async (leg) => {
    const isPlaced = await sender.isPlaced(call.id, leg.chain);
    sender.book.proveOn(leg, isPlaced);
    wakeAfterProof(sender, call);
    return isPlaced;
  });
  return (await Promise.all(answers)).every(Boolean);
}

function wakeAfterProof(sender: Sender, call: BookedCall): void {
  call.owner.turn?.member.nudge();
  wakeHeads(sender, call);
}

/** Has the first of each of a call's queues ask the book again. */
function wakeHeads({ book }: Sender, { legs }: BookedCall): void {
  for (const leg of legs) book.lineOf(leg)?.head?.call.owner.turn?.member.nudge();
}
