// An account's further keys, from docs/build/accounts.md.
import type { Leg } from "../record.js";
import { type Context, Refusal, type State } from "./state.js";

export const SET_KEYS = "_set_keys";

interface Grant {
  key: string;
  role: "owner" | "session" | "recovery";
  methods?: string[];
  spend?: number;
  spend_assets?: Record<string, number>;
  expires?: number;
}
interface Change {
  add?: Grant[];
  remove?: string[];
  remove_all?: boolean;
}

export const accountOf = ({ account, signer }: Leg): string => account ?? signer;
export const methodsOf = ({ method, then = [] }: Leg): string[] => [method, ...then.map((call) => call.method)];

const grantsOf = (state: State, account: string) =>
  state.get<Grant[]>(`keys ${account}`, [{ key: account, role: "owner" }]);
const allowance = (account: string, key: string, asset = "") => `allowance ${account} ${key} ${asset}`;

const endOf = ({ expires = Infinity }: Grant) => expires * 1000;

/** When the first of the sessions that a leg grants ends. */
export const grantEnds = ({ method, args }: Leg): number =>
  Math.min(...(method === SET_KEYS ? ((args as Change).add ?? []) : []).map(endOf));

/** Whether a leg's key has the authority for it in a state, at a time in milliseconds. */
export function mayAct(state: State, leg: Leg, time: number): boolean {
  const grant = grantsOf(state, accountOf(leg)).find((one) => one.key === leg.signer && time < endOf(one));
  const allowed = grant?.role === "recovery" ? [SET_KEYS] : (grant?.methods ?? []);
  return grant?.role === "owner" || methodsOf(leg).every((method) => allowed.includes(method));
}

/** Follows each take from the account's balance. A key of the load that has once been a session is never anything else. */
export function chargeSession({ state, signer, key }: Context, amount: number, asset?: string): void {
  if (state.get<number | null>(allowance(signer, key), null) !== null)
    state.take(allowance(signer, key, asset), amount, "over_cap");
}

export function setKeys(
  { state, signer, key }: Context,
  { add = [], remove = [], remove_all = false }: Change,
): object {
  const before = grantsOf(state, signer);
  const kept = before.filter((grant) => !remove.includes(grant.key) && (!remove_all || grant.role === "recovery"));
  const after = [...kept.filter((grant) => !add.some((added) => added.key === grant.key)), ...add];
  const recoveryOf = (grants: Grant[]) =>
    String(grants.flatMap((grant) => (grant.role === "recovery" ? [grant.key] : [])).sort());
  const role = before.find((grant) => grant.key === key)?.role;
  if (role !== "recovery" && (role !== "owner" || !["", recoveryOf(after)].includes(recoveryOf(before)))) {
    throw new Refusal("not_authorized");
  }
  if (after.every((grant) => grant.role === "session")) throw new Refusal("bad_arguments");
  state.set(`keys ${signer}`, after);
  for (const old of before.filter((grant) => !after.includes(grant)))
    for (const asset of Object.keys(old.spend_assets ?? {})) state.set(allowance(signer, old.key, asset), 0);
  for (const { key, spend = 0, spend_assets = {} } of add.filter(({ role }) => role === "session"))
    for (const [asset, cap] of Object.entries({ "": spend, ...spend_assets }))
      state.set(allowance(signer, key, asset), cap);
  return { added: add.length, removed: before.length - kept.length };
}
