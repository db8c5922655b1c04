// A submission leaves only while this machine's clock agrees with the log. If the clock is set ahead afterwards, its outcome must still
// verify. So answers are judged by the clock as it ran then. Only a clock that counts sleep tells a jump from a sleep, after which old
// keys must not be believed.

import { platform } from "#platform";

/** Counts from the last submission, and outlasts the default timeout. */
const ignoredForMs = 120_000;
/** The clock that counts sleep is slow to read, and may be this coarse. */
const grainMs = 1_000;

let sent: { wallMs: number; awakeMs: number; sinceBootMs: number } | undefined;

/** Follows a check of the clock against the log. */
export function noteSent(): void {
  const awakeMs = performance.now();
  if (!platform.sinceBootMs || (sent && Math.abs(awakeMs - sent.awakeMs) < grainMs && jumpMs() === 0)) return;
  sent = { wallMs: Date.now(), awakeMs, sinceBootMs: platform.sinceBootMs() };
}

/** How far the clock has been set ahead since the last submission, if that was lately. */
export function jumpMs(): number {
  if (!sent || !platform.sinceBootMs) return 0;
  const [wallMs, awakeMs] = [Date.now() - sent.wallMs, performance.now() - sent.awakeMs];
  if (wallMs - awakeMs < grainMs) return 0;
  const passedMs = Math.max(awakeMs, platform.sinceBootMs() - sent.sinceBootMs);
  return passedMs > ignoredForMs ? 0 : Math.max(wallMs - passedMs, 0);
}

/** The time by which answers are judged. */
export const steadyNowMs = (): number => Date.now() - jumpMs();
