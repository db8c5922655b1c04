import { fileURLToPath } from "node:url";
import ignition from "@nomicfoundation/hardhat-ignition";

const compiler = { version: "0.8.37", path: fileURLToPath(import.meta.resolve("solc/soljson.js")) };

export default {
  plugins: [ignition],
  solidity: { profiles: { default: compiler, production: compiler } },
  networks: { harborline: { type: "http", url: process.env.ETH_RPC_URL, accounts: [process.env.KEY] } },
};
