import { createConfig } from "ponder";
import { erc20Abi } from "viem";

const { id, rpc, ws, address } = JSON.parse(process.env.INDEXED!);

export default createConfig({
  chains: { harborline: { id, rpc, ws } },
  contracts: { Token: { chain: "harborline", abi: erc20Abi, address, startBlock: 0 } },
});
