// The method Stream, as Connect JSON over HTTP/2. Its outcomes are canonical bytes, so they are only counted.
import http2 from "node:http2";
import { type Attempt, now, type Recorder, type Tags } from "../record.js";
import { envelope, type Gateway, keyFor, type RawWords, type Slot, slotOf, unwrap, wordsOf } from "./gateway.js";

/** How long a stream takes new submissions. Then its side is closed, and another is opened. */
const OPEN_MS = 1000;
/** A gateway with an open tag is never silent for this long, unless it is frozen or cut off. */
const SILENCE_MS = 8000;
/** A bundle on a dead chain may stay open for longer than a user cares to wait. */
const LIFE_MS = 30_000;

interface Tagged {
  tag: string;
}
interface Raw {
  saved?: (Tagged & { slot: Slot; batch?: number })[];
  final?: Tagged[];
  expired?: (Tagged & RawWords)[];
  refused?: (Tagged & { refusal: { code: string; message: string; chain?: string; retryAfterMs?: number } })[];
  error?: unknown;
}

export class TagStream {
  readonly #stream: http2.ClientHttp2Stream;
  readonly #entry: Tags = { whole: false, tags: [] };
  readonly #waiting: { attempt: Attempt; end: () => void }[] = [];

  constructor({ url }: Gateway, recorder: Recorder) {
    const connection = http2.connect(url).on("error", () => undefined);
    const headers = { ":method": "POST", ":path": "/harborline.v1.GatewayService/Stream", ...keyFor(url) };
    this.#stream = connection.request({ ...headers, "content-type": "application/connect+json" });
    this.#stream.setTimeout(SILENCE_MS, () => this.#stream.destroy());
    const timers = [setTimeout(() => this.#stream.end(), OPEN_MS), setTimeout(() => this.#stream.destroy(), LIFE_MS)];
    void this.#listen().then((message) => {
      timers.forEach(clearTimeout);
      connection.destroy();
      for (const [i, { attempt, end }] of this.#waiting.entries()) {
        if (!this.#entry.tags[i]?.ends.length) attempt.error = { message };
        end();
      }
      recorder.add("tags", this.#entry);
    });
  }

  get open(): boolean {
    return this.#stream.writable && !this.#stream.destroyed;
  }

  /** Fills the attempt in, and returns once its tag or the stream has ended. */
  submit(attempt: Attempt, bytes: Buffer): Promise<void> {
    const tag = this.#entry.tags.push({ id: attempt.id, ends: [] });
    this.#stream.write(envelope({ submits: [{ tag, submission: bytes.toString("base64") }] }));
    return new Promise((end) => this.#waiting.push({ attempt, end }));
  }

  /** Returns why it ended. */
  async #listen(): Promise<string> {
    try {
      for await (const { last, body } of unwrap<Raw>(this.#stream)) {
        if (!last) this.#hear(body);
        else this.#entry.whole = !body.error;
      }
      return "the stream ended";
    } catch (error) {
      return String(error);
    } finally {
      this.#stream.destroy();
    }
  }

  #hear({ saved = [], final = [], expired = [], refused = [] }: Raw): void {
    const note = (tag: string, what: string, fill?: (attempt: Attempt) => unknown) => {
      const [told, waiting] = [this.#entry.tags[Number(tag) - 1], this.#waiting[Number(tag) - 1]];
      if (!told || !waiting) return void this.#entry.tags.push({ id: `unknown tag ${tag}`, ends: [what, what] });
      // News of a tag that has ended counts as a second end.
      if (what !== "saved" || told.ends.length > 0) told.ends.push(what);
      fill?.(waiting.attempt);
      if (what !== "saved") waiting.end();
    };
    for (const { tag, slot, batch = 0 } of saved) {
      const place = { slot: slotOf(slot), batch };
      note(tag, "saved", ({ id, stages }) => stages.push({ at: now(), id, stage: "saved", place, outcomes: [] }));
    }
    for (const { tag } of final) note(tag, "final", (attempt) => (attempt.finalAt = now()));
    for (const { tag, ...words } of expired) {
      const nowhere = { place: { slot: 0, batch: 0 }, outcomes: [], ...wordsOf(words) };
      note(tag, "expired", ({ id, stages }) => stages.push({ at: now(), id, stage: "expired", ...nowhere }));
    }
    for (const { tag, refusal } of refused) {
      const { code, message, chain, retryAfterMs = 0 } = refusal;
      note(tag, "refused", (attempt) => (attempt.error = { code, message, chain, retryAfter: retryAfterMs > 0 }));
    }
  }
}
