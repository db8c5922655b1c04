import assert from "node:assert/strict";
import { exec } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { erc721Abi } from "viem";
import { copyOf, newWallet, url } from "./chain.js";

/** Returns a function that runs a command in a copy of the project, and gives its output. */
export function shell(t, wallet) {
  const env = { ...process.env, ETH_RPC_URL: url, KEY: wallet.privateKey, HARDHAT_IGNITION_CONFIRM_DEPLOYMENT: "no" };
  const options = { cwd: copyOf(t, "project"), env, signal: t.signal };
  return async (command) => (await promisify(exec)(command, options)).stdout.trim();
}

export default function addTests() {
  test("forge and cast", async (t) => {
    const wallet = await newWallet();
    const sh = shell(t, wallet);
    const { deployedTo: deeds } = JSON.parse(await sh("forge create Deeds --private-key $KEY --broadcast --json"));
    const mint = `${deeds} 'mint(address,uint256)' ${wallet.address} 7`;
    const { transactionHash } = JSON.parse(await sh(`cast send ${mint} --private-key $KEY --json`));
    assert.equal(await sh(`cast call ${deeds} 'ownerOf(uint256)(address)' 7`), wallet.address);
    assert.match(await sh(`cast logs --from-block 0 --address ${deeds}`), new RegExp(transactionHash));
    assert.match(await sh(`cast run --quick ${transactionHash}`), /successfully executed/);

    const output = await sh("forge script Deploy --rpc-url $ETH_RPC_URL --private-key $KEY --broadcast");
    const [, items] = output.match(/contract Items (0x\w+)/);
    assert.equal(
      await sh(`cast call ${items} 'balanceOf(address,uint256)(uint256)' 0x${"1234".padStart(40, "0")} 1`),
      "40",
    );
  });

  test("Hardhat", async (t) => {
    const wallet = await newWallet();
    const output = await shell(
      t,
      wallet,
    )("node_modules/.bin/hardhat ignition deploy ignition/modules/deeds.js --network harborline");
    const [, address] = output.match(/Sale#Deeds - (0x\w+)/);
    assert.equal(await wallet.read({ address, abi: erc721Abi }, "ownerOf", 7), wallet.address);
  });
}
