import { hashTypedData, type Hex, stringify, type TypedDataDefinition } from "viem";
import { accountOf } from "./chains.js";
import { deciderOf, type EncodedBundle, type EncodedCall } from "./encode.js";

/** The answer of harborline_prepareBundle, as far as that is used. */
export interface Prepared {
  submission: Hex;
  typedData: {
    domain: { salt: Hex };
    message: { id: Hex; expiry: string; legs: { chain: string; chainNumber: string; calls: { args: string }[] }[] };
  };
}

const struct = (members: string) =>
  members.split(",").map((member) => ({ type: member.split(" ")[0]!, name: member.split(" ")[1]! }));

const types = {
  Submission: struct(
    "Leg[] legs,Message[] messages,Amount[] amounts,uint32 decider,uint64 notBefore,uint64 expiry,uint64 lane,uint32 number,bytes32 id",
  ),
  Leg: struct("string chain,uint32 chainNumber,bytes32 signer,bytes account,Call[] calls,bytes memo"),
  Call: struct("string method,string args,bytes data"),
  Message: struct("uint32 from,uint32 to,string text,bytes data"),
  Amount: struct("string name,uint32 setter,uint64 min,uint64 max"),
};

/** Is how long a server could keep a signed bundle back. It asks for a minute, and the rest is for a slow clock here. */
const maxLifeMillis = 15 * 60_000;

/**
 * Builds what the wallet signs from what was asked, and throws if the server has prepared anything else. The server
 * gives only the chains' numbers, the messages, unstated gas, the times, the position and the id. A leg
 * with a wrong number is valid on no chain. The caller has checked the network.
 */
export function checkedTypedData(
  asked: EncodedBundle,
  { domain, message }: Prepared["typedData"],
): TypedDataDefinition {
  const numberOf = (chain?: string) =>
    message.legs[asked.legs.findIndex((leg) => leg.chain === chain)]?.chainNumber ?? "0";
  const own = {
    ...message,
    legs: asked.legs.map((leg, i) => ({
      chain: leg.chain,
      chainNumber: numberOf(leg.chain),
      signer: accountOf(asked.from),
      account: `0x${leg.account ?? ""}`,
      calls: [
        { method: leg.method, args: withEstimates(leg, message.legs[i]?.calls[0]?.args), data: "0x" },
        ...(leg.then ?? []).map((call) => ({ ...call, data: "0x" })),
      ],
      memo: leg.memo ?? "0x",
    })),
    amounts: asked.amounts.map((amount) => ({ ...amount, setter: numberOf(amount.setter) })),
    decider: numberOf(deciderOf(asked)),
  };
  const typed = (message: Record<string, unknown>): TypedDataDefinition => ({
    domain: { name: "Harborline", version: "1", salt: domain.salt },
    types,
    primaryType: "Submission",
    message,
  });
  if (hashTypedData(typed(own)) !== hashTypedData(typed(message))) {
    throw new Error("The server has prepared another bundle than the one that it was asked for.");
  }
  if (BigInt(message.expiry) / 1000n > Date.now() + maxLifeMillis) {
    throw new Error("The server has prepared a bundle that expires too late, or this machine's clock is behind.");
  }
  return typed(own);
}

/** Returns the server's arguments if they differ only in the gas of calls that state none, and otherwise the leg's. */
function withEstimates({ method, args }: EncodedCall, prepared?: string): string {
  if (method !== "calls" || !prepared) return args;
  type Calls = Partial<Record<"calls" | "then", { gas?: number | undefined }[]>>;
  const [own, theirs] = [JSON.parse(args) as Calls, JSON.parse(prepared) as Calls];
  for (const list of ["calls", "then"] as const) {
    own[list]?.forEach((call, i) => (call.gas ||= theirs[list]?.[i]?.gas));
  }
  // The texts are compared, since a chain would merge repeated fields that JSON.parse drops. Only escapes may differ.
  const unescaped = prepared.replace(/"(?:[^"\\]|\\.)*"/g, (text) => stringify(JSON.parse(text)));
  return stringify(own) === unescaped ? prepared : args;
}
