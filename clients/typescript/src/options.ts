import type { Transport } from "@connectrpc/connect";

import type { Place, ProvisionalLeg } from "./answers.js";

export interface ClientOptions {
  /** The URLs to use, for instance those of proxies. The default is every gateway in the registry. */
  gateways?: string[];
  /**
   * How long retryable refusals are retried; 3,000 by default. What may be ordered already is pursued to the
   * timeout.
   */
  retryForMs?: number;
  /** The longest wait for an outcome or any other answer; 90,000 by default. */
  timeoutMs?: number;
  /** The most calls that may be unanswered; 16,384 by default. More are refused with buffer_full. */
  maxPending?: number;
  /** The same for their bytes; 1 GiB by default. */
  maxPendingBytes?: number;
  /** Goes to every gateway that is used, but only over TLS or loopback. A page's visitors can read its key. */
  apiKey?: string;
  /**
   * Replaces the transport, which by default is Connect over HTTP. It then has to add any API key itself. It also
   * takes the place of the stream, which is several times faster.
   */
  transport?: (url: string) => Transport;
}

export interface CallOptions {
  /** Ends the wait. That withdraws no submission. */
  signal?: AbortSignal;
}

export interface ConnectOptions extends ClientOptions, CallOptions {
  /**
   * Limits the client to these chains. It then learns only an outline of the registry, so its start does not take longer as the
   * network grows old. Its network has only the names of other chains.
   */
  chains?: string[];
  /** The content of a node's file "registry". It is needed after a recovery that too few sequencers could confirm. */
  registry?: Uint8Array;
}

export interface SaveOptions extends CallOptions {
  /** By default "saved" is proven from a final slot and from storage. False takes one gateway's word for it. */
  verifySaved?: boolean;
}

/** Each callback is called at most once, in this order. One that throws ends the wait: see HarborlineError. */
export interface SubmitOptions extends SaveOptions {
  onSaved?: (place: Place) => void;
  /** Skipped if the outcome overtakes it. */
  onProvisional?: (legs: ProvisionalLeg[]) => void;
}

/** By default a read is final, and no older than any outcome that any client was told before it began. */
export interface ReadOptions extends CallOptions {
  /** Changes nothing, since every final read is verified. */
  verify?: boolean;
  /** Read each chain's newest state, with unresolved work. */
  provisional?: boolean;
  atLeast?: number;
  exactly?: number;
}

/** By default a page is the newest 20 outcomes. */
export interface HistoryOptions extends CallOptions {
  /** Keeps the outcomes that this account signed, or that have an event which names it. */
  account?: string;
  /** The last page's next, or the number of a slot. A page begins just before that slot, or with oldestFirst at it. */
  cursor?: string;
  oldestFirst?: boolean;
  /** At most 100. */
  limit?: number;
}

export interface WatchOptions extends CallOptions {
  /**
   * The last span's next, or the first slot. The default is the next slot. A number does not say which log it was reached in,
   * so once a recovery has lost slots, a number past those that it kept gives rolled_back.
   */
  from?: string | number;
  /** Keeps the outcomes that this account signed, or that have an event which names it. */
  account?: string;
  /** Keeps the outcomes that have an event of one of these names. At most 16. */
  events?: string[];
  /** If false, that no such outcome is left out is the gateway's word, which saves the reads of history. */
  verifyComplete?: boolean;
}
