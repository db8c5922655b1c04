import { onBytes } from "./transport.js";

/** Ends a call whose gateway gives no message in time. A message that is still arriving gets longer. */
export class ReplyWait {
  readonly #control = new AbortController();
  readonly signal = this.#control.signal;
  readonly hangUp = () => this.#control.abort();
  /** Bytes have come since the last whole message, and since the last look. */
  arriving = false;
  /** It has hung up because its time was over. */
  ranOut = false;
  /** It ended a message that was arriving. */
  cutShort = false;
  #began = 0;
  #timer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly limitMs: number,
    private readonly longestMs: number,
  ) {
    onBytes(this.signal, () => (this.arriving = true));
    this.start();
  }

  /** Begins the wait for a message. It may be shorter than the limit, but no longer. */
  start(ms = Infinity): void {
    this.#began = performance.now();
    this.#timer = setTimeout(() => this.#look(), Math.min(ms, this.limitMs));
  }

  /** Returns how long it has waited. */
  stop(): number {
    clearTimeout(this.#timer);
    return performance.now() - this.#began;
  }

  #look(): void {
    if (this.arriving && performance.now() - this.#began < this.longestMs) {
      this.#timer = setTimeout(() => this.#look(), this.limitMs);
    } else {
      [this.ranOut, this.cutShort] = [true, this.arriving];
      this.hangUp();
    }
    this.arriving = false;
  }
}
