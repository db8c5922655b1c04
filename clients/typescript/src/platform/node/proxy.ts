// Finds the outgoing proxy that the environment names. The rules are Go's, so that one setting serves both clients.

import { BlockList, isIP } from "node:net";

/** Gives an IPv6 address without its brackets. */
export const hostOf = ({ hostname }: URL): string => hostname.replace(/^\[|\]$/g, "");

export const isSecure = ({ protocol }: URL): boolean => protocol === "https:" || protocol === "wss:";

export const portOf = (url: URL): number => Number(url.port || (isSecure(url) ? 443 : 80));

/** This machine is never reached through a proxy. An API key may go to it in the clear. */
const ownHosts = "localhost,127.0.0.0/8,::1";

export function proxyFor(url: URL, env = process.env): URL | undefined {
  const setting = (name: string) => [env[name], env[name.toLowerCase()]].find(Boolean) ?? "";
  const name = isSecure(url) ? "HTTPS_PROXY" : "HTTP_PROXY";
  const given = setting(name);
  if (!given || `${ownHosts},${setting("NO_PROXY")}`.split(",").some((entry) => covers(entry, url))) return undefined;
  const text = given.includes("://") ? given : `http://${given}`;
  // The setting is not quoted, since it may hold a password.
  if (!/^https?:/i.test(text) || !URL.canParse(text)) throw new Error(`${name} must be an http or https URL`);
  return new URL(text);
}

/** Takes an entry of NO_PROXY: "*", a range of addresses, or an address or a domain that may have a port. */
function covers(entry: string, url: URL): boolean {
  entry = entry.trim().toLowerCase();
  if (entry === "*") return true;
  const [, name = entry, port] = /^\[(.*)\](?::(\d+))?$/.exec(entry) ?? /^([^:]*):(\d+)$/.exec(entry) ?? [];
  if (!name || (port && Number(port) !== portOf(url))) return false;
  const [host, [address = "", bits]] = [hostOf(url), name.split("/")];
  const family = isIP(address);
  if (family === 0) return host === name || host.endsWith(name.replace(/^(\*?\.)?/, "."));
  const [type, most] = family === 4 ? (["ipv4", 32] as const) : (["ipv6", 128] as const);
  const prefix = bits === undefined ? most : parseInt(bits);
  if (isIP(host) !== family || !(prefix >= 0 && prefix <= most)) return false;
  const range = new BlockList();
  range.addSubnet(address, prefix, type);
  return range.check(host, type);
}
