// Errands are bundles that a chain's program has placed. Their home's events tell what has become of each.

import type { Event, PastOutcome } from "./answers.js";
import type { Client } from "./client.js";
import { toUtf8 } from "./codec.js";
import { digest } from "./crypto.js";
import { HarborlineError } from "./errors.js";
import type { CallOptions } from "./options.js";

/** The word of an errand's home, verified. */
export interface Errand {
  /** It is forfeited if the home has lost a bundle that may have carried it on its other chains. */
  state: "open" | "committed" | "lapsed" | "forfeited";
  /** It has placed the errand, carried it or ended it. lookup gives the other legs of one that has committed. */
  outcome: PastOutcome;
}

const states = new Map<string, Errand["state"]>([
  ["_errand", "open"],
  ["_errand_done", "committed"],
  ["_errand_lapsed", "lapsed"],
  ["_errand_forfeited", "forfeited"],
]);

/** Only the events of an errand's home name the board. */
function newsIn(events: Event[]): { id: string; state: Errand["state"] }[] {
  const board = digest("harborline/errand-board/1");
  return events.flatMap(({ name, data }) => {
    const [state, notice] = [states.get(name), data as { id?: unknown; board?: unknown } | null];
    return state && notice?.board === board && typeof notice.id === "string" ? [{ id: notice.id, state }] : [];
  });
}

/** Returns the ids of the errands that a call has placed, from its events. */
export function errandsIn(events: Event[]): string[] {
  return [...new Set(newsIn(events).flatMap(({ id, state }) => (state === "open" ? [id] : [])))];
}

/**
 * Returns the account, on every chain, of a party of the chain with this number. On an EVM chain its name is its
 * address, which may be checksummed.
 */
export function partyAccount(home: number, party: string): string {
  const number = new Uint8Array(4);
  new DataView(number.buffer).setUint32(0, home);
  if (/^0x[0-9a-f]{40}$/i.test(party)) {
    return party.slice(2).toLowerCase() + home.toString(16).padStart(8, "0") + "dd".repeat(8);
  }
  return digest("harborline/party/1", number, toUtf8(party));
}

function lastIn(outcomes: PastOutcome[], id: string): Errand | undefined {
  const all = outcomes.flatMap((outcome) =>
    newsIn(outcome.events).flatMap((news) => (news.id === id ? [{ state: news.state, outcome }] : [])),
  );
  return all.at(-1);
}

/** Also returns the cursor after the history that it has read. */
async function find(client: Client, home: string, id: string, { signal }: CallOptions): Promise<[Errand, string]> {
  let [errand, cursor] = [undefined as Errand | undefined, undefined as string | undefined];
  for (;;) {
    const page = await client.history(home, { account: id, oldestFirst: true, cursor, signal });
    [errand, cursor] = [lastIn(page.outcomes, id) ?? errand, page.next];
    if (page.more) continue;
    if (errand) return [errand, page.next];
    throw new HarborlineError("not_found", `${home} has placed no errand ${id}`, { chain: home });
  }
}

/** Finds an errand in its home's history. It throws not_found if that has placed none with the id. */
export async function findErrand(client: Client, home: string, id: string, options: CallOptions = {}): Promise<Errand> {
  return (await find(client, home, id.toLowerCase(), options))[0];
}

/** Is findErrand once the errand is no longer open. */
export async function awaitErrand(
  client: Client,
  home: string,
  id: string,
  options: CallOptions = {},
): Promise<Errand> {
  const account = id.toLowerCase();
  const [errand, from] = await find(client, home, account, options);
  if (errand.state !== "open") return errand;
  for await (const span of client.watch(home, { account, from, signal: options.signal })) {
    const later = lastIn(span.outcomes, account);
    if (later && later.state !== "open") return later;
  }
  throw new HarborlineError("closed", "the watch has ended before the errand");
}
