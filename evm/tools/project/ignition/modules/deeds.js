import { buildModule } from "@nomicfoundation/hardhat-ignition/modules";

export default buildModule("Sale", (m) => {
  const deeds = m.contract("Deeds");
  m.call(deeds, "mint", [m.getAccount(0), 7]);
  return { deeds };
});
