// The keys of one browser: a passkey that owns the account, and a session key that buys without a prompt.

import { type Grant, Key, passkeyAccount, type Submission } from "@harborline/client";

const sessionHours = 24;
const sessionCap = 100;

/** What the browser stores. The passkey's secret is in its authenticator, and the session's is worth no more than its cap. */
export interface Device {
  account: string;
  credential: number[];
  publicKey: number[];
  sessionSeed: string;
}

export const loadDevice = () => JSON.parse(localStorage.getItem("device") ?? "null") as Device | null;
export const saveDevice = (device: Device) => localStorage.setItem("device", JSON.stringify(device));

export const passkeyOf = (device: Device) => passkeyAccount(new Uint8Array(device.publicKey));
export const sessionOf = (device: Device) => Key.fromSeed(device.sessionSeed);

/** Makes a passkey. It names a new account, unless the device is for one that exists. */
export async function newDevice(account?: string): Promise<Device> {
  const random = () => crypto.getRandomValues(new Uint8Array(16));
  const { rawId, response } = (await navigator.credentials.create({
    publicKey: {
      rp: { name: "Card shop" },
      user: { id: random(), name: "Card shop", displayName: "Card shop" },
      challenge: random(),
      pubKeyCredParams: [{ type: "public-key", alg: -7 }],
      authenticatorSelection: { userVerification: "required" },
    },
  })) as PublicKeyCredential & { response: AuthenticatorAttestationResponse };
  const publicKey = new Uint8Array(response.getPublicKey() ?? new ArrayBuffer(0));
  return {
    account: account ?? passkeyAccount(publicKey),
    credential: [...new Uint8Array(rawId)],
    publicKey: [...publicKey],
    sessionSeed: Key.generate().exportSeed(),
  };
}

export async function signWithPasskey(device: Device, submission: Submission): Promise<Submission> {
  const { response } = (await navigator.credentials.get({
    publicKey: {
      challenge: submission.challenge(passkeyOf(device)),
      allowCredentials: [{ type: "public-key", id: new Uint8Array(device.credential) }],
      userVerification: "required",
    },
  })) as PublicKeyCredential & { response: AuthenticatorAssertionResponse };
  return submission.addPasskeySignature(new Uint8Array(device.publicKey), response);
}

export const sessionGrant = (device: Device): Grant => ({
  key: sessionOf(device).account,
  role: "session",
  methods: ["send", "buy"],
  expires: new Date(Date.now() + sessionHours * 3_600_000),
  spend: sessionCap,
});
