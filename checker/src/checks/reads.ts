// Reads' labels and slots, and the books.
import { OPERATOR_BONUS } from "../model/exchange.js";
import { must, sum } from "../util.js";
import type { Check, Evidence } from "./evidence.js";

const answered = ({ record }: Evidence) =>
  record.read.flatMap(({ answer, ...read }) => (answer ? [{ ...read, answer }] : []));

export const readChecks = {
  provisional_reads_are_labelled(evidence, expect) {
    for (const read of answered(evidence).filter(({ want }) => want.provisional)) {
      expect(read.answer.label === "LABEL_PROVISIONAL", read.answer.label, read);
    }
  },

  final_reads_are_of_one_slot(evidence, expect) {
    for (const read of answered(evidence).filter(({ want }) => !want.provisional)) {
      const { queries, want, answer } = read;
      const { label, slot, readings } = answer;
      const whole = queries.every(({ chain }, i) => readings[i]?.chain === chain && readings[i].slot === slot);
      const asWanted = slot >= (want.atLeastSlot ?? 0) && slot === (want.exactlySlot ?? slot);
      expect(label === "LABEL_FINAL" && whole && asWanted, `a read at slot ${slot}`, read);
    }
  },

  /** A quiet chain must keep up with the others. */
  reads_see_their_slots_time(evidence, expect) {
    const readings = answered(evidence).flatMap(({ want, answer }) => (want.provisional ? [] : answer.readings));
    for (const [i, reading] of readings.sort((a, b) => a.slot - b.slot).entries()) {
      const before = readings[i - 1] ?? reading;
      const follows = reading.slot === before.slot ? reading.time === before.time : reading.time >= before.time;
      expect(follows && reading.time > 0, `a reading at slot ${reading.slot}`, before, reading);
    }
  },

  default_reads_are_fresh(evidence, expect) {
    const { attempt, span } = evidence.record;
    const news = [...attempt.flatMap(({ stages }) => stages), ...span]
      .flatMap(({ at, outcomes }) => outcomes.map(({ id, chain, slot }) => ({ at, id, chain, slot })))
      .sort((a, b) => a.at - b.at);
    const reads = answered(evidence).filter(({ want }) => Object.keys(want).length === 0);
    let [heard, newest] = [0, news[0] && { ...news[0], slot: 0 }];
    for (const read of reads.sort((a, b) => a.start - b.start)) {
      for (let next; (next = news[heard]) && next.at < read.start; heard++) {
        if (next.slot > (newest?.slot ?? 0)) newest = next;
      }
      if (newest?.slot) expect(read.answer.slot >= newest.slot, `a read at slot ${read.answer.slot}`, newest, read);
    }
  },

  /** A case is a final read of an asset's supply, which the load makes on every chain that can have any. */
  assets_add_up(evidence, expect) {
    for (const { queries, answer } of answered(evidence).filter(({ want }) => !want.provisional)) {
      const results = answer.readings.map(
        ({ result }) => result as { here: number; supply?: number; abroad?: number[] } | undefined,
      );
      const at = results.findIndex((result) => result?.abroad);
      if (queries[0]?.name !== "asset_supply" || at < 0) continue;
      const { supply = 0, abroad = [] } = must(results[at]);
      const here = results.map((result) => result?.here ?? NaN);
      expect(
        sum(here) === supply && here.every((amount, i) => i === at || amount === abroad[i]),
        `at slot ${answer.slot}`,
        results,
      );
    }
  },

  value_is_conserved({ record, setup }, expect) {
    for (const { slot, pages } of record.books) {
      const balanced = setup.chains.every(({ name, app }) => {
        if (app === "guest") return true; // it mints
        const own = pages.filter(({ chain }) => chain === name);
        const atGenesis = setup.accounts.length * setup.balance + (app === "exchange" ? OPERATOR_BONUS : 0);
        const nets = own.map(({ net = [] }) => net);
        const cancels = nets.every((net) => net.every((_, i) => sum(nets.map((other) => other[i] ?? 0)) === 0));
        return cancels && sum(own.map(({ value, locked }) => Number(value) + locked)) === atGenesis;
      });
      expect(balanced && sum(pages.map(({ locked }) => locked)) === 0, `the books at slot ${slot}`, pages);
    }
  },
} satisfies Record<string, Check>;
