import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createWalletClient, encodeFunctionData, http, toHex } from "viem";
import { chain, copyOf, newWallet, socketUrl, Token, until, url } from "./chain.js";

const [rate, seconds] = (process.env.INDEXER_LOAD ?? "100x5").split("x").map(Number);
const port = 42069; // is free, in this network namespace
const payees = Array.from({ length: 100 }, (_, i) => toHex(0x1000 + i, { size: 20 }));

/** Each pays one unit, to the payees in turn. */
function signTransfers(wallet, token, count) {
  const fixed = { chainId: chain.id, to: token.address, gas: 60_000n, maxFeePerGas: 10n ** 9n };
  const sign = (_, i) => {
    const data = encodeFunctionData({ ...token, functionName: "transfer", args: [payees[i % payees.length], 1n] });
    return wallet.account.signTransaction({ ...fixed, nonce: 1 + i, data });
  };
  return Promise.all(Array.from({ length: count }, sign));
}

async function sendAtRate(transactions) {
  const client = createWalletClient({ transport: http(url, { batch: true, timeout: 60_000 }) });
  const [began, sent] = [performance.now(), []];
  for (const serializedTransaction of transactions) {
    while (sent.length > ((performance.now() - began) * rate) / 1000) await setTimeout(20);
    sent.push(client.sendRawTransaction({ serializedTransaction }));
  }
  await Promise.all(sent);
}

export default function addTests() {
  test("Ponder", async (t) => {
    const wallet = await newWallet();
    const token = await wallet.deploy(Token, "T");
    const transfers = await signTransfers(wallet, token, payees.length + rate * seconds);
    await sendAtRate(transfers.slice(0, payees.length));

    const ponder = spawn("node_modules/.bin/ponder", ["start", "--schema=test", `--port=${port}`, "--log-level=warn"], {
      cwd: copyOf(t, "indexer"),
      env: {
        PATH: process.env.PATH,
        INDEXED: JSON.stringify({ id: chain.id, rpc: url, ws: socketUrl, address: token.address }),
      },
      stdio: "inherit",
    });
    const exited = once(ponder, "exit");
    async function indexed(count) {
      let values;
      await until(t, async () => {
        assert.equal(ponder.exitCode, null);
        const received = await fetch(`http://127.0.0.1:${port}/received`)
          .then((r) => r.json())
          .catch(() => ({}));
        values = payees.map((payee) => received[payee] ?? 0);
        return values.reduce((a, b) => a + b) >= count;
      });
      assert.deepEqual(
        values,
        payees.map((_, i) => Math.ceil((count - i) / payees.length)),
      );
    }
    try {
      await indexed(payees.length);
      const began = performance.now();
      await sendAtRate(transfers.slice(payees.length));
      const sent = performance.now();
      await indexed(transfers.length);
      t.diagnostic(
        `after ${rate * seconds} transfers in ${Math.round(sent - began)} ms, Ponder was ${Math.round(performance.now() - sent)} ms behind`,
      );
    } finally {
      ponder.kill("SIGKILL");
      await exited;
    }
  });
}
