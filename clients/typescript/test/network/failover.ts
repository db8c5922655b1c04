import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { Code, ConnectError } from "@connectrpc/connect";

import { RefusalSchema } from "../../src/gen/harborline/v1/gateway_pb.js";
import { Client, type ClientOptions, Key, Submission } from "../../src/index.js";
import { isPrivate } from "../../src/transport.js";
import { balances, type LocalNetwork, payTwice, proxy, rejectsWith, serve } from "../support.js";

const refusal = (code: string, retryAfterMs: number) =>
  new ConnectError(code, Code.ResourceExhausted, {}, [{ desc: RefusalSchema, value: { code, retryAfterMs } }]);

/** Returns the URL of a port that was open a moment ago. */
async function deadGateway(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `http://127.0.0.1:${port}`;
}

export function testFailover(net: LocalNetwork): void {
  const {
    client: { network },
    url,
    alice,
  } = net;
  const through = (gateways: string[], options: ClientOptions = {}) => new Client(network, { gateways, ...options });
  // The first chain's usual gateway is the first one.
  const chain = network.chain(1).name;
  const payment = (shop = Key.generate()) =>
    through([url]).build({ legs: [{ chain, method: "transfer", args: { to: shop.account, amount: 1 } }] }, alice);
  const afterSaved = (t: TestContext, then: () => Promise<unknown>) =>
    proxy(t, net, (honest) => ({
      async *follow(request) {
        for await (const reply of honest.follow(request)) {
          yield reply;
          await then();
        }
      },
    }));

  const faults: Record<string, (t: TestContext) => Promise<string>> = {
    "is dead": deadGateway,
    "is frozen": (t) => serve(t, () => undefined),
    "freezes after saving": (t) => afterSaved(t, () => new Promise(() => undefined)),
    "breaks after saving": (t) => afterSaved(t, () => Promise.reject(new Error("crash"))),
  };
  for (const [name, faulty] of Object.entries(faults)) {
    test(`from a gateway that ${name}, with one effect`, async (t) => {
      const [client, shop] = [through([await faulty(t), url]), Key.generate()];
      let told = 0;
      assert.ok((await client.submit(payment(shop), { onSaved: () => told++ })).committed);
      const { readings } = await client.read([{ chain, name: "balance", args: { account: shop.account } }]);
      assert.deepEqual([told, readings[0]?.result], [1, { balance: 1 }]);
    });
  }

  test("a frozen gateway is then avoided", async (t) => {
    let asked = 0;
    const client = through([await serve(t, () => asked++), url]);
    await client.status();
    await client.status();
    assert.equal(asked, 1);
  });

  test("an event stream leaves a frozen gateway, and resumes after a broken one", async (t) => {
    const brief = await proxy(t, net, (honest) => ({
      async *watch(request, { signal }) {
        for await (const reply of honest.watch(request, { signal })) {
          yield reply;
          return;
        }
      },
    }));
    const spans = [];
    for await (const span of through([await serve(t, () => undefined), brief]).watch(chain, { from: 1 })) {
      if (spans.push(span) === 2) break;
    }
    assert.equal(spans[1]?.from, (spans[0]?.until ?? 0) + 1);
  });

  test("a retryable refusal is retried, for a while", async (t) => {
    let refusals = 2;
    const busy = await proxy(t, net, (honest) => ({
      follow: (request) => {
        if (refusals-- > 0) throw refusal("chain_lagging", 10);
        return honest.follow(request);
      },
    }));
    assert.ok((await through([busy]).submit(payment())).committed);
    refusals = Infinity;
    await rejectsWith(through([busy], { retryForMs: 100 }).submit(payment()), "chain_lagging", "declined");
  });

  test("an outcome that one gateway cannot find is asked of another", async (t) => {
    const ignorant = await proxy(t, net, () => ({
      follow: () => {
        throw refusal("outcome_unknown", 1_000);
      },
    }));
    assert.ok((await through([ignorant, url]).submit(payment())).committed);
    await rejectsWith(through([ignorant]).submit(payment()), "outcome_unknown", "unknown");
  });

  test("refused is said only if nobody else can have the submission ordered", async (t) => {
    const client = through([await deadGateway()], { retryForMs: 100 });
    await rejectsWith(client.submit(client.build(payTwice(alice, 1, 1), alice)), "unavailable", "refused");
    await rejectsWith(client.read(balances(alice)), "unavailable");

    const frozen = await serve(t, () => undefined);
    await rejectsWith(through([frozen], { timeoutMs: 100 }).submit(payment()), "timeout", "unknown");
    const refusing = await proxy(t, net, () => ({
      follow: () => {
        throw refusal("malformed", 0);
      },
    }));
    await rejectsWith(through([frozen, refusing]).submit(payment()), "malformed", "unknown");

    // A gateway that refuses has the bytes, and so may whoever is given them.
    const [turnedAway, handedOver] = [payment(), payment()];
    await rejectsWith(through([refusing]).submit(turnedAway), "malformed", "declined");
    const parsed = Submission.parse(network, handedOver.toBytes());
    const cutOff = through([await deadGateway()], { retryForMs: 100 }); // a server above may have the first one's port
    for (const submission of [turnedAway, handedOver, parsed]) {
      await rejectsWith(cutOff.submit(submission), "unavailable", "declined");
    }
  });

  test("an API key goes along, but not in the clear or after a redirect", async (t) => {
    const seen: string[] = [];
    const elsewhere = await serve(t, (_, response) => {
      seen.push("elsewhere");
      response.end();
    });
    const redirecting = await serve(t, (request, response) => {
      seen.push(request.headers.authorization ?? "");
      response.writeHead(307, { Location: elsewhere }).end();
    });
    await rejectsWith(through([redirecting], { apiKey: "secret\n", retryForMs: 1 }).status(), "unavailable");
    assert.deepEqual([...new Set(seen)], ["Bearer secret"]);
    const urls = ["https://a.example", "http://[::1]:1", "http://a.example", "http://127.0.0.1.example"];
    assert.deepEqual(urls.map(isPrivate), [true, true, false, false]);
  });
}
