// What differs between Node and browsers. The import "#platform" gives the one that fits.

export interface Platform {
  /** In hex. */
  sha256(data: Uint8Array): string;
  signer(seed: Uint8Array): Signer;
  /** Runs a task after the events that are waiting, with no timer's delay. */
  soon(task: () => void): void;
  /** Runs a task until the result is called. That alone keeps no process alive. */
  every(ms: number, task: () => void): () => void;
  /** Reads a clock that nobody sets, and that counts sleep. A browser has none. */
  sinceBootMs?(): number;
  /** Makes a plain call, and follows no redirect. */
  fetch(url: string, init: RequestInit): Promise<Response>;
  /** Opens a WebSocket, and follows no redirect. Once it is open, it keeps no process alive. */
  connect(url: string, protocols: string[], events: SocketEvents): Socket;
}

/** Signs with one Ed25519 key. */
export interface Signer {
  publicKey: Uint8Array;
  sign(message: Uint8Array): Uint8Array;
  /** Leaves the work to another thread. */
  signAsync(message: Uint8Array): Promise<Uint8Array>;
}

export interface SocketEvents {
  /** Follows each round of the handshakes before it is open. A browser does not tell. */
  stepped?(): void;
  opened(): void;
  received(message: Uint8Array): void;
  /** May be called more than once. */
  closed(why: string): void;
}

export interface Socket {
  send(message: Uint8Array): void;
  /** The bytes that were sent and have not left yet. */
  backlog(): number;
  /** Counts the bytes that have come, also those of a message that is not whole yet. A browser does not tell. */
  received?(): number;
  close(): void;
}

export const noUpgrade =
  "the stream needs a WebSocket, and the upgrade did not pass: a proxy on the way must pass the headers Upgrade and " +
  "Connection on";

export const maxReplyBytes = 32 << 20;

/** Wraps an Ed25519 seed as RFC 8410 says, which is the only form in which both platforms take a bare one. */
export const pkcs8 = (seed: Uint8Array): Uint8Array<ArrayBuffer> =>
  Uint8Array.of(0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20, ...seed);
