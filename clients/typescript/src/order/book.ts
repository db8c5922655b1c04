import { Call, type Leg, type LineKey, nameOf, type Part, type State } from "./call.js";
import { Line } from "./line.js";
import { isSame, lastRank, type Life, noPosition, type Position, raised, rankOf } from "./position.js";
import { isDue, lowest, type Need, noNeed, positionsOf, type Step, stepOf, steps } from "./rule.js";

export type Verdict<C, Q> =
  | { step: "leave" | "wait" | "prove" }
  | { step: "sign"; at: Position[] } // the lowest for each leg
  | { step: "refuse"; cured: Leg<C, Q>[] }; // those that need a new signature

/** Has the lines of one client. Its methods are the events of a call's life. */
export class Book<C, Q> {
  readonly #lines = new Map<string, Line<C, Q>>();
  /** The last call of each id that has an ordered leg. */
  readonly #byId = new Map<string, Call<C, Q>>();
  /** The abandoned calls, in the order of their ends. */
  readonly #gone = new Set<Call<C, Q>>();
  /** What expires before this can no longer be ordered. */
  #past = 0;

  /** How many lines have calls. */
  get size(): number {
    return this.#lines.size;
  }

  /** It has a use for expire. */
  get remembers(): boolean {
    return this.#gone.size > 0;
  }

  lineOf({ name }: Leg<C, Q>): Line<C, Q> | undefined {
    return this.#lines.get(name);
  }

  /** Yields the calls of an id that have left and not ended, the last first. */
  *sendings(id: string): Generator<Call<C, Q>> {
    for (let call = this.#byId.get(id); call; call = call.twin) if (!call.isUnsent) yield call;
  }

  /** Says whether a call may leave, and at which positions. Only one that has not left is ever signed again or refused. */
  next(call: Call<C, Q>): Verdict<C, Q> {
    if (call.state !== "waiting") return { step: call.state === "signing" ? "wait" : "leave" };
    const each = call.legs.map((leg): Step => {
      const line = leg.line as Line<C, Q>;
      this.#expireIn(line);
      const step = stepOf(leg, line);
      if (step === "leave" || !line.isStale || !isDue(leg)) return step;
      line.recount();
      return stepOf(leg, line);
    });
    const step = steps.findLast((step) => each.includes(step)) ?? "leave";
    if (step !== "sign" && step !== "refuse") return { step };
    if (step === "refuse" && call.isStored && !call.isAbsent) return { step: "prove" };
    // This spares a key's bundle a second signature. A device is asked at once.
    const awaitsLookup = call.legs.some(({ line }, i) => line?.stored && each[i] === "prove");
    if (step === "sign" && awaitsLookup && call.legs.every(({ way }) => way !== "device")) return { step: "prove" };
    const legs = call.legs.filter((_, i) => each[i] === step);
    if (step === "sign") return { step, at: positionsOf(call, legs) };
    return { step, cured: legs.filter(({ way, isStranded }) => way === "prompt" && !isStranded) };
  }

  /** Yields the calls whose proofs a waiting one may be waiting for, which include itself if it is stored. One may come twice. */
  *claims(waiting: Call<C, Q>): Generator<Call<C, Q>> {
    const { legs, isStored, isAbsent } = waiting;
    if (isStored && !isAbsent && legs.some((leg) => leg.line && stepOf(leg, leg.line) === "refuse")) yield waiting;
    for (const { line, way } of legs) {
      if (!line?.claimed || way === "unordered") continue;
      for (const { isOpen, call } of line.pastQueue()) if (isOpen && call.isClaimed) yield call;
    }
  }

  /** Answers for a call with a given life, which has yet to join. */
  need(key: LineKey, life: Life): Need {
    const line = this.#lines.get(nameOf(key));
    if (!line) return noNeed;
    this.#expireIn(line);
    line.recount();
    return { at: lowest(line, line.head && line.last, life), isBound: line.hasLoose };
  }

  /** Reports whether a line is bound by a stored call that has yet to be looked up. A key then signs nothing early in that lane. */
  isInDoubt(key: LineKey): boolean {
    return Boolean(this.#lines.get(nameOf(key))?.stored);
  }

  /**
   * Reports whether a call that has yet to join can keep positions that were signed earlier. If they have left before, they must
   * still be the highest of their lines. Otherwise they must need no proof.
   */
  fits({ id, legs, life }: Call<C, Q>, wasSent: boolean): boolean {
    return legs.every((leg) => {
      if (leg.way !== "key" && leg.way !== "device") return true;
      const [{ at }, need, first] = [leg, this.need(leg, life).at, leg.original(this.#byId.get(id))];
      if (!first) return !wasSent && (!need.lane || (need.lane === at.lane && isSame(raised(at, need.number), at)));
      const top = first.line?.top ?? 0;
      return first.isOpen && need.lane === at.lane && rankOf(need) <= rankOf(at) + 1 && top <= rankOf(at);
    });
  }

  /** Puts a call at the end of its queues. */
  join(call: Call<C, Q>): void {
    if (call.isOrdered) {
      call.twin = this.#byId.get(call.id);
      this.#byId.set(call.id, call);
    }
    for (const leg of call.legs) {
      if (call.twin && !call.twin.isOrdered) leg.way = "unordered"; // its id is settled
      leg.isClear = this.#enter(leg).looseAwaited.areKeptOutBy(leg.at, call.life);
    }
  }

  #enter(leg: Leg<C, Q>): Line<C, Q> {
    leg.line = this.#lines.get(leg.name);
    if (!leg.line) this.#lines.set(leg.name, (leg.line = new Line()));
    leg.line.place(leg);
    return leg.line;
  }

  /** Gives a waiting call the positions at which it is being signed again. Then comes signed. */
  resign(call: Call<C, Q>, at: Position[]): void {
    call.state = "signing";
    call.legs.forEach((leg, i) => {
      const moved = at[i] ?? leg.at;
      if (moved.lane !== leg.at.lane) leg.floor = 0;
      leg.isSpent &&= moved.lane === leg.at.lane && moved.number === leg.at.number;
      [leg.at, leg.passed] = [moved, false];
      leg.isClear = leg.line?.looseAwaited.areKeptOutBy(leg.at, call.life) ?? true;
    });
  }

  signed(call: Call<C, Q>): void {
    call.state = "waiting";
  }

  /** Follows the verdict "leave" for a waiting call. */
  depart(call: Call<C, Q>): void {
    call.state = "sent";
    for (const leg of call.legs) {
      const { line, at } = leg;
      // A repeat adds nothing to an original that cannot run late, and its line may be in another lane by now.
      if (!line || leg.way === "unordered" || leg.isSpent || leg.original(call.twin)?.isOpen === false) continue;
      if (!at.lane && call.isAwaited) continue;
      if (at.lane) {
        if (at.lane !== line.lane) {
          if (leg.passesStandIn) this.#releaseLoose(line);
          line.turnTo(at.lane, leg.next);
        }
        line.top = Math.max(line.top, rankOf(at));
      }
      leg.isOpen = true;
      line.count(leg);
    }
  }

  /** Lets later calls pass a sent one. */
  setAside(call: Call<C, Q>): void {
    this.#move(call, "aside");
  }

  /** Returns a call from there to its queues, which must be empty. */
  rejoin(call: Call<C, Q>): void {
    this.#move(call, "sent");
  }

  /** Takes a gateway's word that a call is saved. */
  claim(call: Call<C, Q>): void {
    if (call.state === "sent" || call.state === "aside") this.#move(call, "claimed");
  }

  /** Takes the log's word on one of claims. */
  prove(call: Call<C, Q>, isSaved: boolean): void {
    if (call.state === "waiting" && call.isStored) {
      call.isAbsent = !isSaved;
      if (isSaved) this.settle(call.id);
    } else if (isSaved && call.isClaimed) {
      this.settle(call.id);
      if (call.state === "claimed") this.#move(call, "proven");
    } else if (call.state === "abandonedClaimed") {
      this.#move(call, "abandoned");
    }
  }

  /**
   * Takes one chain's word on a stored call, which is all that the line of that leg needs. A chain places an id only once, but its
   * word proves nothing of another. Then comes prove, when all have answered.
   */
  proveOn(leg: Leg<C, Q>, isPlaced: boolean): void {
    if (isPlaced) {
      this.settle(leg.call.id, ({ chain }) => chain === leg.chain);
    } else if (leg.line && leg.isOpen && leg.isInDoubt) {
      leg.line.stored--;
      leg.isAbsent = true;
    }
  }

  /** Ends a call without an outcome, after a gateway may have got its bytes. A decline is such an end. */
  abandon(call: Call<C, Q>): void {
    if (!call.isOrdered || call.state === "ended") {
      this.end(call);
      return;
    }
    // It stands for the same bytes of earlier calls, so that a program which tries again and again takes no more room.
    const repeated: Call<C, Q>[] = [];
    const isCovered = ({ isOpen, at }: Leg<C, Q>, i: number) =>
      !isOpen || (call.legs[i]?.isOpen && isSame(call.legs[i].at, at));
    for (let twin = call.twin; twin; twin = twin.twin) {
      const isAlike = twin.state === "abandoned" || (twin.isInDoubt && call.isStored);
      if (isAlike && twin.isAwaited === call.isAwaited && twin.legs.every(isCovered)) repeated.push(twin);
    }
    this.#gone.add(call);
    this.#move(call, call.state === "claimed" || call.isStored ? "abandonedClaimed" : "abandoned");
    for (const leg of call.legs) {
      if (!leg.isOpen || leg.at.lane) continue;
      // Not every later call keeps it out, and its error says so. But the calls that wait now were made before that error.
      for (let later = leg.line?.head; later; later = later.next) later.isStranded = later.call.isUnsent;
      this.#release(leg);
    }
    this.#endIfHarmless(call);
    for (const twin of repeated) this.end(twin);
  }

  /**
   * Follows abandon, for a call that is unprotected. A chain aborts it once its signer has used the lane of standInAt. So a loose call
   * there stands in for it, in each line that has no lane yet, since one position cannot follow two.
   */
  standIn({ id, life, legs }: Call<C, Q>, at: Position, owner: C): void {
    const parts = legs.map(({ signer, chain, name, way, at: { lane } }): Part => {
      const isBound = way !== "unordered" && !lane && !this.#lines.get(name)?.hasLane;
      return isBound ? { signer, chain, way: "fixed", at } : { signer, chain, way: "unordered", at: noPosition };
    });
    const call = new Call<C, Q>(id, life, parts, owner);
    if (!call.isOrdered) return;
    [call.state, call.isStored, call.standsIn, call.twin] = ["abandoned", true, true, this.#byId.get(id)];
    this.#byId.set(id, call);
    this.#gone.add(call);
    for (const leg of call.legs.filter(({ way }) => way === "fixed")) {
      const line = this.#enter(leg);
      line.turnTo(at.lane, line.head);
      [line.top, leg.isOpen] = [rankOf(at), true];
      line.count(leg);
    }
  }

  /** Takes out a call that never left the client, or whose id is settled. */
  end(call: Call<C, Q>): void {
    if (call.state === "ended") return;
    if (call.isAbandoned) this.#spendRepeats(call);
    this.#move(call, "ended");
    this.#gone.delete(call);
    const last = this.#byId.get(call.id);
    if (last === call && call.twin) this.#byId.set(call.id, call.twin);
    else if (last === call) this.#byId.delete(call.id);
    else for (let later = last; later; later = later.twin) if (later.twin === call) later.twin = call.twin;
  }

  /**
   * Keeps the waiting repeats of a call that is about to be forgotten from passing for new calls. Those that the client cannot
   * sign again would be refused as never sent, though their original may have committed.
   */
  #spendRepeats(call: Call<C, Q>): void {
    for (const first of call.legs) {
      if (first.way === "unordered" || !first.at.lane) continue;
      // Those that joined after another sending of the same bytes repeat that one. An id may have thousands of calls, so this is one walk.
      let repeats: Leg<C, Q>[] = [];
      for (let later = this.#byId.get(call.id); later && later !== call; later = later.twin) {
        const leg = first.twinIn(later);
        if (!leg) continue;
        if (!later.isUnsent) repeats = [];
        repeats.push(leg);
      }
      for (const leg of repeats) leg.isSpent ||= leg.way === "prompt" || leg.way === "fixed";
    }
  }

  /** Is for an id that is in the log or has expired. None of its calls can run late, whatever their positions. */
  settle(id: string, applies: (leg: Leg<C, Q>) => boolean = () => true): void {
    for (let call = this.#byId.get(id); call; call = call.twin) {
      for (const leg of call.legs) {
        if (!applies(leg)) continue;
        leg.way = "unordered";
        this.#release(leg);
      }
      this.#endIfHarmless(call);
    }
  }

  /**
   * Frees a call's lines of the loose calls that it keeps out. It comes after settle, and only if the commit is known to be of
   * these very positions. An abort is not enough, since a chain that lacks room does not remember the number.
   */
  commit({ legs, life }: Call<C, Q>): void {
    for (const { name, at } of legs) {
      const line = this.#lines.get(name);
      if (!line?.hasLoose || line.lane !== at.lane) continue;
      line.recount();
      if (line.loose.areKeptOutBy(at, life) && line.looseAwaited.areKeptOutBy(at, life)) this.#releaseLoose(line);
    }
  }

  /**
   * Takes such an abort, after settle. If the call had the highest number that has left in the lane of a stored one, somebody else has
   * gone further there, and each next number might abort too. So the line goes on from halfway to the lane's end. It stays bound,
   * since the chain may forget that number before the loose calls expire.
   */
  overtaken({ legs, isStored }: Call<C, Q>): void {
    for (const { name, at } of isStored ? [] : legs) {
      const line = this.#lines.get(name);
      if (!line?.hasLoose || line.lane !== at.lane || line.top !== rankOf(at)) continue;
      const followsStored = [...line.pastQueue()].some(({ isOpen, call }) => isOpen && call.isStored);
      if (followsStored) line.top += Math.floor((lastRank - line.top) / 2);
    }
  }

  /** Takes a time that the log has surely passed, and forgets abandoned calls that expired before it. */
  expire(past: number): void {
    this.#past = past;
    for (const call of this.#gone) {
      if (call.life.expiry >= past) break;
      this.end(call);
    }
  }

  /** Does that for a line whose loose calls have all expired, which may have ended after a longer-lived call. */
  #expireIn(line: Line<C, Q>): void {
    if (line.hasLoose && Math.max(line.loose.expiry, line.looseAwaited.expiry) < this.#past) this.#releaseLoose(line);
  }

  #releaseLoose(line: Line<C, Q>): void {
    for (const leg of line.pastQueue()) {
      const tally = line.tallyOf(leg);
      if (tally !== line.loose && tally !== line.looseAwaited) continue;
      this.#release(leg);
      this.#endIfHarmless(leg.call);
    }
  }

  /** Is for a leg that cannot run late. */
  #release(leg: Leg<C, Q>): void {
    if (!leg.isOpen) return;
    leg.line?.uncount(leg);
    leg.isOpen = false;
    if (leg.call.isQueued || leg.call.state === "aside") return;
    leg.line?.unlink(leg);
    this.#leave(leg);
  }

  #endIfHarmless(call: Call<C, Q>): void {
    if (call.isAbandoned && !call.legs.some(({ isOpen }) => isOpen)) this.end(call);
  }

  /** Follows the unlinking of a leg that does not come back. */
  #leave(leg: Leg<C, Q>): void {
    if (!leg.line?.first) this.#lines.delete(leg.name);
    leg.line = undefined;
  }

  /** Takes a call to a state that has another place in its lines, or none. */
  #move(call: Call<C, Q>, state: State): void {
    for (const leg of call.legs) {
      leg.line?.unlink(leg);
      if (leg.isOpen) leg.line?.uncount(leg);
    }
    call.state = state;
    for (const leg of call.legs) {
      leg.isOpen &&= state !== "proven" && state !== "ended";
      if (!leg.line) continue;
      if (leg.isOpen || call.isQueued || state === "aside") leg.line.place(leg);
      else this.#leave(leg);
      if (leg.isOpen) leg.line.count(leg);
    }
  }
}
