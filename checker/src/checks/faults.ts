// What happened while nodes were down, and after. These need a network whose processes the checker runs.
import type { Fault } from "../record.js";
import { groupBy, sum } from "../util.js";
import { type Check, committed, type Evidence, turnedAway } from "./evidence.js";

const CLOCK_LEAD_MS = 100;

const title = ({ name, action, startSlot }: Fault) => `${name}, ${action}, at slot ${startSlot}`;

/** For each submission that was first sent during the fault, what its clients heard before the fault's end. */
function heardDuring({ stories }: Evidence, { start, end }: Fault) {
  return stories
    .filter((story) => story.start > start && story.start < end)
    .map(({ id, stages }) => ({ id, stages: stages.filter(({ at }) => at < end) }));
}

function progresses(evidence: Evidence, fault: Fault): boolean {
  return heardDuring(evidence, fault).some(({ stages }) => stages.some(({ outcomes }) => outcomes.some(committed)));
}

export const processChecks = {
  nothing_is_saved_without_a_quorum(evidence, expect) {
    for (const fault of evidence.record.fault.filter((fault) => fault.expect === "no saves")) {
      for (const { id, stages } of heardDuring(evidence, fault)) {
        expect(
          stages.every(({ stage }) => stage === "expired"),
          `${id} in ${title(fault)}`,
          stages,
        );
      }
    }
  },

  /** From a gateway's first refusal on, since until then it may not know of the quota. */
  quotas_bind({ record, stories }, expect) {
    for (const { quota, chains: [chain] = [], start, end } of record.fault) {
      if (quota === undefined) continue;
      const refusals = record.attempt.filter(
        ({ error, start: at }) => error?.code === "over_quota" && at > start && at < end,
      );
      for (const [gateway, own] of groupBy(refusals, (attempt) => String(attempt.gateway))) {
        const from = Math.min(...own.map((attempt) => attempt.start));
        // Only a transaction's bytes are surely all the chain's, and only a sole gateway has surely let it in.
        const sizes = stories
          .filter(({ chains, start }) => chains.length === 1 && chains[0] === chain && start > from)
          .filter(({ attempts }) =>
            attempts.every((attempt) => turnedAway(attempt) || String(attempt.gateway) === gateway),
          )
          .filter(({ stages }) => stages.some(({ stage, at }) => stage !== "expired" && at < end))
          .map(({ size }) => size);
        const most = quota * ((end - from) / 1000 + 1) + Math.max(0, ...sizes);
        expect(sum(sizes) <= most, `gateway ${gateway} let ${sum(sizes)} bytes in, of at most ${most}`);
      }
    }
  },

  /** The nodes have the checker's clock, and a slot's time may be a little ahead of it. */
  nothing_expires_early({ stories }, expect) {
    for (const { id, stages, expiry } of stories) {
      for (const { at } of stages.filter(({ stage }) => stage === "expired")) {
        expect(at >= expiry - CLOCK_LEAD_MS, id, { at, expiry });
      }
    }
  },

  work_goes_on_within_the_limits(evidence, expect) {
    for (const fault of evidence.record.fault) {
      if (fault.expect === "progress" || fault.expect === "dead chains")
        expect(progresses(evidence, fault), title(fault));
    }
  },

  nodes_recover_by_themselves({ record }, expect) {
    for (const fault of record.fault) expect(fault.unready.length === 0, title(fault), fault.unready);
    for (const exit of record.exit.filter(({ retired }) => !retired)) expect(false, `${exit.node} ended`, exit);
  },

  retired_nodes_exit({ record }, expect) {
    for (const exit of record.exit.filter(({ retired }) => retired)) expect(exit.status === "3", exit.node, exit);
  },

  retired_nodes_erase_their_keys({ record }, expect) {
    for (const exit of record.exit.filter(({ retired }) => retired)) expect(!exit.keptKey, exit.node, exit);
  },
} satisfies Record<string, Check>;

/** No promise, but a run without it proves nothing. From outside, a case is a node that a gateway found silent. */
export const faults_took_hold: Check = ({ record, setup }, expect) => {
  for (const fault of record.fault) expect(Object.values(fault.evidence).every(Boolean), title(fault), fault.evidence);
  if (setup.local) return;
  const whole = record.status.find(({ silent }) => silent.length === 0)?.at ?? Infinity;
  const silent = record.status.filter(({ at }) => at > whole).flatMap((status) => status.silent);
  for (const node of new Set(silent)) expect(true, node);
};
