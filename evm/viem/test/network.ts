import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import readline from "node:readline";
import { fileURLToPath } from "node:url";
import type { Hex } from "viem";

export const evmModule = fileURLToPath(new URL("../../..", import.meta.url));

/** A local network of real processes. */
export class Network {
  readonly folder = fs.mkdtempSync(path.join(os.tmpdir(), "harborline-viem-"));
  private readonly env = { ...process.env, HARBORLINE_DIR: path.join(this.folder, "net") };
  private readonly running: ChildProcess[] = [];
  id = "";

  async start(): Promise<void> {
    execFileSync("go", ["build", "-o", this.folder, "./cmd/harborline"], { cwd: path.dirname(evmModule) });
    execFileSync("go", ["build", "-o", this.folder, "./cmd/harborline-evm"], { cwd: evmModule });
    await this.run("harborline", "up", "--port", process.env.HARBORLINE_PORT ?? "8600");
    this.id = ((await this.run("harborline", "status")) as { network_id: string }).network_id;
  }

  /** Writes a chain's genesis data, and returns the flag that names it. */
  data(name: string, genesis: unknown): string[] {
    fs.writeFileSync(path.join(this.folder, `${name}.json`), JSON.stringify(genesis));
    return ["--data", path.join(this.folder, `${name}.json`)];
  }

  addChain(name: string, ...flags: string[]) {
    return this.run("harborline-evm", "up", name, "--listen", "127.0.0.1:0", ...flags) as Promise<{
      url: string;
      accounts: { key: Hex }[];
    }>;
  }

  /** Makes alice the chain's only sponsor, and starts a server with her key. */
  async sponsor(name: string) {
    execFileSync(path.join(this.folder, "harborline"), ["chain", "set", name, "--sponsors", "alice"], {
      env: this.env,
    });
    const flags = ["--listen", "127.0.0.1:0", "--store", path.join(this.folder, name), "--sponsor-key", "alice"];
    return (await this.run("harborline-evm", "serve", name, ...flags)) as { url: string };
  }

  /** Returns the first line of a command's output, but for that of a registration. */
  async run(program: string, ...args: string[]): Promise<unknown> {
    const child = spawn(path.join(this.folder, program), [...args, "--json"], {
      env: this.env,
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.running.unshift(child);
    for await (const line of readline.createInterface(child.stdout))
      if (!line.includes('"revision"')) return JSON.parse(line);
    throw new Error(`${program} ${args.join(" ")} printed nothing`);
  }

  async stop(): Promise<void> {
    for (const child of this.running) if (child.exitCode === null && child.kill()) await once(child, "exit");
    fs.rmSync(this.folder, { recursive: true });
  }
}
