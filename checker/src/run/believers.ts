// Users of the client library. What it returns to them is recorded as believed.
import { Client, HarborlineError, Network, type Outcome, Submission } from "@harborline/client";
import { type Liar, type Lie, LIES } from "../liar/liar.js";
import type { Belief, Walk } from "../record.js";
import { must, range } from "../util.js";
import { GoClient } from "./go-client.js";
import { GUEST } from "./plan.js";
import type { Session } from "./session.js";
import type { Users } from "./users.js";

type Content = Pick<Belief, "ending" | "readings" | "span" | "walk" | "error">;

/** Records what a call of the library gave, and returns that. */
async function believe(
  session: Session,
  about: Omit<Belief, keyof Content>,
  call: () => Promise<Content>,
  lies = () => 0,
) {
  const before = lies();
  const content = await call().catch((error: unknown): Content => {
    if (error instanceof HarborlineError) return { error: { code: error.code, message: error.message } };
    if (error instanceof DOMException) return { error: { code: "timeout", message: error.message } };
    throw error;
  });
  session.recorder.add("belief", { ...about, ...content, lied: lies() > before });
  return content;
}

async function ending(id: string, call: Promise<Outcome>): Promise<Content> {
  try {
    const { committed, legs, slot } = await call;
    const results = legs.map(({ chain, result, fromLog }) => ({ chain, result, ...(fromLog && { fromLog }) }));
    return { ending: { id, as: committed ? "committed" : "aborted", slot, results } };
  } catch (error) {
    // Such an error tells the user that signing the calls anew is safe.
    if (error instanceof HarborlineError && error.code === "expired" && error.refused)
      return { ending: { id, as: "expired" } };
    throw error;
  }
}

/** Follows a history through a few pages, or with `whole` to its end. */
async function walk(session: Session, client: Client, whole: boolean): Promise<Content> {
  const { random } = session;
  const question = {
    chain: random.pick(session.chains).name,
    account: whole || random.chance(0.8) ? random.skewed(session.accounts) : undefined,
    from: whole || random.chance(0.5) ? undefined : random.between(1, Math.max(1, session.slot)),
    oldestFirst: random.chance(0.5),
    limit: whole ? 100 : random.pick([1, 3, 20, 100]),
  };
  const pages: Walk["pages"] = [];
  let cursor = question.from?.toString();
  do {
    const { outcomes, more, next, slot } = await client.history(question.chain, { ...question, cursor });
    pages.push({ slot, more, ids: outcomes.map(({ id }) => id) });
    cursor = next;
  } while (pages.at(-1)?.more && (whole || pages.length < 3));
  return { walk: { ...question, pages } };
}

/** Reports whether a real gateway gave the pages. */
export async function askHistory(session: Session, whole = false): Promise<boolean> {
  return !(await believe(session, { call: "history" }, () => walk(session, session.library(), whole))).error;
}

/** Sends bytes that had their ending long ago, and reports whether a real gateway proves one. */
export async function askOldEnding(session: Session, bytes: Buffer): Promise<boolean> {
  const submission = Submission.parse(session.network, bytes);
  const call = () => ending(submission.id, session.library().submit(submission));
  return !(await believe(session, { call: "resend", id: submission.id }, call)).error;
}

/** A new client, whose only gateway is the liar, makes one call of each kind. Go's takes turns with TypeScript's. */
export async function visitLiar(session: Session, users: Users, liar: Liar, url: string, turn: number): Promise<void> {
  const { random } = session;
  const lies = Object.keys(LIES) as Lie[];
  const lie = must(lies[turn % lies.length]);
  const timeoutMs = ["false-log", "guest-absent", "old-header"].includes(lie) ? 8000 : 2000;
  const gateway = `${url}/${lie}/${turn}`;
  const client = new Client(Network.parse(session.genesis), { gateways: [gateway], timeoutMs });
  const go = Math.floor(turn / lies.length) % 2 === 1 ? new GoClient(session.genesisFile, gateway) : undefined;
  const submit = (submission: Submission) =>
    go?.call<Content>({ submission: Buffer.from(submission.toBytes()).toString("base64"), timeoutMs }) ??
    ending(submission.id, client.submit(submission));
  const ask = (call: Belief["call"], run: () => Promise<Content>, more = {}) =>
    believe(session, { call, lie, go: go && true, ...more }, run, () => liar.told.get(String(turn)) ?? 0);

  const draft = users.workload.forLiar(lie.includes("guest") || lie === "false-log");
  // A client that is to be shown an old header must not have seen a newer one.
  const { id, content } =
    lie === "old-header"
      ? { id: "", content: {} }
      : await users.sendElsewhere(draft, lie === "guest-absent" ? 1500 : 60_000, (submission) =>
          ask("submit", () => submit(submission)),
        );
  const chains = draft.legs.map(({ chain }) => chain);
  // The guest's forged reading is sound, so that a client which believes it shows the forgeries to be well made.
  const ofGuest = lie === "forge" && session.has(GUEST) && random.chance(0.4);
  const asked = ofGuest ? GUEST.name : (session.succeeded ?? must(chains.find((chain) => chain !== GUEST.name)));
  const queries = range(2).map(() => ({
    chain: asked,
    name: "balance",
    args: { account: random.skewed(session.accounts) },
  }));
  const read = async (): Promise<Content> => {
    if (go) return go.call({ queries, timeoutMs });
    const { readings } = await client.read(queries);
    return { readings: readings.map(({ slot, result }, i) => ({ query: must(queries[i]), slot, result })) };
  };
  const retired = session.succeeded === asked;
  await ask("read", read, {
    knew: content.ending?.as === "committed" ? content.ending.slot : undefined,
    retired,
    chain: asked,
  });
  go?.close();
  if (go || !["none", "flip", "replay", "omit"].includes(lie)) return;

  await ask("lookup", () => ending(id, client.lookup(id, chains)));
  await ask("history", () => walk(session, client, false));
  await ask("watch", async () => {
    const span = { chain: asked, from: Math.max(1, session.slot - 20), until: 0, ids: [] as string[] };
    const spans = client.watch(asked, { from: span.from, signal: AbortSignal.timeout(2000) });
    let count = 0;
    for await (const { until, outcomes } of spans) {
      span.until = until;
      span.ids.push(...outcomes.map((outcome) => outcome.id));
      if (++count === 3) break;
    }
    return { span };
  });
}

/** A new client sends some calls of one user without waiting, and its only gateway reorders them. */
export function sendInOrder(session: Session, users: Users, url: string, turn: number): Promise<void> {
  const sender = `${turn % 2 === 1 ? "go" : "typescript"}-${turn}`;
  const [gateway, timeoutMs] = [`${url}/reorder/${sender}`, 2000];
  return users.sendSeries(sender, async (unsigned, key) => {
    if (turn % 2 === 0) {
      const client = new Client(Network.parse(session.genesis), { gateways: [gateway], timeoutMs });
      await Promise.allSettled(unsigned.map((submission) => client.submit(submission.sign(key))));
      return unsigned.map((submission) => Buffer.from(submission.toBytes()));
    }
    const go = new GoClient(session.genesisFile, gateway);
    const series = unsigned.map((submission) => Buffer.from(submission.toBytes()).toString("base64"));
    const { sent } = await go.call<{ sent?: string[] }>({ series, secret: key.exportSeed(), timeoutMs });
    go.close();
    return must(sent).map((bytes) => Buffer.from(bytes, "base64"));
  });
}
