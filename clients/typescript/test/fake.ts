// A network that is only its keys, and a gateway in memory. A test signs whatever it likes with them.

import { createRouterTransport, type ServiceImpl } from "@connectrpc/connect";

import { decode, encode, toUtf8 } from "../src/codec.js";
import { merkleRoot } from "../src/crypto.js";
import { GatewayService } from "../src/gen/harborline/v1/gateway_pb.js";
import { RegistryService } from "../src/gen/harborline/v1/registry_pb.js";
import { Client, type ClientOptions, Key, Network, stringifyJson, Submission } from "../src/index.js";
import * as wire from "../src/wire.js";

const generate = (count: number) => Array.from({ length: count }, () => Key.generate());
const members = (keys: Key[]) => keys.map(({ account }) => ({ key: account, address: "node.example:1" }));
const sequencers = generate(4);
/** Those of the genesis, by chain. */
const executors = [generate(3), generate(3), generate(3)];
const nothing = new Uint8Array();

export const genesis = stringifyJson({
  version: 4,
  name: "fake",
  params: {
    ...{ deadline_slots: 20, report_age_slots: 8, patience_slots: 2, heartbeat_slots: 1, batch_life_slots: 50 },
    ...{ slot_micros: 9000, lifetime_seconds: 600, storage_groups: 1 },
  },
  sequencers: members(sequencers),
  storage: [],
  gateways: [],
  chains: executors.map((keys, i) => ({
    ...{ name: `chain-${i + 1}`, app: "app", app_version: 1, genesis: wire.zeroHash },
    ...{ executors: members(keys), quota_bytes_per_second: 1 },
  })),
});

export const network = Network.parse(genesis);
export const place = { slot: 7, batch: 1 };
export const micros = (ms: number) => BigInt(ms) * 1000n;
export const reason = (cause: number): wire.Reason => ({ cause, name: nothing, detail: nothing });

export const submissionOn = (...chains: number[]): Submission =>
  Submission.build(network, { legs: chains.map((id) => ({ chain: `chain-${id}`, method: "pay" })) }, Key.generate());

/** Has a quorum of sequencers finalize a block, which is of this moment unless it says otherwise. */
export function finalize(fields: Partial<wire.BlockHeader> & { slot: number }) {
  const header = {
    ...{ view: BigInt(fields.slot), parent: wire.zeroHash, time: micros(Date.now()), lagging: [], topics: 0 },
    ...{ slices: wire.zeroHash, body: wire.zeroHash, registry: { changes: 0, digest: wire.zeroHash } },
    ...fields,
  };
  const ballot = { kind: wire.finalizeKind, view: header.view, block: wire.blockHeader.digest(header) };
  const digest = wire.ballot.digest(ballot, network.id);
  const votes = sequencers.slice(0, 3).map((key, index) => ({ index, signature: key.sign(digest) }));
  return { header, finality: { descendants: [], votes } };
}

export const finalHeader = (slot: number, fields: Partial<wire.BlockHeader> = {}) =>
  encode(wire.finalHeader, finalize({ slot, ...fields }));

/** Signs a statement by itself, as the executor in a seat. */
export function signAlone(key: Key, executor: number, digest: string, networkId: string): wire.TreeSignature {
  const signature = key.sign(wire.statements.digest({ root: digest, leaves: 1 }, networkId));
  return { executor, leaf: 0, leaves: 1, proof: [], signature };
}

/** Has the first two executors that a chain had in the genesis sign a statement. */
export function vouch<T extends { chain: number }>(format: wire.Tagged<T>, statement: T): Uint8Array {
  const digest = format.digest(statement, network.id);
  const signatures = executors[statement.chain - 1]?.slice(0, 2).map((key, i) => signAlone(key, i, digest, network.id));
  return encode(wire.signed(format), { statement, signatures: signatures ?? [] });
}

/** A chain's signed outcome for an id, which is a commit unless it says otherwise. */
export function prove(chain: number, slot: number, id: string, fields: Partial<wire.Outcome> = {}) {
  const outcome = { id, place, reason: reason(0), culprit: 0, result: nothing, events: [], ...fields };
  const outcomes = merkleRoot([wire.outcome.digest(outcome)]);
  return {
    provenOutcome: encode(wire.provenOutcome, { outcome, index: 0, proof: [] }),
    signedAttestation: vouch(wire.attestation, {
      chain,
      slot,
      time: 1n,
      ahead: false,
      hash: wire.zeroHash,
      outcomes,
      count: 1,
      first: 0,
    }),
  };
}

export const query = [{ chain: "chain-1", name: "balance" }];

/** The signed answer to query. */
export function readingAt(slot: number, timeMs = Date.now(), chain = 1) {
  const question = wire.question.digest({ query: toUtf8("balance"), args: toUtf8("{}") });
  const state = { chain, slot, time: micros(timeMs), provisional: false, root: wire.zeroHash };
  return { signedReading: vouch(wire.reading, { ...state, question, reason: reason(0), result: toUtf8("5") }) };
}

/** A registry in which the first so many executors of chain 1 got new keys in slot 100. */
export function replacing(seats: number) {
  const old = network.chain(1);
  const chain = { ...old, executors: [...members(generate(seats)), ...old.executors.slice(seats)] };
  const amendment = { slot: 100, change: { revision: 1, expiry: 0n, chain } };
  return amending(amendment);
}

export function amending(amendment: Omit<wire.Amendment, "handover">) {
  const registry = { changes: 1, digest: wire.registryLink.digest({ before: wire.zeroHash, amendment }) };
  const amendments = [{ ...amendment, handover: [] }];
  const provenRegistry = encode(wire.provenRegistry, { ...finalize({ slot: amendment.slot, registry }), amendments });
  return { registry, provenRegistry };
}

export type Methods = Partial<ServiceImpl<typeof GatewayService>>;

/** Returns a new client, whose one gateway has these methods, and shows it this registry. */
export function dial(methods: Methods, provenRegistry: () => Uint8Array = () => nothing): Client {
  const transport = () =>
    createRouterTransport((router) => {
      router.service(GatewayService, methods);
      router.service(RegistryService, { registry: () => ({ provenRegistry: provenRegistry() }) });
    });
  return new Client(Network.parse(genesis), { gateways: ["fake"], transport, timeoutMs: 20_000 });
}

export type RegistryMethods = Partial<ServiceImpl<typeof RegistryService>>;

/** Returns a new client of several gateways. The first is the usual one of chain 1, for some senders. */
export function dialAll(
  gateways: (Methods & RegistryMethods)[],
  options: ClientOptions = {},
  network = Network.parse(genesis),
): Client {
  const transport = (url: string) =>
    createRouterTransport((router) => {
      router.service(GatewayService, gateways[Number(url)] ?? {});
      router.service(RegistryService, { registry: () => ({}), ...gateways[Number(url)] });
    });
  return new Client(network, { gateways: gateways.map((_, i) => String(i)), transport, ...options });
}

export type Progress = NonNullable<Awaited<ReturnType<NonNullable<Methods["submit"]>>>["progress"]>;

/** The method follow of a gateway that answers each submission with one message. */
export function answering(answer: (id: string, header: wire.Header) => Progress): Methods {
  return {
    async *follow(request) {
      const { header } = decode(wire.submission, request.submission);
      yield await Promise.resolve({ progress: answer(wire.header.digest(header), header) });
    },
  };
}

/** What a span without outcomes states, beside its chain and slots. */
export const emptySpan = {
  fromPage: 0,
  nextPage: 0,
  outcomes: wire.spanDigest(new Uint8Array()),
  first: 0,
  count: 0,
  tree: "00".repeat(32),
};
