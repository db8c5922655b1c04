// Everything that needs a real network shares one, since starting it takes longer than the tests.

import { after, describe } from "node:test";

import { testCalls } from "./network/calls.js";
import { testDeadChains } from "./network/dead.js";
import { testErrands } from "./network/errands.js";
import { testExplorer } from "./network/explorer.js";
import { testFailover } from "./network/failover.js";
import { testLiars } from "./network/liars.js";
import { testMembers } from "./network/members.js";
import { testObservers } from "./network/observers.js";
import { testPackage } from "./network/package.js";
import { testPasses } from "./network/passes.js";
import { testShop } from "./network/shop.js";
import { testSigners } from "./network/signers.js";
import { testStream } from "./network/stream.js";
import { startNetwork } from "./support.js";

const net = await startNetwork();
after(net.stop);

describe("calls", () => testCalls(net));
describe("wallets and passkeys", () => testSigners(net));
describe("sponsors", () => testPasses(net));
describe("the shop", () => testShop(net));
describe("the stream", () => testStream(net));
describe("observers", () => testObservers(net));
describe("failover", () => testFailover(net));
describe("a lying gateway", () => testLiars(net));
describe("the package", () => testPackage(net));
describe("the explorer", () => testExplorer(net));
describe("dead chains", () => testDeadChains(net));
describe("changes of members", () => testMembers(net));
describe("errands", () => testErrands(net));
