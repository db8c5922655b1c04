// Signs with viem's wallet and Chromium's virtual authenticator, and has real nodes run the result.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";

import { changeKeys, ethereumAccount, Key, type KeyChange, passkeyAccount, type Submission } from "../../src/index.js";
import { needsBrowser, openPage } from "../browser.js";
import { giveUp, balances, type LocalNetwork, serve } from "../support.js";

/** Makes a passkey in a browser. */
async function newPasskey(t: TestContext) {
  const url = await serve(t, (_, response) => response.setHeader("Content-Type", "text/html").end("<p>A shop"));
  const page = await openPage(t, []);
  await page.goto(url.replace("127.0.0.1", "localhost")); // WebAuthn wants a name
  const devTools = await page.context().newCDPSession(page);
  await devTools.send("WebAuthn.enable");
  await devTools.send("WebAuthn.addVirtualAuthenticator", {
    options: { protocol: "ctap2", transport: "usb", hasUserVerification: true, isUserVerified: true },
  });
  const made = await page.evaluate(async () => {
    const { rawId, response } = (await navigator.credentials.create({
      publicKey: {
        rp: { name: "A shop" },
        user: { id: new Uint8Array(16), name: "carol", displayName: "Carol" },
        challenge: new Uint8Array(32),
        pubKeyCredParams: [{ type: "public-key", alg: -7 }],
        authenticatorSelection: { userVerification: "required" },
      },
    })) as PublicKeyCredential & { response: AuthenticatorAttestationResponse };
    return { id: new Uint8Array(rawId), publicKey: new Uint8Array(response.getPublicKey() ?? new ArrayBuffer(0)) };
  });
  const sign = async (submission: Submission, userVerification: UserVerificationRequirement = "required") => {
    const allowCredentials = [{ type: "public-key" as const, id: made.id }];
    const assertion = await page.evaluate(
      async (publicKey) => {
        const { response } = (await navigator.credentials.get({ publicKey })) as PublicKeyCredential & {
          response: AuthenticatorAssertionResponse;
        };
        return {
          authenticatorData: new Uint8Array(response.authenticatorData),
          clientDataJSON: new Uint8Array(response.clientDataJSON),
          signature: new Uint8Array(response.signature),
        };
      },
      { challenge: submission.challenge(passkeyAccount(made.publicKey)), allowCredentials, userVerification },
    );
    return submission.addPasskeySignature(made.publicKey, assertion);
  };
  return { account: passkeyAccount(made.publicKey), sign };
}

function newWallet() {
  const wallet = privateKeyToAccount(generatePrivateKey());
  const account = ethereumAccount(wallet.address);
  const sign = async (submission: Submission) =>
    submission.addEthereumSignature(account, await wallet.signTypedData(submission.typedData(account)));
  return { account, sign };
}

export function testSigners({ client, alice }: LocalNetwork): void {
  const pay = (chain: string, signer: string, to: string, amount: number) => {
    return { chain, signer, method: "transfer", args: { to, amount } };
  };
  const fund = async (account: string) => {
    const legs = ["payments", "points"].map((chain) => pay(chain, alice.account, account, 100));
    assert.ok((await client.submit(client.build({ legs }, alice))).committed);
  };
  const balancesOf = async (key: Key) => (await client.read(balances(key))).readings.map(({ result }) => result);

  test("a wallet pays on two chains with one signature, and only once", async () => {
    const [wallet, shop] = [newWallet(), Key.generate()];
    await fund(wallet.account);
    const legs = ["payments", "points"].map((chain) => pay(chain, wallet.account, shop.account, 30));
    const submission = await wallet.sign(client.build({ legs }));
    for (let i = 0; i < 2; i++) assert.ok((await client.submit(submission, { verifySaved: true })).committed);
    assert.deepEqual(await balancesOf(shop), [{ balance: 30 }, { balance: 30 }]);
  });

  for (const [kind, options, make] of [
    ["wallet", {}, newWallet],
    ["passkey", needsBrowser, newPasskey],
  ] as const) {
    test(`a ${kind}'s call that was given up does not run after its next`, options, async (t) => {
      const { account, sign } = await make(t);
      await fund(account);
      const signed = () => sign(client.build({ legs: [pay("points", account, alice.account, 1)] }));
      const first = await signed();
      await giveUp(client, first);
      assert.ok((await client.submit(await signed())).committed);
      assert.equal((await client.submit(first)).reason.cause, "overtaken");
    });
  }

  test("a passkey grants a session, is lost, and a wallet recovers its account", needsBrowser, async (t) => {
    const [passkey, wallet, game, next, shop] = [
      await newPasskey(t),
      newWallet(),
      Key.generate(),
      Key.generate(),
      Key.generate(),
    ];
    const [{ account }, chains] = [passkey, ["exchange", "payments", "points"]];
    const change = async (by: typeof wallet, what: Partial<KeyChange>) =>
      client.submit(await by.sign(client.build(changeKeys({ account, chains, signer: by.account, ...what }))));
    const purchase = (signer: string) => {
      const then = [{ method: "transfer", args: { to: shop.account, amount: 1 } }];
      return {
        legs: [
          { ...pay("payments", signer, shop.account, 30), account, then },
          { ...pay("points", signer, shop.account, 5), account },
        ],
      };
    };
    await fund(account);
    const expires = new Date(Math.round(Date.now() / 1000 + 600) * 1000);
    const session = { key: game.account, role: "session" as const, methods: ["transfer"], expires, spend: 50 };
    assert.ok((await change(passkey, { add: [session, { key: wallet.account, role: "recovery" }] })).committed);
    const { legs } = await client.submit(await client.prepare(purchase(game.account), game));
    assert.deepEqual([legs[0]?.result, legs[0]?.signer], [[null, null], account]);
    assert.deepEqual((await client.keys(account, ["payments"]))[0]?.[1], { ...session, spend: 19 });
    await assert.rejects(client.prepare(purchase(game.account), game), /would_abort.*over_cap/);

    assert.ok((await change(wallet, { removeAll: true, add: [{ key: next.account, role: "owner" }] })).committed);
    assert.equal(
      (await client.submit(await passkey.sign(client.build(purchase(account))))).reason.code,
      "not_authorized",
    );
    assert.ok((await client.submit(client.build(purchase(next.account), next))).committed);
    assert.deepEqual(await balancesOf(shop), [{ balance: 62 }, { balance: 10 }]);
  });

  test("a passkey pays alone, and in one bundle with a wallet and a key", needsBrowser, async (t) => {
    const [passkey, wallet, shop] = [await newPasskey(t), newWallet(), Key.generate()];
    await Promise.all([fund(passkey.account), fund(wallet.account)]);
    const alone = () => client.build({ legs: [pay("points", passkey.account, shop.account, 1)] });
    // An authenticator gives either form of a signature, and Chromium sometimes adds a field to the client's data.
    for (let i = 0; i < 20; i++) assert.ok((await client.submit(await passkey.sign(alone()))).committed);
    await assert.rejects(passkey.sign(alone(), "discouraged"), /bad_signature.*userVerification/);

    const legs = [
      pay("payments", wallet.account, shop.account, 7),
      pay("points", passkey.account, shop.account, 5),
      pay("cards", alice.account, shop.account, 0),
    ];
    const submission = await passkey.sign(await wallet.sign(client.build({ legs }, alice)));
    assert.ok((await client.submit(submission, { verifySaved: true })).committed);
    assert.deepEqual(await balancesOf(shop), [{ balance: 7 }, { balance: 25 }]);
  });
}
