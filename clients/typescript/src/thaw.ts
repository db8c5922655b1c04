// While a process is frozen or its machine sleeps, a NAT may forget its connections without a word.

/** An observer says something on a feed as often. */
const checkEveryMs = 1_000;
/** A gap of this length raises the doubt, and a silence of this length then settles it. */
const longMs = 3_000;

/** Ends one try of a call that only reads, if it is silent after such a gap. Stop it when the try ends. */
export class ThawWatch {
  /** Is false while the program holds a message. */
  isWaiting = true;
  hasHungUp = false;
  #silenceMs = 0;
  readonly #timer: ReturnType<typeof setInterval>;

  constructor(hangUp: () => void) {
    let [checkedAt, isDoubted] = [Date.now(), false];
    this.#timer = setInterval(() => {
      // The doubt lasts, since bytes may have waited in the socket since before the gap.
      isDoubted ||= Math.abs(Date.now() - checkedAt) > checkEveryMs + longMs;
      checkedAt = Date.now();
      this.#silenceMs = isDoubted && this.isWaiting ? this.#silenceMs + checkEveryMs : 0;
      if (this.#silenceMs <= longMs) return;
      this.hasHungUp = true;
      hangUp();
    }, checkEveryMs);
    (this.#timer as { unref?: () => void }).unref?.(); // a feed that its program has left must not keep Node running
  }

  hear(): void {
    this.#silenceMs = 0;
  }

  stop(): void {
    clearInterval(this.#timer);
  }
}
