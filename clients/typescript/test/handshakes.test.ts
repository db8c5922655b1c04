// A browser runs one WebSocket handshake at a time for an address and port (RFC 6455, 4.1).

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";

import { platform } from "../src/platform/web.js";

test("a frozen gateway's handshake does not hold up another's behind the same proxy", async (t) => {
  const queue: FakeSocket[] = [];
  let isFrozen = true;
  let thaw = (): void => undefined;
  const thawed = new Promise<void>((resolve) => (thaw = resolve));
  const step = () => {
    while (queue[0] && !(isFrozen && queue[0].url.includes("frozen"))) queue.shift()?.onopen?.();
  };
  class FakeSocket {
    onopen?: () => void;
    onclose?: () => void;

    constructor(readonly url: string) {
      queue.push(this);
      setImmediate(step);
    }

    close(): void {
      if (queue.includes(this)) queue.splice(queue.indexOf(this), 1);
      setImmediate(() => this.onclose?.());
      setImmediate(step);
    }
  }
  const former = Reflect.get(globalThis, "WebSocket") as unknown;
  t.after(() => Reflect.set(globalThis, "WebSocket", former));
  Reflect.set(globalThis, "WebSocket", FakeSocket);
  t.mock.method(globalThis, "fetch", async (url: string) => {
    if (url.includes("frozen")) await thawed;
    return new Response(null, { status: 426 });
  });

  const told: string[] = [];
  const connect = (name: string) =>
    platform.connect(`wss://${name}.test/stream`, [], {
      opened: () => told.push(name),
      received: () => undefined,
      closed: () => told.push(`${name} closed`),
    });
  const rest = async () => {
    for (let turn = 0; turn < 5; turn++) await settle();
  };
  connect("frozen");
  connect("sound");
  connect("unwanted").close();
  await rest();
  assert.deepEqual(told, ["sound"]);
  isFrozen = false;
  thaw();
  await rest();
  assert.deepEqual(told, ["sound", "frozen"]);
});
