// The shop's page. It talks to the network itself, and verifies all that it shows of the account.

import { changeKeys, Client, Key, type KeyChange, type Submission } from "@harborline/client";

import {
  type Device,
  loadDevice,
  newDevice,
  passkeyOf,
  saveDevice,
  sessionGrant,
  sessionOf,
  signWithPasskey,
} from "./device.js";

const chains = ["payments", "cards"];
const client = await Client.connect(await (await fetch("/genesis.json")).text(), { chains });

const element = (id: string) => document.getElementById(id) as HTMLInputElement;

async function askShop<T>(path: string, account: string): Promise<T> {
  const response = await fetch(`${path}?account=${account}`, { method: "POST" });
  if (!response.ok) throw new Error(await response.text());
  return (await response.json()) as T;
}

const passesFor = (signer: string) => askShop<string[]>("/passes", signer);

async function commit(submission: Submission): Promise<void> {
  const { committed, reason } = await client.submit(submission);
  if (!committed) throw new Error(reason.detail || reason.cause);
}

async function keyChange(change: Omit<KeyChange, "chains"> & { signer: string }, ...keys: Key[]): Promise<Submission> {
  return client.build({ ...changeKeys({ ...change, chains }), passes: await passesFor(change.signer) }, ...keys);
}

async function grantByPasskey(device: Device, add: KeyChange["add"]): Promise<void> {
  await commit(
    await signWithPasskey(device, await keyChange({ account: device.account, signer: passkeyOf(device), add })),
  );
}

async function signUp(): Promise<void> {
  const [device, recovery] = [await newDevice(), Key.generate()];
  await grantByPasskey(device, [sessionGrant(device), { key: recovery.account, role: "recovery" }]);
  element("new-code").textContent = `${device.account}.${recovery.exportSeed()}`;
  element("keep").hidden = false;
  enter(device);
  await askShop("/welcome", device.account);
}

/** One bundle takes the lost device's keys off both chains, and gives them this device's. */
async function recover(): Promise<void> {
  const [, account, seed] = /^([0-9a-f]{64})\.([0-9a-f]{64})$/.exec(element("code").value.trim().toLowerCase()) ?? [];
  if (!account || !seed) throw new Error("That is not a recovery code.");
  const [recovery, device] = [Key.fromSeed(seed), await newDevice(account)];
  const add = [{ key: passkeyOf(device), role: "owner" as const }, sessionGrant(device)];
  await commit(await keyChange({ account, signer: recovery.account, removeAll: true, add }, recovery));
  element("code").value = "";
  enter(device);
}

/** The money leaves payments only if the card changes hands. */
async function buy(device: Device): Promise<void> {
  const [{ account }, session] = [device, sessionOf(device)];
  const [offer, passes] = await Promise.all([
    askShop<{ price: number }>("/offer", account),
    passesFor(session.account),
  ]);
  const flow = (chain: string) => [{ chain: client.network.chain(chain).id, amount: offer.price }];
  const legs = [
    { chain: "payments", account, method: "send", args: { send: flow("cards") } },
    { chain: "cards", account, method: "buy", args: { ...offer, receive: flow("payments") } },
  ];
  await commit(await client.prepare({ legs, passes }, session));
}

async function showBalance(account: string): Promise<void> {
  const show = async () => {
    const { slot, readings } = await client.read([{ chain: "payments", name: "balance", args: { account } }]);
    element("balance").textContent = String((readings[0]?.result as { balance: number }).balance);
    return slot;
  };
  for await (const { outcomes } of client.watch("payments", { account, from: (await show()) + 1 }))
    if (outcomes.length > 0) await show();
}

async function showCards(account: string): Promise<void> {
  const shown = new Map<string, HTMLElement>();
  for await (const { outcomes } of client.watch("cards", { account, events: ["handover"], from: 1 })) {
    for (const { data } of outcomes.flatMap(({ events }) => events).filter(({ name }) => name === "handover")) {
      const { card, to } = data as { card: { edition: string; number: number }; to: string };
      const name = `Card ${card.number} of the edition ${card.edition}`;
      shown.get(name)?.remove();
      if (to !== account) continue;
      shown.set(name, element("cards").appendChild(Object.assign(document.createElement("li"), { textContent: name })));
    }
  }
}

const report = (error: unknown) =>
  (element("status").textContent = error instanceof Error ? error.message : String(error));

function onClick(id: string, act: () => Promise<void>): void {
  element(id).onclick = async () => {
    [element(id).disabled, element("status").textContent] = [true, "Working…"];
    await act().then(() => (element("status").textContent = "Done."), report);
    element(id).disabled = false;
  };
}

function enter(device: Device): void {
  saveDevice(device);
  [element("visitor").hidden, element("customer").hidden] = [true, false];
  onClick("buy", () => buy(device));
  onClick("renew", () => grantByPasskey(device, [sessionGrant(device)]));
  Promise.all([showBalance(device.account), showCards(device.account)]).catch(report);
}

onClick("sign-up", signUp);
onClick("recover", recover);
const known = loadDevice();
if (known) enter(known);
else element("visitor").hidden = false;
