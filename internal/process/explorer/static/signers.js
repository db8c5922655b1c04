// A key's last 12 bytes say its kind, as in package sig.

const [walletTag, passkeyTag] = ["ee".repeat(12), "cc".repeat(12)];

export const walletAccount = (address) => address + walletTag;

export const isWallet = (key) => key.endsWith(walletTag);

/** Names a key's kind, unless it is a plain key. */
export function signerKind(key) {
  if (isWallet(key)) return `the Ethereum wallet 0x${key.slice(0, 40)}`;
  return key.endsWith(passkeyTag) && "a passkey";
}
