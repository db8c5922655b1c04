// A browser runs one WebSocket handshake at a time for an address and port (RFC 6455, 4.1). A proxy holds that of a frozen gateway
// open, and so those of all gateways behind it. A page sees no addresses. So when handshakes meet on one port, each waits until its
// gateway has answered a plain request. A lone one costs nothing more.

import { noUpgrade, type Socket, type SocketEvents } from "./platform.js";

/** Those that have neither opened nor closed. */
const opening = new Set<PageSocket>();

export class PageSocket implements Socket {
  readonly #port: string;
  #socket: WebSocket | undefined;
  /** Is set once it has had to ask, which it does only once. */
  #asking: AbortController | undefined;

  constructor(
    private readonly url: string,
    private readonly protocols: string[],
    private readonly events: SocketEvents,
  ) {
    const { protocol, port } = new URL(url);
    this.#port = port || protocol;
    const rivals = [...opening].filter((other) => other.#port === this.#port);
    if (rivals.length === 0) this.#dial();
    else for (const socket of [...rivals, this]) socket.#askFirst();
    opening.add(this);
  }

  #askFirst(): void {
    if (this.#asking) return;
    if (this.#socket) this.#socket.onclose = null;
    this.#socket?.close();
    const { signal } = (this.#asking = new AbortController());
    const request = { signal, mode: "no-cors", credentials: "omit", cache: "no-store" } as const;
    // Any answer will do. If the request fails, the handshake says why.
    void Promise.allSettled([fetch(this.url.replace(/^ws/, "http"), request)])
      .then(() => signal.aborted || this.#dial())
      .catch(() => this.#closed("the page may not open its stream"));
  }

  #dial(): void {
    const socket = (this.#socket = new WebSocket(this.url, this.protocols));
    let why = `the gateway is down, or ${noUpgrade}`; // a browser does not tell a page which
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      why = "the stream broke";
      opening.delete(this);
      this.events.opened();
    };
    socket.onmessage = ({ data }) => this.events.received(new Uint8Array(data instanceof ArrayBuffer ? data : []));
    socket.onclose = () => this.#closed(why);
  }

  #closed(why: string): void {
    opening.delete(this);
    this.events.closed(why);
  }

  send(message: Uint8Array): void {
    this.#socket?.send(message);
  }

  backlog(): number {
    return this.#socket?.bufferedAmount ?? 0;
  }

  close(): void {
    opening.delete(this);
    this.#asking?.abort();
    this.#socket?.close();
  }
}
