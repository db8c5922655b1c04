// A second copy of the client library, which shares no module with the first.
//
// The library orders all of a signer's calls in one program. The users who send bytes by hand are another program than those who
// call through the library: their bytes go out in any order, and must not join the lane of a call that the library has given up.
import { register, type ResolveHook } from "node:module";
import type * as client from "@harborline/client";

const MARK = "?copy";

/** Node calls this for each import. The files that a copied module imports are copied too. */
export const resolve: ResolveHook = async (specifier, context, next) => {
  const found = await next(specifier, context);
  return context.parentURL?.endsWith(MARK) && found.url.startsWith("file:")
    ? { ...found, url: found.url + MARK }
    : found;
};

export async function copyOfLibrary(): Promise<typeof client> {
  register(import.meta.url);
  return (await import(import.meta.resolve("@harborline/client") + MARK)) as typeof client;
}
