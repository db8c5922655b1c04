// Holds this client to the vectors of version 4, and both clients' typed data to viem's EIP-712.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { privateKeyToAccount } from "viem/accounts";

import { decode, encode, toUtf8 } from "../src/codec.js";
import { ethereumAccount, issuePass, Key, Network, passkeyAccount, passTerms, Submission } from "../src/index.js";
import { gather } from "../src/proof/saved.js";
import * as wire from "../src/wire.js";

const file = JSON.parse(readFileSync(new URL("../../../vectors.json", import.meta.url), "utf8")) as {
  seeds: [string, string];
  final_time_ms: number;
  version_4: {
    genesis: object;
    network_id: string;
    wallet: Record<"private_key" | "address" | "account", string>;
    passkey: Record<"public_key" | "account", string>;
    bundle: Record<"id" | "partly_signed" | "wallet_signature" | "bytes", string> &
      Record<"authenticator_data" | "client_data" | "passkey_signature", string> & { typed_data: unknown };
    entries: Record<string, { section: string; counts: boolean }>;
    pass: string;
    pass_digest: string;
    later_rules: Record<"same_format" | "newer_format", string>;
  };
};
const vectors = file.version_4;
const { bundle, entries, passkey, wallet } = vectors;
const newNetwork = () => Network.parse(JSON.stringify(vectors.genesis));
const network = newNetwork();
const section = (name: string) => hexToBytes(entries[name]?.section ?? assert.fail(name));
const partlySigned = () => Submission.parse(network, hexToBytes(bundle.partly_signed));
const publicKey = hexToBytes(passkey.public_key);
const response = {
  authenticatorData: hexToBytes(bundle.authenticator_data),
  clientDataJSON: toUtf8(bundle.client_data),
  signature: hexToBytes(bundle.passkey_signature),
};

async function countIn(data: Uint8Array, known = network, slot = 7): Promise<number> {
  const time = BigInt(file.final_time_ms) * 1000n;
  return (await gather(known, { slot, time, byChain: new Map([[1, data]]) })).size;
}

test("the id of a network of version 4", () => assert.equal(network.id, vectors.network_id));

test("a key, a wallet and a passkey sign one bundle", async () => {
  const viem = privateKeyToAccount(`0x${wallet.private_key}`);
  assert.deepEqual([ethereumAccount(viem.address), passkeyAccount(publicKey)], [wallet.account, passkey.account]);
  const built = Submission.build(network, partlySigned().toDraft({ rawArgs: true }), Key.fromSeed(file.seeds[0]));
  assert.deepEqual([built.id, built.unsigned], [bundle.id, [wallet.account, passkey.account]]);
  assert.deepEqual(built.typedData(wallet.account), bundle.typed_data);

  const signature = await viem.signTypedData(built.typedData(wallet.account));
  assert.equal(signature, `0x${bundle.wallet_signature}`);
  built.addEthereumSignature(wallet.account, signature).addPasskeySignature(publicKey, response);
  assert.deepEqual(built.toBytes(), hexToBytes(bundle.bytes));
});

test("either form of a passkey's signature gives the same bytes", () => {
  const { r, s } = p256.Signature.fromBytes(response.signature, "der");
  const signature = new p256.Signature(r, p256.Point.Fn.neg(s)).toBytes("der");
  const signedWith = (given: typeof response) => partlySigned().addPasskeySignature(publicKey, given).toBytes();
  assert.deepEqual(signedWith({ ...response, signature: Uint8Array.from(signature) }), signedWith(response));
});

test("wrong addresses, keys and signatures are refused", async () => {
  assert.throws(() => ethereumAccount(wallet.address), /malformed.*0x and 40 hex digits/);
  assert.throws(() => ethereumAccount("0x7E5F4552091A69125d5DfCb7b8C2659029395Bde"), /malformed.*mistyped/);
  assert.throws(() => passkeyAccount(publicKey.with(-1, 0)), /malformed.*P-256/);
  const s = partlySigned();
  const stranger = await privateKeyToAccount(`0x${"11".repeat(32)}`).signTypedData(s.typedData(wallet.account));
  assert.throws(() => s.addEthereumSignature(wallet.account, stranger), /bad_signature/);
  assert.throws(() => s.addEthereumSignature(wallet.account, "0x00"), /malformed.*65 bytes/);
  assert.throws(() => s.typedData(passkey.account), /bad_signature/);
  assert.throws(() => s.addPasskeySignature(publicKey, { ...response, clientDataJSON: toUtf8("{}") }), /bad_signature/);
  const sorted = { ...response, clientDataJSON: toUtf8('{"challenge":"AAAA","type":"webauthn.get"}') };
  assert.throws(() => s.addPasskeySignature(publicKey, sorted), /bad_signature/);
  assert.throws(() => s.addSignature(passkey.account, new Uint8Array(64).fill(1)), /bad_signature/);
  assert.deepEqual(s.toBytes(), hexToBytes(bundle.partly_signed));
});

test("just the entries that take a place on a chain count", async () => {
  for (const [name, { counts }] of Object.entries(entries)) {
    assert.equal(await countIn(section(name)), Number(counts), name);
    const { header, leg } = decode(wire.entry, section(name));
    assert.deepEqual(encode(wire.entry, { header, leg }), section(name), name);
    if (/for_an_account|two_calls/.test(name)) {
      const parsed = Submission.parse(network, encode(wire.submission, { header, legs: [leg] }));
      assert.equal(Submission.build(network, parsed.toDraft()).id, parsed.id, name);
    }
  }
});

test("no byte of an entry can be changed, and each has one encoding", async () => {
  for (const name of ["ed25519_in_lane", "ethereum_in_lane", "passkey_in_lane"]) {
    for (const [at, byte] of section(name).entries()) {
      const changed = section(name).with(at, byte ^ (at % 2 ? 0x01 : 0x81));
      assert.equal(await countIn(changed), 0, `${name}, byte ${at}`);
      const again = concatBytes(...wire.entriesUnder(4, changed).map((entry) => encode(wire.entry, entry)));
      assert.deepEqual(again, changed.subarray(0, again.length));
    }
    assert.equal(wire.entriesUnder(3, section(name)).length, 0, "older rules cannot read it");
  }
});

test("a sponsor's pass", () => {
  const { signer, pass = assert.fail() } = decode(wire.entry, section("with_pass")).leg;
  assert.equal(wire.pass.digest({ ...pass, signer, chain: 1 }, network.id), vectors.pass_digest);
  const [terms, sponsor] = [passTerms(network, vectors.pass), Key.fromSeed(file.seeds[1])];
  assert.equal(issuePass(network, sponsor, terms), vectors.pass);
  assert.throws(() => issuePass(network, sponsor, { ...terms, calls: 0 }), { code: "malformed" });
  assert.throws(() => passTerms(network, vectors.pass.slice(0, -4)), { code: "malformed" });
});

test("later rules stop a client only if they need a newer format", async () => {
  const known = newNetwork();
  await assert.rejects(known.learn(hexToBytes(vectors.later_rules.newer_format)), { code: "outdated" });
  await known.learn(hexToBytes(vectors.later_rules.same_format));
  assert.deepEqual([known.changes, known.chain("later").id], [3, 4]);

  const behindALaterEntry = concatBytes(Uint8Array.of(5, 2, 0xff, 0xff), section("ed25519_in_lane"));
  assert.deepEqual([await countIn(behindALaterEntry, known, 10), await countIn(behindALaterEntry, known, 11)], [0, 1]);
});

test("a passkey may sort its client data from version 5 on", async () => {
  const known = newNetwork();
  await known.learn(hexToBytes(vectors.later_rules.same_format));
  const secret = p256.utils.randomSecretKey();
  const key = concatBytes(publicKey.subarray(0, -65), p256.getPublicKey(secret, false));
  const [signer, time] = [passkeyAccount(key), new Date(file.final_time_ms)];
  const s = Submission.build(known, {
    legs: [{ chain: "chain-1", method: "ping", signer }],
    notBefore: time,
    expiry: time,
  });
  const challenge = Buffer.from(s.challenge(signer)).toString("base64url");
  const clientDataJSON = toUtf8(JSON.stringify({ challenge, origin: "https://shop.example", type: "webauthn.get" }));
  const signature = p256.sign(concatBytes(response.authenticatorData, sha256(clientDataJSON)), secret, {
    format: "der",
  });
  const { header, legs } = decode(
    wire.submission,
    s.addPasskeySignature(key, { ...response, clientDataJSON, signature }).toBytes(),
  );
  const sorted = encode(wire.entry, { header, leg: legs[0] ?? assert.fail() });
  assert.deepEqual([await countIn(sorted, known, 10), await countIn(sorted, known, 11)], [0, 1]);
});
