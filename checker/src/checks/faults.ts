// What happened while nodes were down, and after. These need a network whose processes the checker runs.
import type { Fault } from "../record.js";
import { type Check, committed, type Evidence } from "./evidence.js";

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
} satisfies Record<string, Check>;

/** No promise, but a run without it proves nothing. From outside, a case is a node that a gateway found silent. */
export const faults_took_hold: Check = ({ record, setup }, expect) => {
  for (const fault of record.fault) expect(Object.values(fault.evidence).every(Boolean), title(fault), fault.evidence);
  if (setup.local) return;
  const whole = record.status.find(({ silent }) => silent.length === 0)?.at ?? Infinity;
  const silent = record.status.filter(({ at }) => at > whole).flatMap((status) => status.silent);
  for (const node of new Set(silent)) expect(true, node);
};
