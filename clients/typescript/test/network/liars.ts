// Each liar stands before the real gateway and changes its answers. Alone it must be found out, and beside an honest
// gateway it must do no harm.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { decode, encode, toUtf8 } from "../../src/codec.js";
import { merkleRoot } from "../../src/crypto.js";
import { type Progress, type Section, Stage } from "../../src/gen/harborline/v1/gateway_pb.js";
import { Client, Key, type WatchOptions } from "../../src/index.js";
import * as wire from "../../src/wire.js";
import { signAlone } from "../fake.js";
import { balances, type Honest, type LocalNetwork, payTwice, proxy, rejectsWith } from "../support.js";

export function testLiars(net: LocalNetwork): void {
  const {
    client: { network },
    dir,
    url,
    alice,
  } = net;
  type Liar = Parameters<typeof proxy>[2];
  const foundOut = (name: string, liar: Liar, call: (client: Client) => Promise<void>) =>
    void test(name, async (t) => {
      const gateway = await proxy(t, net, liar);
      await rejectsWith(call(new Client(network, { gateways: [gateway] })), "unverified", "unknown");
      for (const gateways of [
        [gateway, url],
        [url, gateway],
      ])
        await call(new Client(network, { gateways }));
    });

  const editing =
    (stage: Stage, edit: (progress: Progress, honest: Honest) => unknown): Liar =>
    (honest) => ({
      async *follow(request) {
        for await (const reply of honest.follow(request)) {
          if (reply.progress?.stage === stage) await edit(reply.progress, honest);
          yield reply;
        }
      },
    });

  const aborts = async (client: Client) =>
    assert.equal((await client.submit(client.build(payTwice(alice, 1, 2n ** 60n), alice))).committed, false);
  const commits = async (client: Client) =>
    assert.ok((await client.submit(client.build(payTwice(alice, 1, 1), alice))).committed);

  /** The keys of a chain's first executor, which lies too. */
  const accomplice = (chain: string) => {
    const keys = readdirSync(dir, { recursive: true, encoding: "utf8" })
      .filter((path) => path.endsWith("node.key"))
      .map((path) => Key.fromSeed(readFileSync(join(dir, path), "utf8")));
    const key = keys.find(({ account }) => account === network.chain(chain).executors[0]?.key);
    assert.ok(key);
    return key;
  };

  for (const [name, seats] of Object.entries({ alone: [0], twice: [0, 0], "as two seats": [0, 1] })) {
    foundOut(
      `turns an abort into a commit, which one executor signs ${name}`,
      editing(Stage.FINAL, (progress) => {
        const [shown] = progress.outcomes;
        assert.ok(shown);
        const { outcome } = decode(wire.provenOutcome, shown.provenOutcome);
        [outcome.reason.cause, outcome.culprit] = [0, 0];
        const provenOutcome = encode(wire.provenOutcome, { outcome, index: 0, proof: [] });
        progress.outcomes = ["payments", "points"].map((chain) => {
          const statement = {
            ...decode(wire.signed(wire.attestation), shown.signedAttestation).statement,
            chain: network.chain(chain).id,
            outcomes: merkleRoot([wire.outcome.digest(outcome)]),
            count: 1,
          };
          const digest = wire.attestation.digest(statement, network.id);
          const signatures = seats.map((seat) => signAlone(accomplice(chain), seat, digest, network.id));
          return {
            ...shown,
            provenOutcome,
            signedAttestation: encode(wire.signed(wire.attestation), { statement, signatures }),
          };
        });
      }),
      aborts,
    );
  }

  foundOut(
    "shows one leg of a commit",
    editing(Stage.FINAL, (progress) => progress.outcomes.pop()),
    commits,
  );

  foundOut(
    "gives another bundle's outcome",
    editing(Stage.FINAL, async (progress, honest) => {
      const submission = new Client(network).build(payTwice(alice, 1, 1), alice).toBytes();
      progress.outcomes = (await honest.submit({ submission })).progress?.outcomes ?? [];
    }),
    aborts,
  );

  foundOut(
    "calls a commit expired",
    editing(Stage.FINAL, (progress) => Object.assign(progress, { stage: Stage.EXPIRED, outcomes: [] })),
    commits,
  );

  foundOut(
    "forges a balance",
    (honest) => ({
      async read(request) {
        const reply = await honest.read(request);
        for (const reading of reply.readings) {
          const signed = decode(wire.signed(wire.reading), reading.signedReading);
          signed.statement.result = toUtf8('{"balance":1000000}');
          reading.signedReading = encode(wire.signed(wire.reading), signed);
        }
        return reply;
      },
    }),
    async (client) => {
      const { readings } = await client.read(balances(Key.generate()));
      assert.deepEqual(readings[0]?.result, { balance: 0 });
    },
  );

  const saves = async (client: Client) => {
    const bundle = client.build(payTwice(alice, 1, 1), alice);
    const place = await client.save(bundle, { verifySaved: true });
    assert.equal((await new Client(network).fetch(bundle.id, place, "points")).id, bundle.id);
  };

  foundOut(
    "gives the receipt of another bundle",
    (honest) => ({
      follow: () => honest.follow({ submission: new Client(network).build(payTwice(alice, 1, 1), alice).toBytes() }),
    }),
    saves,
  );

  foundOut(
    "forges the data behind a receipt",
    (honest) => ({
      async fetch(request) {
        const reply = await honest.fetch(request);
        for (const section of reply.sections) section.data = Uint8Array.of(...section.data, 0);
        return reply;
      },
    }),
    saves,
  );

  for (const [name, withhold] of Object.entries({
    "leaves a section out of a batch": (sections: Section[]) => sections.pop(),
    "calls a section invalid": ([first]: Section[]) => first && (first.data = new Uint8Array()),
  })) {
    foundOut(
      name,
      (honest) => ({
        async fetch(request) {
          const reply = await honest.fetch(request);
          withhold(reply.sections);
          return reply;
        },
      }),
      async (client) => {
        const bundle = client.build(payTwice(alice, 1, 1), alice);
        assert.ok((await client.fetchBatch(await client.save(bundle))).some(({ id }) => id === bundle.id));
      },
    );
  }

  foundOut(
    "passes one chain's slice off as the whole batch",
    (honest) => ({
      async fetch(request) {
        const reply = await honest.fetch(request);
        const [first] = reply.sections;
        const slot = request.place?.slot ?? 0n;
        const page = await honest.slices({ chain: first?.chain ?? "", slot });
        const own = decode(wire.foundSlices, page.provenSlices).find(({ header }) => header.slot === Number(slot));
        assert.ok(first && own);
        return Object.assign(reply, { provenSlice: encode(wire.provenSlice, own), sections: [first] });
      },
    }),
    async (client) => {
      const bundle = client.build(payTwice(alice, 1, 1), alice);
      assert.ok((await client.fetchBatch(await client.save(bundle))).some(({ id }) => id === bundle.id));
    },
  );

  foundOut(
    "gives a watcher another account's outcomes",
    (honest) => ({ watch: (request, { signal }) => honest.watch({ ...request, account: alice.account }, { signal }) }),
    async (client) => {
      const newest = await net.client.refresh();
      for await (const { until, outcomes } of client.watch("payments", { from: 1, account: "1".repeat(64) })) {
        assert.deepEqual(outcomes, []);
        if (until >= newest) break;
      }
    },
  );

  void test("a gateway that leaves outcomes out of a filtered watch hides none", async (t) => {
    const { account } = Key.generate();
    const legs = [{ chain: "payments", method: "transfer", args: { to: account, amount: 1 } }];
    const paid = await net.client.submit(net.client.build({ legs }, alice));
    const gateway = await proxy(t, net, (honest) => ({
      history: (request) => honest.history(request),
      watch: (request, { signal }) =>
        honest.watch({ ...request, events: request.account || request.events.length ? ["none"] : [] }, { signal }),
    }));
    const sees = async (filter: WatchOptions) => {
      const options = { from: paid.slot, signal: AbortSignal.timeout(120_000), ...filter };
      const spans = new Client(network, { gateways: [gateway] }).watch("payments", options);
      for await (const { outcomes } of spans) return outcomes.some(({ id }) => id === paid.id);
      return assert.fail();
    };
    assert.ok(await sees({ account }));
    assert.ok(await sees({ events: ["transfer"] }));
    assert.ok(await sees({ account, events: ["transfer"] }));
    assert.ok(!(await sees({ events: ["other"] })));
    assert.ok(!(await sees({ account, verifyComplete: false })));
  });

  foundOut(
    "skips slots of an event stream",
    (honest) => ({
      watch: (request, { signal }) => honest.watch({ ...request, fromSlot: request.fromSlot + 1n }, { signal }),
    }),
    async (client) => {
      for await (const { from } of client.watch("payments", { from: 1 })) {
        assert.equal(from, 1);
        break;
      }
    },
  );
}
