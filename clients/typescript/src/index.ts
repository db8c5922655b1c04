export type * from "./answers.js";
export { Client } from "./client.js";
export { Key } from "./crypto.js";
export { HarborlineError } from "./errors.js";
export { parseJson, stringifyJson } from "./json.js";
export { type Chain, type Genesis, Network } from "./network.js";
export type * from "./options.js";
export { type Amount, type Draft, type Leg, type Message, Submission } from "./submission.js";
