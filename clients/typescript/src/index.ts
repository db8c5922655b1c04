export type * from "./answers.js";
export { Client } from "./client.js";
export { Key } from "./crypto.js";
export { awaitErrand, type Errand, errandsIn, findErrand, partyAccount } from "./errands.js";
export { HarborlineError, type Rollback } from "./errors.js";
export { parseJson, stringifyJson } from "./json.js";
export { changeKeys, type Grant, type KeyChange } from "./keys.js";
export { type Chain, type Genesis, Network } from "./network.js";
export {
  type ChangesOptions,
  Observer,
  type ObserverPosition,
  type StateChanges,
  type StateEntry,
} from "./observer.js";
export type * from "./options.js";
export { issuePass, passTerms, type PassTerms } from "./pass.js";
export { type KeyProof, verifyKeyProof } from "./proof/key.js";
export { ethereumAccount, passkeyAccount, type PasskeyAssertion } from "./signers.js";
export { type Amount, type Call, type Draft, type Leg, type Message, Submission } from "./submission.js";
export type { TypedData } from "./typed.js";
