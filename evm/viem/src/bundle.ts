import {
  type Abi,
  type Account,
  type Address,
  BaseError,
  type Chain,
  type Client,
  type Hex,
  RpcRequestError,
  TransactionRejectedRpcError,
  type Transport,
} from "viem";
import { signTypedData } from "viem/actions";
import { networkId, request } from "./chains.js";
import { checkFields, encodeBundle } from "./encode.js";
import { checkedTypedData, type Prepared } from "./prepared.js";

/** A call from the signer's address. Its gas is estimated if it states none. */
export type Call = { to: Address; value?: bigint; gas?: bigint } & (
  { data?: Hex } | { abi: Abi; functionName: string; args?: readonly unknown[] }
);

interface AnyLeg {
  chain: string;
  /** The account for which the wallet acts, as one of its further keys, with or without `0x`. The default is its own. */
  account?: string;
  /** Signed and stored, but not shown to the application. */
  memo?: Hex | Uint8Array;
}

/** A leg on an EVM chain. docs/build/evm.md describes its fields. */
export interface EvmLeg extends AnyLeg {
  deposit?: boolean;
  calls?: Call[];
  lateDeposit?: boolean;
  then?: Call[];
}

/** A call on a chain that is written in Go. In its arguments a bigint is written as a number, and a Uint8Array in base64. */
export interface GoCall {
  method: string;
  args?: unknown;
}

export interface GoLeg extends AnyLeg, GoCall {
  /** Up to 63 further calls. They all take effect or none does, and the leg's result is a list of theirs. */
  then?: GoCall[];
}

/** An amount that one leg sets as it runs, within these bounds. */
export interface Amount {
  name: string;
  setter: string;
  min: bigint;
  max: bigint;
}

export interface Bundle {
  legs: (EvmLeg | GoLeg)[];
  amounts?: Amount[];
  /** The chain whose leg runs last and holds nothing. By default it sets the first amount, or else has the last leg. */
  decider?: string;
  /** For the chains that have sponsors. */
  passes?: string[];
  /** The network's id, with or without `0x`. By default it is the one that harborlineChain got for the wallet, or the server. */
  network?: string;
}

/** To send it again is always safe. */
export interface SignedBundle {
  id: Hex;
  submission: Hex;
  signature: Hex;
}

/** A bundle that has committed, on all its chains. */
export interface BundleOutcome {
  id: Hex;
  amounts: Record<string, bigint>;
  /**
   * An EVM leg's calls appear in its chain's next block, as these transactions. A leg is `fromLog` if its chain is down.
   * Its result, its transactions and the amounts that it has set are then missing: send the bundle again later for those.
   * `failedThen` has the positions of the calls in `then` that failed or were left out.
   */
  legs: { chain: string; fromLog?: true; result?: unknown; transactions?: Hex[]; failedThen?: number[] }[];
}

interface Reason {
  chain?: string;
  code: string;
  detail?: string;
}

/** The bundle has had no effect on any chain, and has paid nothing. */
export class BundleAbortedError extends Error {
  override name = "BundleAbortedError";
  constructor(
    readonly id: Hex,
    readonly reason: Reason,
  ) {
    super(`The bundle aborted on ${reason.chain ?? "one of its chains"} with ${reason.code}. ${reason.detail ?? ""}`);
  }
}

/**
 * No gateway took the bundle, for a reason such as `no_pass`. That has no proof, and it can be ordered until it expires.
 * So pass `signed` to sendSignedBundle to try again, and sign anew only once the code is `expired`.
 */
export class BundleDeclinedError extends Error {
  override name = "BundleDeclinedError";
  constructor(
    readonly signed: SignedBundle,
    readonly code: string,
    cause: RpcRequestError,
  ) {
    super(`No gateway took the bundle ${signed.id}: ${cause.details}`, { cause });
  }
}

/** The bundle may have committed. Pass `signed` to sendSignedBundle: signing it again could pay twice. */
export class BundleFateUnknownError extends Error {
  override name = "BundleFateUnknownError";
  constructor(
    readonly signed: SignedBundle,
    cause: unknown,
  ) {
    super(`No outcome came for the bundle ${signed.id}, which may have committed. ${String(cause)}`, { cause });
  }
}

export type Wallet = Client<Transport, Chain | undefined, Account>;

/**
 * Has a wallet sign a bundle once, and returns its final outcome if it commits. A wallet in a browser passes on only
 * Ethereum's own methods, so give it a `server`: a client of any EVM chain of the network.
 */
export async function sendBundle(wallet: Wallet, bundle: Bundle, server: Client = wallet): Promise<BundleOutcome> {
  return sendSignedBundle(server, await signBundle(wallet, bundle, server));
}

/** Is the first half of sendBundle. It throws, before the wallet is asked, if the bundle fails in a dry run. */
export async function signBundle(wallet: Wallet, bundle: Bundle, server: Client = wallet): Promise<SignedBundle> {
  const network = networkId(bundle.network ?? wallet.chain?.custom?.network ?? server.chain?.custom?.network);
  const asked = encodeBundle(wallet.account.address, bundle);
  const { submission, typedData } = await request<Prepared>(server, "harborline_prepareBundle", asked);
  if (typedData.domain.salt !== network) {
    throw new Error("The server has prepared the bundle for another network.");
  }
  const checked = checkedTypedData(asked, typedData);
  return { id: typedData.message.id, submission, signature: await signTypedData(wallet, checked) };
}

/** Is the second half of sendBundle. */
export async function sendSignedBundle(server: Client, signed: SignedBundle): Promise<BundleOutcome> {
  checkFields("A signed bundle", signed, "id", "submission", "signature");
  type Answer = Omit<BundleOutcome, "amounts"> & { amounts: Record<string, Hex>; reason?: Reason };
  const { id, legs, amounts, reason } = await request<Answer>(
    server,
    "harborline_sendBundle",
    signed.submission,
    signed.signature,
  ).catch((cause: unknown) => {
    const answer = cause instanceof BaseError && cause.walk((error) => error instanceof RpcRequestError);
    if (answer instanceof RpcRequestError && answer.code === TransactionRejectedRpcError.code) {
      throw new BundleDeclinedError(signed, String(answer.data), answer);
    }
    throw new BundleFateUnknownError(signed, cause);
  });
  if (reason) throw new BundleAbortedError(id, reason);
  return {
    id,
    legs,
    amounts: Object.fromEntries(Object.entries(amounts).map(([name, value]) => [name, BigInt(value)])),
  };
}
