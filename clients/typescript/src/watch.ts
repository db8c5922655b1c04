import type { Span } from "./answers.js";
import { fromAttempt } from "./errors.js";
import type { Gateway } from "./gateways.js";
import type { WatchResponse } from "./gen/harborline/v1/gateway_pb.js";
import { backoffMs } from "./overload.js";
import type { Cursor } from "./proof/span.js";

/** How long a gateway may go without a span before the next is tried. An idle network makes several slots a second. */
const spanPatienceMs = 3_000;

export interface Subscription {
  /** By preference. */
  gateways: Gateway[];
  chain: string;
  cursor: Cursor;
  /** Returns what moves the cursor past each reply of a new stream, and gives the span that the reply completes. */
  taker: (gateway: Gateway) => (reply: WatchResponse) => Promise<Span | undefined>;
  signal: AbortSignal | undefined;
}

/** Takes spans from one gateway after another, until each in turn has given an error that is not worth a retry. */
export async function* watch(subscription: Subscription): AsyncGenerator<Span, never> {
  const { gateways, cursor, signal } = subscription;
  let [failures, refusals] = [0, 0];
  for (;;) {
    for (const gateway of gateways) {
      signal?.throwIfAborted();
      const { slot, page } = cursor;
      const error = fromAttempt(yield* spansOf(gateway, subscription));
      signal?.throwIfAborted();
      gateway.blame(error);
      if (cursor.slot !== slot || cursor.page !== page) [failures, refusals] = [0, 0];
      refusals = error.retryable ? 0 : refusals + 1;
      if (refusals >= gateways.length) throw error;
      if (++failures >= gateways.length) await sleep(backoffMs(failures - gateways.length, error.retryAfterMs), signal);
    }
  }
}

/** Returns why the stream ended. It reads no further while the caller is busy, so nothing piles up. */
async function* spansOf(gateway: Gateway, subscription: Subscription): AsyncGenerator<Span, unknown> {
  const control = new AbortController();
  const hangUp = () => control.abort();
  let patience = setTimeout(hangUp, spanPatienceMs);
  subscription.signal?.addEventListener("abort", hangUp);
  try {
    const { chain, cursor } = subscription;
    const take = subscription.taker(gateway);
    const request = { chain, fromSlot: BigInt(cursor.slot), fromPage: cursor.page, canonicalOnly: true };
    for await (const reply of gateway.rpc.watch(request, { signal: control.signal })) {
      if (reply.signedSpan.length === 0) continue;
      clearTimeout(patience);
      const span = await take(reply);
      if (span) yield span;
      patience = setTimeout(hangUp, spanPatienceMs);
    }
    return new Error("the stream ended");
  } catch (error) {
    return error;
  } finally {
    clearTimeout(patience);
    subscription.signal?.removeEventListener("abort", hangUp);
    hangUp();
  }
}

function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  });
}
