// Serves the shop on this machine. See docs/build/clients.md.

import { readFileSync } from "node:fs";
import { createServer } from "node:http";

import { Key } from "@harborline/client";

import { shop } from "./server.js";

const [genesis, key, port = "8080"] = process.argv.slice(2);
if (!genesis || !key) {
  console.error("Usage: main.js GENESIS_FILE KEY_FILE [PORT]");
  process.exit(2);
}
const server = createServer(await shop(readFileSync(genesis, "utf8"), Key.fromSeed(readFileSync(key, "utf8"))));
server.listen(Number(port), "127.0.0.1", () => {
  console.log(`The shop is at http://localhost:${(server.address() as { port: number }).port}/`);
});
