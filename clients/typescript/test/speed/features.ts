// This client's half of scripts/feature-speed, which gives it the cases and takes their median times.

import assert from "node:assert/strict";
import { createECDH, createHash, createPrivateKey, createPublicKey, sign } from "node:crypto";
import { readFileSync } from "node:fs";

import { privateKeyToAccount } from "viem/accounts";

import { Client, ethereumAccount, Key, passkeyAccount, type Submission } from "../../src/index.js";

interface Call {
  Method: string;
  Args: unknown;
}
interface Request {
  Name: string;
  Signer: string;
  Legs: (Call & { Chain: string; Account: string; Then: Call[] | null })[];
  Passes: string[] | null;
  Query: { Chain: string; Name: string; Args: unknown } | null;
  AtOnce: number;
}

const seed = (first: number) => `0${first}`.padEnd(64, "0");
const [keys, wallet] = [[1, 2].map((first) => Key.fromSeed(seed(first))), privateKeyToAccount(`0x${seed(4)}`)];
const sha256 = (data: string | Buffer) => createHash("sha256").update(data).digest();

function newPasskey(secret: Buffer) {
  const curve = createECDH("prime256v1");
  curve.setPrivateKey(secret);
  const point = curve.getPublicKey();
  const [d, x, y] = [secret, point.subarray(1, 33), point.subarray(33)].map((part) => part.toString("base64url"));
  const key = createPrivateKey({ format: "jwk", key: { kty: "EC", crv: "P-256", d, x, y } });
  const publicKey = createPublicKey(key).export({ type: "spki", format: "der" });
  const authenticatorData = Buffer.concat([sha256("shop.example"), Buffer.of(5, 0, 0, 0, 1)]);
  const account = passkeyAccount(publicKey);
  const signWith = (submission: Submission) => {
    const challenge = Buffer.from(submission.challenge(account)).toString("base64url");
    const clientDataJSON = Buffer.from(
      JSON.stringify({ type: "webauthn.get", challenge, origin: "https://shop.example" }),
    );
    const signature = sign("sha256", Buffer.concat([authenticatorData, sha256(clientDataJSON)]), key);
    return submission.addPasskeySignature(publicKey, { authenticatorData, clientDataJSON, signature });
  };
  return { account, signWith };
}

const passkey = newPasskey(Buffer.from(seed(5), "hex"));
const [genesisPath = "", tries] = process.argv.slice(2);
const client = await Client.connect(readFileSync(genesisPath, "utf8"));

async function signed({ Signer: signer, Legs, Passes, AtOnce }: Request): Promise<Submission> {
  const callOf = ({ Method, Args }: Call) => ({ method: Method, args: Args ?? undefined });
  const legs = Legs.map((leg) => {
    const account = /[^0]/.test(leg.Account) ? leg.Account : undefined;
    return { ...callOf(leg), chain: leg.Chain, signer, account, then: leg.Then?.map(callOf) };
  });
  const [draft, own] = [{ legs, passes: Passes ?? undefined }, keys.filter(({ account }) => account === signer)];
  const submission = AtOnce ? await client.prepare(draft, ...own) : client.build(draft, ...own);
  if (signer === ethereumAccount(wallet.address))
    return submission.addEthereumSignature(signer, await wallet.signTypedData(submission.typedData(signer)));
  return signer === passkey.account ? passkey.signWith(submission) : submission;
}

async function send(request: Request): Promise<void> {
  const { Name, Query } = request;
  if (Query) {
    const { readings } = await client.read([{ chain: Query.Chain, name: Query.Name, args: Query.Args }]);
    assert.ok(readings[0]?.result, Name);
  } else {
    const { committed, reason } = await client.submit(await signed(request));
    assert.ok(committed, `${Name}: ${JSON.stringify(reason)}`);
  }
}

const medians = [];
for (const request of JSON.parse(readFileSync(0, "utf8")) as Request[]) {
  const times = [];
  while (times.length < Number(tries)) {
    const began = performance.now();
    await Promise.all(Array.from({ length: request.AtOnce || 1 }, () => send(request)));
    times.push(performance.now() - began);
  }
  medians.push(times.sort((a, b) => a - b)[times.length >> 1]);
}
console.log(JSON.stringify(medians));
