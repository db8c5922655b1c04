// An account's further keys, through the call _set_keys and the query _keys that every chain has.

import type { Snapshot } from "./answers.js";
import { checkKnown, HarborlineError } from "./errors.js";
import type { Draft } from "./submission.js";

interface Session<Time> {
  key: string;
  role: "session";
  /** The calls that it may make. */
  methods: string[];
  /** At most a year ahead. */
  expires: Time;
  /** How much it may yet take from the account's counters, such as its balance. The default is nothing. */
  spend?: number | bigint;
  /** The same for each of up to eight assets, as { "usd@2": 500 }. It can spend nothing of any other. */
  spend_assets?: Record<string, number | bigint>;
  /** Up to 16. With any, it can spend only by paying them. One on another chain has that chain's number. */
  payees?: { account: string; chain?: number }[];
  /** In seconds from the grant. With one, its caps are for each period. */
  period?: number;
}

/** An owner may make any call. A recovery key may only change keys, and only a recovery key can remove it. */
type Lasting = { key: string; role: "owner" | "recovery" };

/** Lets a key act for an account on one chain. */
export type Grant = Lasting | Session<Date>;

/** A change of an account's keys. It removes first, and then adds. */
export interface KeyChange {
  account: string;
  /** Up to eight. It takes effect on all or none. */
  chains: string[];
  /** An owner or a recovery key. The default is the first key given to build. */
  signer?: string;
  /** Each replaces any grant that its key has. */
  add?: Grant[];
  remove?: string[];
  /** Removes every owner and session, and keeps the recovery keys. */
  removeAll?: boolean;
}

/** Drafts a change of an account's keys. */
export function changeKeys(change: KeyChange): Draft {
  checkKnown("a change of keys", change, ["account", "chains", "signer", "add", "remove", "removeAll"]);
  const { account, chains, signer, add, remove, removeAll } = change;
  const inSeconds = (grant: Grant) =>
    "expires" in grant ? { ...grant, expires: Math.floor(Number(grant.expires) / 1000) } : grant;
  const args = { add: add?.map(inSeconds), remove, remove_all: removeAll };
  return { legs: chains.map((chain) => ({ chain, method: "_set_keys", args, signer, account })), decider: null };
}

export function grantsOf({ chain, reason, result }: Snapshot["readings"][number]): Grant[] {
  if (reason || !Array.isArray(result)) {
    throw new HarborlineError("unavailable", `${chain} does not list the keys: ${reason?.detail ?? "no list"}`, {
      chain,
    });
  }
  return (result as (Lasting | Session<number>)[]).map((grant) =>
    grant.role === "session" ? { spend: 0, ...grant, expires: new Date(grant.expires * 1000) } : grant,
  );
}
