// The Go client, in a process of its own: scripts/checker-user.
import { spawn } from "node:child_process";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { BIN } from "./nodes.js";

export class GoClient {
  readonly #process;
  readonly #lines;

  constructor(genesisFile: string, url: string) {
    this.#process = spawn(join(BIN, "checker-user"), [genesisFile, url], { stdio: ["pipe", "pipe", "inherit"] });
    this.#lines = createInterface({ input: this.#process.stdout })[Symbol.asyncIterator]();
  }

  async call<T>(request: object): Promise<T> {
    this.#process.stdin.write(JSON.stringify(request) + "\n");
    const line = await this.#lines.next();
    if (line.done) throw new Error(`the Go client ended while it served ${JSON.stringify(request)}`);
    return JSON.parse(line.value) as T;
  }

  close(): void {
    this.#process.stdin.end();
  }
}
