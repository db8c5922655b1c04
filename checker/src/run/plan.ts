// The network that the load and the model are made for.
import { createPrivateKey, type KeyObject, sign } from "node:crypto";
import { Key } from "@harborline/client";
import { PAYROLL, WAGES } from "../checks/errands.js";
import type { App, Setup } from "../record.js";
import { must, range, sha256 } from "../util.js";

export const BALANCE = 1_000_000_000;

const apps: App[] = ["payments", "points", "exchange", "cards"];

/** Its number depends on what else the network has. */
export type Chain = Omit<Setup["chains"][number], "id">;

/** Eight, for the widest bundle. The second exchange is not contended, so that orders are also prepared legs. */
export const CHAINS: Chain[] = [...apps, ...apps].map((app, i) => ({
  name: i < apps.length ? app : `${app}2`,
  app,
  contended: i === apps.indexOf("exchange"),
}));

const GROUPS = ["even", "odd"];

/** The chain's group, if executors are shared. The guest and the crowd's chains have none. */
export const groupOf = (chain: string): string | undefined =>
  GROUPS[CHAINS.findIndex(({ name }) => name === chain) % GROUPS.length];

/** It takes a leg only with a pass. */
export const SPONSORED = must(CHAINS.find(({ name }) => name === "points2"));

/** A third party's chain, which only a local network has. */
export const GUEST: Chain = { name: "guest", app: "guest", contended: false };

const PKCS8_ED25519 = Buffer.from("302e020100300506032b657004220420", "hex");

export const nativeKey = (secret: Buffer): KeyObject =>
  createPrivateKey({ key: Buffer.concat([PKCS8_ED25519, secret]), format: "der", type: "pkcs8" });

/** Node's Ed25519 gives the same signatures as the client's portable one, in a fraction of the time. */
function quickKey(secret: Buffer): Key {
  const native = nativeKey(secret);
  return Object.assign(Key.fromSeed(secret), { sign: (id: string) => sign(null, Buffer.from(id, "hex"), native) });
}

/** The genesis accounts. The first is the exchanges' operator. */
export const keysOf = (seed: string): Key[] => range(70).map((i) => quickKey(sha256(`${seed}/account/${i}`)));

export const sponsorOf = (seed: string): Key => quickKey(sha256(`${seed}/sponsor`));

/** They have the money on the chain on which errands pay. */
export const bankersOf = (seed: string): Key[] => range(8).map((i) => quickKey(sha256(`${seed}/banker/${i}`)));

export interface Extras {
  /** The crowd's part of the topology. */
  crowd?: string;
  admin?: string;
  /** The file with the guest's genesis data. */
  guest?: string;
  /** An empty file, if there are to be the chains for errands. */
  payroll?: string | undefined;
  shared?: boolean;
}

/** Deals each role's nodes out over the hosts. The crowd's chains must be the first. */
export function topology(seed: string, hosts: string[], firstPort: number, extras: Extras): string {
  const { crowd = "", admin, guest, payroll, shared } = extras;
  let next = 0;
  const nodes = (count: number) => JSON.stringify(range(count).map(() => must(hosts[next++ % hosts.length])));
  const accounts = JSON.stringify(keysOf(seed).map((key) => key.account));
  return [
    `name = "checked"`,
    `first_port = ${firstPort}`,
    ...(admin ? [`admins = ["${admin}"]`] : []),
    ...(admin && hosts.length > 1 ? ["remote_metrics = true"] : []),
    `gateways = ${nodes(3)}`,
    `sequencers = ${nodes(7)}`,
    `storage = ${nodes(12)}`,
    crowd,
    ...(payroll
      ? [
          `\n[[chain]]\nname = "${PAYROLL}"\napp = "payroll"\napp_version = 1\ngenesis = ${JSON.stringify(payroll)}`,
          `executors = ${nodes(3)}`,
          `\n[[chain]]\nname = "${WAGES}"\napp = "payments"\nbalance = ${BALANCE}\nexecutors = ${nodes(3)}`,
          `accounts = ${JSON.stringify(bankersOf(seed).map((key) => key.account))}`,
        ]
      : []),
    ...(shared ? GROUPS.map((name) => `\n[[shared]]\nname = "${name}"\nexecutors = ${nodes(3)}`) : []),
    ...CHAINS.flatMap((chain) => [
      "\n[[chain]]",
      `name = "${chain.name}"`,
      `app = "${chain.app}"`,
      `contended = ${String(chain.contended)}`,
      `balance = ${BALANCE}`,
      `accounts = ${accounts}`,
      ...(chain.app === "points" ? ["redeemable = true"] : []),
      shared ? `shared = "${must(groupOf(chain.name))}"` : `executors = ${nodes(3)}`,
      ...(chain === SPONSORED ? [`sponsors = ["${sponsorOf(seed).account}"]`] : []),
    ]),
    ...(guest
      ? [
          `\n[[chain]]\nname = "guest"\napp = "guest"\napp_version = 1\ngenesis = ${JSON.stringify(guest)}\nexecutors = ${nodes(3)}`,
        ]
      : []),
    "",
  ].join("\n");
}
