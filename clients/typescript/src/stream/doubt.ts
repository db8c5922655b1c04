// A stream that has been quiet may have been forgotten on its way, as by a NAT while a function was frozen. Silence alone does not
// tell that from a frozen gateway or a slow line. But a new connection that opens while the old one still owes a pong does.

import { platform } from "#platform";

import type { Socket, SocketEvents } from "../platform/platform.js";

export interface Doubted {
  /** How long it may be silent. */
  quietMs: number;
  /** Grows with all that it brings. */
  progress(): number;
  /** Opens another connection to the same gateway. */
  connect(events: SocketEvents): Socket;
  isDead(): void;
}

/** Follows a ping, and lasts until the result is called. Other replies only put it off, since they may be from before a freeze. */
export function doubt(stream: Doubted): () => void {
  let seen = stream.progress();
  let rival: Socket | undefined;
  const opened = () => {
    if (stream.progress() === seen) stream.isDead();
    rival?.close();
  };
  const stop = platform.every(stream.quietMs, () => {
    if (stream.progress() === seen) {
      rival ??= stream.connect({ opened, received: () => undefined, closed: () => undefined });
    } else {
      rival?.close();
      [seen, rival] = [stream.progress(), undefined];
    }
  });
  return () => {
    stop();
    rival?.close();
  };
}
