// Draws each leg as a track across the moments at which something happened to any of them.

import { h } from "./dom.js";
import { chainLink, duration, number } from "./parts.js";

// The order of steps within one slot. A deciding leg runs in the slot that logs the others' verdicts, and after them.
const [saved, logged, ran, final] = [0, 1, 2, 3];

function stepsOf({ call, verdict, outcome }, data) {
  if (!call) return [];
  const steps = [{ slot: data.place.slot, rank: saved, look: "saved", label: "saved" }];
  if (verdict && !verdict.ran_slot) {
    steps.push({ slot: verdict.logged_slot, rank: logged, look: "no", label: "overdue" });
  } else if (verdict) {
    const yes = verdict.reason.cause === "committed";
    steps.push(
      { slot: verdict.ran_slot, rank: ran, look: yes ? "ran" : "saved", label: yes ? "ran, provisional" : "ran" },
      {
        slot: verdict.logged_slot,
        rank: logged,
        look: yes ? "yes" : "no",
        label: yes ? "voted yes" : `voted no: ${verdict.reason.code || verdict.reason.cause}`,
      },
    );
  }
  if (outcome) {
    const { committed } = outcome;
    const undone = verdict?.reason.cause === "committed" ? "rolled back" : "aborted";
    steps.push({
      slot: outcome.slot,
      rank: final,
      look: committed ? "committed" : "aborted",
      label: committed ? "committed" : undone,
    });
  }
  return steps;
}

function remark({ chain, call, verdict, outcome, decides }, { legs, partial, reason, culprit }) {
  if (!call) return "not in the batch";
  if (reason && !outcome) return "has yet to tell its outcome";
  if (verdict || legs.length === 1) return decides && "decides";
  if (decides && culprit && chain !== culprit) return "never had to run";
  if (partial) return "no verdict in the slots read";
  if (!reason) return decides ? "decides, once the others say yes" : "no verdict yet";
  return reason.cause === "timeout" ? "no verdict was logged in time" : "it ended without this chain's verdict";
}

export function timeline(data) {
  const tracks = data.legs.map((leg) => stepsOf(leg, data));
  const moment = ({ slot, rank }) => slot * 4 + rank;
  const moments = [...new Set(tracks.flat().map(moment))].sort((a, b) => a - b);
  const slots = moments.map((at) => Math.floor(at / 4));
  const columns = moments.length + (isOpen(tracks) ? 1 : 0);

  const heads = [...new Set(slots)].map((slot) => {
    const since = (data.slot_times[slot] - data.slot_times[data.place.slot]) / 1000;
    const span = slots.filter((other) => other === slot).length;
    return h(
      "div.slot",
      { style: { gridColumn: `span ${span}` } },
      h("b", `slot ${number(slot)}`),
      since > 0 && ` +${duration(since)}`,
    );
  });
  const rows = tracks.map((steps, i) => {
    let line = "none";
    const cells = Array.from({ length: columns }, (_, column) => {
      const [step, before] = [steps.find((step) => moment(step) === moments[column]), line];
      if (step) line = step.rank === final ? "none" : ["ran", "yes"].includes(step.look) ? "dashed" : "solid";
      return h(`div.step.from-${before}.to-${line}`, step && [h(`i.${step.look}`), h("span", step.label)]);
    });
    return [h("div.track", chainLink(data.legs[i].chain), h("small", remark(data.legs[i], data))), cells];
  });
  const style = { gridTemplateColumns: `minmax(9rem, max-content) repeat(${columns}, minmax(6.5rem, 1fr))` };
  return h(
    "div.scroll",
    h("div.timeline", { style }, h("div"), heads, isOpen(tracks) && h("div.slot", "to come"), rows),
  );
}

const isOpen = (tracks) => tracks.some((steps) => steps.length > 0 && steps.at(-1).rank !== final);
