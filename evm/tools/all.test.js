import { after, describe } from "node:test";
import { network } from "./chain.js";
import contracts from "./contracts.js";
import deposits from "./deposits.js";
import errands from "./errands.js";
import frameworks from "./frameworks.js";
import indexer from "./indexer.js";
import libraries from "./libraries.js";
import port from "./port.js";
import schemas from "./schemas.js";

describe("an EVM chain works with", { concurrency: 4, timeout: 600_000 }, () => {
  after(() => network.stop());
  for (const addTests of [port, indexer, errands, deposits, frameworks, contracts, libraries, schemas]) addTests();
});
