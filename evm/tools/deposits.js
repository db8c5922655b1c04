// The port's functions of @harborline/viem, with the habits of real wallets, tokens and providers.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import fs from "node:fs";
import readline from "node:readline";
import { test } from "node:test";
import { createWalletClient, custom, erc20Abi, http, parseGwei, publicActions, toHex, zeroHash } from "viem";
import { mnemonicToAccount } from "viem/accounts";
import { foundry } from "viem/chains";
import { accountOf, depositToPort, waitForWithdrawal } from "../viem/dist/src/index.js";

const account = mnemonicToAccount("test ".repeat(11) + "junk");
const built = (name) => fs.readFileSync(new URL(name, import.meta.url), "utf8").trim();
const Port = {
  abi: JSON.parse(built("../port/ethereum/Port.json")),
  bytecode: `0x${built("../port/ethereum/Port.hex")}`,
};
const Token = {
  abi: JSON.parse(built("../contracts/compiled/TestToken.json")),
  bytecode: `0x${built("../contracts/compiled/TestToken.hex")}`,
};

/** Starts an Ethereum node with a port's contract. */
async function newPort(t) {
  const node = spawn("anvil", ["--port", "0"], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => node.kill());
  let address;
  for await (const line of readline.createInterface(node.stdout))
    if ((address = /^Listening on (.*)/.exec(line)?.[1])) break;
  node.stdout.resume();
  const connect = (transport, who = account) =>
    createWalletClient({ account: who, chain: foundry, transport, pollingInterval: 20 });
  const wallet = connect(http(`http://${address}`)).extend(publicActions);
  const done = async (hash) => wallet.waitForTransactionReceipt({ hash: await hash });
  const create = async (contract, ...args) =>
    (await done(wallet.deployContract({ ...contract, args }))).contractAddress;
  const [me, token] = [account.address, await create(Token, "USDC")];
  const terms = {
    network: zeroHash,
    wardens: [me],
    threshold: 1n,
    guardian: me,
    governor: me,
    delay: 1,
    notice: 1,
    silence: 9,
  };
  const port = await create(Port, terms, [{ token, symbol: "usdc", unit: 1n, cap: 10n ** 12n }]);
  const erc20 = { address: token, abi: erc20Abi };
  return {
    wallet,
    port,
    token,
    call: (contract, functionName, ...args) => done(wallet.writeContract({ ...contract, functionName, args })),
    erc20,
    read: (functionName, ...args) => wallet.readContract({ ...erc20, functionName, args }),
    anvil: (method, ...params) => wallet.request({ method, params }),
    /** A wallet whose requests pass a function, which gets each with a way to send it on. */
    through: (habit, who) =>
      connect(custom({ request: (q) => habit(q, () => wallet.request(q)) }, { retryCount: 0 }), who),
  };
}

export default function addTests() {
  test("no deposit goes to the account of a contract wallet", async (t) => {
    const { wallet, port, token, erc20, call, read, anvil, through } = await newPort(t);
    const [safe, later, delegated] = ["a1", "a2", "a3"].map((byte) => `0x${byte.repeat(20)}`);
    await anvil("anvil_autoImpersonateAccount", true);
    await anvil("anvil_setCode", safe, "0x00");
    await anvil("anvil_setCode", delegated, `0xef0100${safe.slice(2)}`);
    for (const who of [safe, later, delegated]) {
      await anvil("anvil_setBalance", who, toHex(10n ** 18n));
      await call(erc20, "transfer", who, 100n);
    }
    const deploying = async (q, send) => {
      if (q.method === "eth_sendTransaction" && q.params[0].from.toLowerCase() === later)
        await anvil("anvil_setCode", later, "0x00");
      return send();
    };
    const deposit = (who, to) => depositToPort(through(deploying, who), { port, token, amount: 100n, to });
    await assert.rejects(deposit(safe), /is a contract/);
    await assert.rejects(deposit(later), /is a contract/);
    await assert.rejects(depositToPort(wallet, { port, token, amount: 1n, to: accountOf(safe) }), /is a contract/);
    await assert.rejects(deposit(safe, "00".repeat(12) + account.address.slice(2)), /padded address/);
    assert.equal(await read("balanceOf", port), 0n);
    await deposit(safe, accountOf(account.address));
    await deposit(delegated);
    assert.equal(await read("balanceOf", port), 200n);
  });

  test("a deposit that the user cancels is no success", async (t) => {
    const { wallet, port, token, erc20, call, anvil, through } = await newPort(t);
    await call(erc20, "approve", port, 100n);
    const [nonce, fee] = [await wallet.getTransactionCount(account), parseGwei("100")];
    await anvil("evm_setAutomine", false);
    const cancelling = async (q, send) => {
      const answer = await send();
      if (q.method === "eth_getTransactionByHash") {
        await wallet.sendTransaction({
          to: account.address,
          nonce,
          gas: 21000n,
          maxFeePerGas: fee,
          maxPriorityFeePerGas: fee,
        });
        await anvil("evm_mine");
      }
      return answer;
    };
    await assert.rejects(depositToPort(through(cancelling), { port, token, amount: 100n }), /cancelled/);
  });

  test("a wait that the caller ends names its transaction", async (t) => {
    const { port, token, erc20, call, anvil, through } = await newPort(t);
    await call(erc20, "approve", port, 100n);
    await anvil("evm_setAutomine", false);
    const waiting = new AbortController();
    const ending = (q, send) => {
      if (q.method === "eth_getTransactionByHash") waiting.abort();
      return send();
    };
    const deposit = { port, token, amount: 100n, signal: waiting.signal };
    await assert.rejects(depositToPort(through(ending), deposit), /0x[0-9a-f]{64} may still land/);
  });

  test("a deposit is followed though requests fail", async (t) => {
    const { port, token, erc20, call, read, through } = await newPort(t);
    await call(erc20, "approve", port, 100n);
    let failures = 0;
    const failing = (q, send) =>
      q.method === "eth_getTransactionReceipt" && failures++ < 4 ? Promise.reject(new Error("over the limit")) : send();
    await depositToPort(through(failing), { port, token, amount: 100n });
    assert.equal(await read("balanceOf", port), 100n);
  });

  test("an allowance changes only from or to zero, as USDT demands", async (t) => {
    const { port, token, erc20, call, read, through } = await newPort(t);
    await call(erc20, "approve", port, 100n); // what is left if the user declines the second prompt
    const allowances = [];
    const noting = async (q, send) => {
      if (q.method === "eth_sendRawTransaction") allowances.push(await read("allowance", account.address, port));
      return send();
    };
    await depositToPort(through(noting), { port, token, amount: 200n });
    assert.deepEqual(allowances, [100n, 0n, 200n]);
  });

  test("a wait for a withdrawal bears a limit on ranges, and an outage", async (t) => {
    const { wallet, port, token, call, anvil, through } = await newPort(t);
    const contract = { address: port, abi: Port.abi };
    await depositToPort(wallet, { port, token, amount: 100n });
    const ask = (functionName, ...args) => wallet.readContract({ ...contract, functionName, args });
    const leaf = { id: toHex(7, { size: 32 }), nth: 1n, token, to: account.address, amount: 100n, tip: 0n };
    const statement = {
      number: 1n,
      entries: 0n,
      hash: zeroHash,
      withdrawals: await ask("hashOf", false, leaf),
      exits: zeroHash,
    };
    await call(contract, "propose", statement, [await account.sign({ hash: await ask("digest", statement) })]);
    await anvil("anvil_mine", 40, 1);
    await call(contract, "accept");
    const { transactionHash } = await call(contract, "claim", leaf, []);
    let answers = 0;
    const limited = ({ method, params }, send) => {
      const isTooLong = method === "eth_getLogs" && params[0].toBlock - params[0].fromBlock >= 10;
      const isAway = !isTooLong && answers++ > 2 && answers < 12;
      return isTooLong || isAway ? Promise.reject(new Error("over the limit")) : send();
    };
    const wait = { port, id: leaf.id, fromBlock: 0n, signal: t.signal };
    assert.equal(await waitForWithdrawal(through(limited), wait), transactionHash);
  });
}
