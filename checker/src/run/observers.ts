// Those who only look: at each chain's history, the executors' roots, the books and the gateways' status.
import { setTimeout as sleep } from "node:timers/promises";
import type { Books, Span } from "../record.js";
import { now } from "../record.js";
import { outcomeOf, type RawOutcome, type Slot, slotOf } from "./gateway.js";
import type { Session } from "./session.js";

const ROOTS_PER_PAGE = 4096;

/** Records a chain's history until done says so, changing gateways whenever one fails. */
export async function watch(
  session: Session,
  observer: Span["observer"],
  chain: string,
  done: (until: number) => boolean,
): Promise<void> {
  type Raw = { fromSlot: Slot; untilSlot: Slot; nextPage?: number; outcomes?: RawOutcome[] };
  for (let next = 1; !done(next - 1);) {
    let parts: Raw[] = []; // a very large slot takes several
    for await (const { body } of session.anyGateway().stream<Raw>("Watch", { chain, fromSlot: next }, 3000)) {
      if (body?.fromSlot) parts.push(body);
      if (body?.untilSlot && !body.nextPage) {
        const [from, until] = [slotOf(parts[0]?.fromSlot), slotOf(body.untilSlot)];
        const outcomes = parts
          .flatMap((part) => part.outcomes ?? [])
          .map((outcome) => outcomeOf({ ...outcome, chain }));
        parts = [];
        session.recorder.add("span", { observer, chain, at: now(), asked: next, from, until, outcomes });
        next = until + 1;
      }
      if (done(next - 1)) return;
    }
    await sleep(100);
  }
}

/** Records each executor's roots from a slot on. */
export async function askRoots(session: Session, chain: string, fromSlot: number): Promise<void> {
  type Raw = { answered?: boolean; sinceSlot: Slot; headSlot: Slot; roots?: { slot: Slot; root: string }[] };
  const request = { chain, fromSlot, limit: ROOTS_PER_PAGE };
  const { body } = await session.anyGateway().call<{ executors?: Raw[] }>("Roots", request);
  let more = Infinity;
  for (const [executor, answer] of (body?.executors ?? []).entries()) {
    if (!answer.answered) continue;
    const roots = (answer.roots ?? []).map(({ slot, root }): [number, string] => [slotOf(slot), root]);
    const cut = roots[ROOTS_PER_PAGE - 1]?.[0];
    const from = Math.max(fromSlot, slotOf(answer.sinceSlot));
    session.recorder.add("roots", { chain, executor, from, until: cut ?? slotOf(answer.headSlot), roots });
    more = Math.min(more, cut ?? Infinity);
  }
  if (more < Infinity) await askRoots(session, chain, more + 1);
}

/** Adds up every chain at one slot, and reports whether all answered. */
export async function askBooks(session: Session): Promise<boolean> {
  const pages: Books["pages"] = [];
  let slot: number | undefined;
  let queries = session.chains.map(({ name }) => ({ chain: name, name: "audit", args: { from: 0 } }));
  while (queries.length > 0) {
    const { answer } = await session.read(queries, slot === undefined ? {} : { exactlySlot: slot });
    if (!answer) return false;
    slot = answer.slot;
    queries = answer.readings.flatMap(({ chain, result }) => {
      const page = { ...(result as Books["pages"][number] & { next: number }), chain };
      pages.push(page);
      return page.next ? [{ chain, name: "audit", args: { from: page.next } }] : [];
    });
  }
  session.recorder.add("books", { slot: slot ?? 0, pages });
  return true;
}

/** Asks every gateway, and reports whether all are ready and hear every node. */
export async function askStatus(session: Session, patienceMs = 2000): Promise<boolean> {
  type Raw = { ready?: boolean; slot: Slot; nodes?: { name: string; answering?: boolean }[] };
  const views = session.gateways.map(async (gateway) => {
    const { body } = await gateway.call<Raw>("Status", {}, patienceMs);
    const silent = body ? (body.nodes ?? []).filter((node) => !node.answering) : [{ name: `gateway:${gateway.index}` }];
    session.slot = Math.max(session.slot, slotOf(body?.slot));
    session.recorder.add("status", { at: now(), slot: slotOf(body?.slot), silent: silent.map(({ name }) => name) });
    return body?.ready === true && silent.length === 0;
  });
  return (await Promise.all(views)).every(Boolean);
}
