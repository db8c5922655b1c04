import assert from "node:assert/strict";
import { exec, execFile, spawn } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { createWalletClient, erc20Abi, http } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { readContract } from "viem/actions";
import { foundry, localhost } from "viem/chains";
import {
  accountOf,
  depositToPort,
  portWithdrawalBundle,
  sendBundle,
  waitForWithdrawal,
} from "../viem/dist/src/index.js";
import { evmModule } from "../viem/dist/test/network.js";
import { chain, copyOf, network, until } from "./chain.js";

export default function addTests() {
  test("the port's contract under forge's fuzzer", async (t) => {
    const cwd = copyOf(t, "port");
    fs.cpSync(path.join(evmModule, "contracts/Port.sol"), path.join(cwd, "contracts/Port.sol"));
    const { stdout } = await promisify(exec)("forge test", { cwd, signal: t.signal }).catch((e) =>
      assert.fail(e.stdout + e.stderr),
    );
    assert.match(stdout, / 7 tests passed, 0 failed/);
  });

  test("a wallet deposits from Ethereum, trades on an exchange, and withdraws its gain", async (t) => {
    const rpc = "http://127.0.0.1:8590";
    const [program, flags] = process.env.GETH
      ? [process.env.GETH, "--dev --dev.period 1 --ipcdisable --http --http.port 8590"]
      : ["anvil", "--port 8590 --block-time 0.25 --slots-in-an-epoch 1 --silent"];
    const node = spawn(program, flags.split(" "), { stdio: "ignore" });
    process.on("exit", () => node.kill()); // the port outlasts this test
    node.unref();
    await until(t, () => fetch(rpc).then(Boolean, () => false));
    // A build that blocked this thread would time out the requests of the tests beside this one.
    await promisify(execFile)("go", ["build", "-o", network.folder, "./cmd/harborline-port"], { cwd: evmModule });
    const { contract: port, token, asset, accounts } = await network.run("harborline-port", "up", "--rpc", rpc);
    const home = Number(asset.split("@")[1]);
    const [trader, maker] = accounts.map(({ key }) => {
      const account = privateKeyToAccount(key);
      const local = process.env.GETH ? localhost : foundry;
      const ethereum = createWalletClient({ account, chain: local, transport: http(rpc), pollingInterval: 100 });
      return {
        account,
        ethereum,
        here: createWalletClient({ account, chain, transport: http() }),
      };
    });
    const own = (user) => accountOf(user.account.address).slice(2);
    const data = path.join(network.folder, "perps.json");
    fs.writeFileSync(data, JSON.stringify({ version: 1, unit: asset, operator: own(maker) }));
    const module = path.join(evmModule, "../examples/perps");
    const { id: perps } = await network.run(
      "harborline",
      "chain",
      "run",
      "perps",
      "--module",
      module,
      "--data",
      data,
      "--contended",
    );
    const tokens = () =>
      readContract(trader.ethereum, {
        address: token,
        abi: erc20Abi,
        functionName: "balanceOf",
        args: [trader.account.address],
      });
    const read = (...args) => network.run("harborline", "read", ...args);
    const [before, stake] = [await tokens(), 1_000_000n];

    for (const user of [trader, maker]) {
      await depositToPort(user.ethereum, { port, token, amount: stake });
      await until(
        t,
        async () =>
          (await read("port", "asset_balance", `asset=${asset}`, `account=${own(user)}`)).readings[0].result.balance >
          0,
      );
      const legs = [
        { chain: "port", method: "asset_send", args: { asset, send: [{ chain: perps, amount: stake }] } },
        { chain: "perps", method: "asset_receive", args: { asset, receive: [{ chain: home, amount: stake }] } },
      ];
      await sendBundle(user.here, { legs });
    }
    const call = (user, method, args) =>
      sendBundle(user.here, { legs: [{ chain: "perps", method, args: { market: 0, ...args } }] });
    await call(maker, "order", { side: "sell", price: 1000, size: 100 });
    await call(trader, "order", { side: "buy", price: 1000, size: 100 });
    await call(maker, "set_mark", { price: 1030 });
    await call(maker, "order", { side: "buy", price: 1030, size: 100 });
    await call(trader, "order", { side: "sell", price: 1030, size: 100 });

    const withdrawal = { asset, amount: stake + 3000n - 5n, tip: 5n, from: "perps", to: trader.account.address };
    const { id } = await sendBundle(trader.here, await portWithdrawalBundle(trader.here, withdrawal));
    await waitForWithdrawal(trader.ethereum, { port, id, signal: t.signal });
    assert.equal((await tokens()) - before, 2995n * 10n ** 12n);
  });
}
