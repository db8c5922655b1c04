// Chains enforce a sender's order, by the signed positions that the folder order decides on. The queues of this file only keep honest
// traffic from being overtaken, so a mistake here costs an abort.
//
// A gateway saves one signer's submissions on a chain in the order in which its stream brings them. So the client keeps
// those that are not yet saved in a queue, and gives a gateway none of them before the earlier ones. Each names those just
// before it, and the gateway sends it back unless those are saved or ahead of it. One that is passed all the same is not sent
// again: it would only abort, and use up its id.

import type { HarborlineError } from "./errors.js";
import type { Gateway } from "./gateways.js";
import type { Leg } from "./order/call.js";
import type { BookedCall, Sending, Trace } from "./sending.js";

/**
 * The most of a queue that is sent and not yet saved. A gateway refuses some of a longer burst and takes later ones, and
 * those that it has refused have then lost their place.
 */
const maxSent = 1024;

/** A request in a queue. */
export interface Member {
  /** Those that have been given it, and have yet to answer. */
  openAt(): Gateway[];
  /** Its attempt at one of those. */
  attemptAt(gateway: Gateway): { tag?: number } | undefined;
  /** Says that one before it has moved. */
  nudge(): void;
  /** Says that a new one waits behind it. */
  hurry(): void;
  /** Takes it out of its queues, since it could now be saved only after a later one. */
  giveWay(refusal: HarborlineError): void;
  /** Says that a later one whose position keeps it out has gone ahead on a chain, or is saved there. */
  notePassed(chain: string, isSaved: boolean): void;
}

type Spot = Leg<Trace, Queue>;

/** What the client knows of the calls of one line that are not yet saved. */
export class Queue {
  /** At or after the last spot that is open at each gateway. */
  readonly lastOpen = new Map<Gateway, Spot | undefined>();
  /** How many of its requests have had an attempt. They are its first. */
  sent = 0;
  /** The one after those, if it waits for room. */
  waiting: Member | undefined;
  /** These number the last request that may be ordered, and the last that was saved. They may have left the queue. */
  lastExposed = 0;
  lastSaved = 0;
  /** The last that may be retried and names no other chain. Until one is saved, only the first in the queue goes. */
  refusal: HarborlineError | undefined;
}

/** These two are for a spot whose call is pursued, and is in its queues. */
const turnOf = ({ call }: Spot) => call.owner.turn as Turn;
const queueOf = ({ line }: Spot) => ((line as NonNullable<typeof line>).queue ??= new Queue());

let lastNumber = 0;

/** A request's part in its queues. */
export class Turn {
  readonly #call: BookedCall;
  /** Rises along each queue. It is 0 for one that is aside and waits for no other. */
  #number = ++lastNumber;
  /** Its own last one, until its next attempt. */
  #refusal: HarborlineError | undefined;
  /** The chains on which it has been told that it is kept out. */
  #keptOutOn: string[] | undefined;
  /** The requests just before it were at several gateways when it joined. */
  #isSplit = false;
  /** Those gateways, if that is the first such wait of one of its signers. */
  splitAmong: Gateway[] | undefined;

  constructor(
    private readonly sending: Sending,
    readonly member: Member,
  ) {
    this.#call = sending.call;
    this.#call.owner.turn = this;
    for (const { before, line } of this.#spots) if (before && line?.head) turnOf(line.head).member.hurry();
    this.#noteSplit();
  }

  /** Finds the signers for whose calls at two gateways it has to wait. */
  #noteSplit(): void {
    const earlier = this.#spots.flatMap(({ signer, before }) => {
      const at = before && turnOf(before).member.openAt().at(-1);
      return at ? { signer, at } : [];
    });
    const { companies } = this.sending.sender;
    this.#isSplit = earlier.some(({ at }) => at !== earlier[0]?.at);
    for (const { signer, at } of earlier) {
      if (!earlier.some((other) => other.signer === signer && other.at !== at)) continue;
      if (!companies.gatewayOf(signer)) this.splitAmong = earlier.map((other) => other.at);
      companies.begin(signer, at);
    }
  }

  /** The gateway at which the calls of one of its signers stay together. */
  get company(): Gateway | undefined {
    return this.#spots.map(({ signer }) => this.sending.sender.companies.gatewayOf(signer)).find(Boolean);
  }

  get #spots(): Spot[] {
    return this.#call.isQueued ? this.#call.legs : [];
  }

  get hasPosition(): boolean {
    return this.#call.legs.some(({ at }) => at.lane);
  }

  get isFirst(): boolean {
    return this.#spots.every(({ before }) => !before);
  }

  /** Reports whether its position lets it go. It returns an error if it is to end unsent. */
  mayLeave(): boolean | HarborlineError {
    return this.sending.mayLeave();
  }

  /** It has given way, and some that joined before it are not saved yet. */
  get wouldPass(): boolean {
    return (
      this.#call.state === "aside" &&
      this.#call.legs.some(({ line }) => line?.head && turnOf(line.head).#number < this.#number)
    );
  }

  /** It has given way, and none is left in those queues. */
  get isAlone(): boolean {
    return this.#call.state === "aside" && this.#call.legs.every(({ line }) => !line?.head);
  }

  /** The refusal that holds up the requests before this one. */
  get refusalAhead(): HarborlineError | undefined {
    return this.#spots.find(({ before, line }) => before && line?.queue?.refusal)?.line?.queue?.refusal;
  }

  /** Grows whenever one of its queues moves on. */
  get progress(): number {
    return this.#spots.reduce((sum, spot) => sum + queueOf(spot).lastSaved, 0);
  }

  /** A later request may be ordered. */
  get isPassed(): boolean {
    return this.#spots.some((spot) => queueOf(spot).lastExposed > this.#number);
  }

  /** A later request is open at a gateway that does not have this one. */
  get mayBePassed(): boolean {
    return this.#spots.map(queueOf).some(({ lastOpen }) =>
      [...lastOpen].some(([gateway, last]) => {
        while (last && !turnOf(last).member.openAt().includes(gateway)) last = last.before;
        lastOpen.set(gateway, last);
        return last && turnOf(last).#number > this.#number && !this.member.openAt().includes(gateway);
      }),
    );
  }

  /** Those that have all the requests just before this one and would keep their order, the one that got them last first. */
  get leads(): Gateway[] {
    if (!this.sending.sender.keepsLines) return [];
    const [first = [], ...others] = this.#spots.flatMap(({ before }) =>
      before ? [turnOf(before).member.openAt()] : [],
    );
    return first.filter((gateway) => others.every((open) => open.includes(gateway))).reverse();
  }

  /** The attempts at a gateway of the requests just before this one. */
  attemptsAhead(gateway: Gateway): { tag?: number }[] {
    return this.#spots.flatMap(({ before }) => (before && turnOf(before).member.attemptAt(gateway)) ?? []);
  }

  /** Reports whether its queues have room for it. If one has none, it is nudged when a request leaves that. */
  seekRoom(): boolean {
    const full = this.#call.isUnsent && this.#spots.map(queueOf).find(({ sent }) => sent >= maxSent);
    if (full) full.waiting = this.member;
    return !full;
  }

  /** Removes the requests just before this one that wait because of a chain which this one does not name. */
  clearWay(): void {
    for (const spot of this.#spots) {
      for (let { before } = spot; before; { before } = spot) {
        const earlier = turnOf(before);
        const [refusal] = earlier.#spots.flatMap(({ chain, line }) => {
          const refusal = line?.queue?.refusal ?? earlier.#refusal;
          return refusal?.chain === chain && !this.#call.legs.some((leg) => leg.chain === chain) ? refusal : [];
        });
        if (!refusal || earlier.member.openAt().length > 0) break;
        if (spot.keepsOut(before)) earlier.member.notePassed(spot.chain, false);
        earlier.member.giveWay(refusal);
      }
    }
  }

  nudgeNext(): void {
    for (const { next } of this.#spots) if (next) turnOf(next).member.nudge();
  }

  noteAttempt(gateway: Gateway): void {
    for (const spot of this.#spots) {
      const queue = queueOf(spot);
      const last = queue.lastOpen.get(gateway);
      if (!last || turnOf(last).#number < this.#number) queue.lastOpen.set(gateway, spot);
      if (this.#call.isUnsent) queue.sent++;
      if (this.#spots.length > 1) this.sending.sender.companies.noteBundle(spot.signer, gateway, this.#isSplit);
    }
    if (this.#call.isUnsent) this.sending.depart();
    this.#refusal = undefined;
    this.nudgeNext();
  }

  noteRefusal(refusal: HarborlineError): void {
    const named = this.#spots.filter(({ chain }) => chain === refusal.chain);
    for (const spot of named.length > 0 ? named : this.#spots) queueOf(spot).refusal = refusal;
    this.#refusal = refusal;
    this.nudgeNext();
  }

  noteExposure(): void {
    for (const queue of this.#spots.map(queueOf)) queue.lastExposed = Math.max(queue.lastExposed, this.#number);
  }

  /** Tells the earlier requests of its lines that it is in the log. */
  notePlace(): void {
    for (const spot of this.#spots) {
      const isTold = (earlier: Spot) => turnOf(earlier).#keptOutOn?.includes(spot.chain);
      const tell = (earlier: Spot) => {
        if (!spot.keepsOut(earlier)) return;
        (turnOf(earlier).#keptOutOn ??= []).push(spot.chain);
        turnOf(earlier).member.notePassed(spot.chain, true);
      };
      for (let earlier = spot.before; earlier && !isTold(earlier); earlier = earlier.before) tell(earlier);
      for (const earlier of spot.line?.aside() ?? []) if (!isTold(earlier)) tell(earlier);
    }
  }

  /** Takes a gateway's word that it is saved or has ended, so that later ones need no longer wait for it. */
  noteSaved(): void {
    this.noteExposure();
    for (const queue of this.#spots.map(queueOf)) {
      [queue.refusal, queue.lastSaved] = [undefined, Math.max(queue.lastSaved, this.#number)];
    }
    this.#leaveQueues();
    this.sending.sender.book.claim(this.#call);
  }

  /** Lets later ones pass. Unless it is to wait for the earlier ones, it may pass those too. */
  stepAside(waits = true): void {
    if (this.#call.state !== "sent") return;
    this.#leaveQueues();
    this.sending.sender.book.setAside(this.#call);
    if (!waits) this.#number = 0;
  }

  /** Returns to its queues, once it is alone. */
  rejoin(): void {
    this.sending.sender.book.rejoin(this.#call);
    [this.#number, this.#keptOutOn] = [++lastNumber, undefined];
    for (const queue of this.#spots.map(queueOf)) queue.sent++;
  }

  end(): void {
    this.#leaveQueues();
    this.sending.end();
  }

  /** Comes just before the book takes the call out of its queues. */
  #leaveQueues(): void {
    for (const spot of this.#spots) {
      const queue = queueOf(spot);
      for (const [gateway, last] of queue.lastOpen) if (last === spot) queue.lastOpen.set(gateway, spot.before);
      if (this.#call.isUnsent) continue;
      queue.sent--;
      queue.waiting?.nudge();
      queue.waiting = undefined;
    }
    this.nudgeNext();
  }
}
