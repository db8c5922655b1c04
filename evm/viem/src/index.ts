export { assetAbi, assetAddress, assetDepositBundle, assetWithdrawalBundle } from "./assets.js";
export { bridgeAbi, bridgeAddress, bridgeBundle, introductionBundle, wrapperAddress } from "./bridge.js";
export type { Crossing, Proceeds } from "./bridge.js";
export {
  BundleAbortedError,
  BundleDeclinedError,
  BundleFateUnknownError,
  sendBundle,
  sendSignedBundle,
  signBundle,
} from "./bundle.js";
export type { Amount, Bundle, BundleOutcome, Call, EvmLeg, GoCall, GoLeg, SignedBundle } from "./bundle.js";
export { accountOf, harborlineChain, registeredChain, type RegisteredChain } from "./chains.js";
export { depositBundle, systemAbi, systemAddress, withdrawalBundle } from "./coin.js";
export { errandAbi, errandCall, errandsIn, getErrand, partyAccount, partyAddress, waitForErrand } from "./errands.js";
export type { Errand } from "./errands.js";
export { depositToPort, portAbi, portWithdrawalBundle, waitForWithdrawal } from "./port.js";
export type { PortDeposit, PortWithdrawal } from "./port.js";
