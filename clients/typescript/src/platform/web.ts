// A browser's own cryptography is all asynchronous, so what must answer at once is left to noble.

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";

import { PageSocket } from "./page-socket.js";
import { pkcs8, type Platform } from "./platform.js";

export const platform: Platform = {
  sha256: (data) => bytesToHex(sha256(data)),

  signer(seed) {
    let key: Promise<CryptoKey> | undefined;
    return {
      publicKey: ed25519.getPublicKey(seed),
      sign: (message) => ed25519.sign(message, seed),
      async signAsync(message) {
        try {
          key ??= crypto.subtle.importKey("pkcs8", pkcs8(seed), "Ed25519", false, ["sign"]);
          return new Uint8Array(await crypto.subtle.sign("Ed25519", await key, message.slice()));
        } catch {
          return ed25519.sign(message, seed); // an old browser, or a page that is not a secure context
        }
      },
    };
  },

  soon(task) {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      task();
    };
    port2.postMessage(null);
  },

  every(ms, task) {
    const timer = setInterval(task, ms);
    return () => clearInterval(timer);
  },

  fetch: (url, init) => fetch(url, { ...init, redirect: "manual" }),

  connect: (url, protocols, events) => new PageSocket(url, protocols, events),
};
