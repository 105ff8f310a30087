// Starts the panels, and keeps the headline and the figures.

import { watchAlarms } from "./alarms.js";
import { get, poll } from "./api.js";
import { byId, count, h, number, show } from "./dom.js";
import { watchGraph } from "./graph.js";
import { markCell, pageOf, showNodes } from "./nodes.js";
import { watchPulse } from "./plots.js";
import { offerSearch } from "./search.js";

const OTHER_PAGES_MAX = 8;
const QUARANTINES_MAX = 5;
let last = null;

function judge({ ready, nodes, can_lose, quarantined, cells_without_twin, sinks_at_risk, time_ahead_ms }) {
  const down = nodes.filter((node) => !node.up).length;
  if (!ready) return ["bad", "Not serving"];
  if (down) return ["warn", `Serving, with ${count(down, "node")} down`];
  if (quarantined.length) return ["warn", `Serving, with ${count(quarantined.length, "reactor")} stopped`];
  if (nodes.some((node) => node.disk_failing)) return ["warn", "Serving, with a disk failing"];
  if (sinks_at_risk.length) return ["warn", `Serving, with ${count(sinks_at_risk.length, "sink")} short of disk space`];
  if (time_ahead_ms || nodes.some((node) => node.clock_wrong)) return ["warn", "Serving, with clocks that disagree"];
  if (nodes.some((node) => !node.replica)) return ["warn", "Serving, while nodes catch up"];
  if (nodes.length > 1 && cells_without_twin) return ["warn", `Serving, ${count(cells_without_twin, "cell")} with no twin`];
  return can_lose ? ["good", "Healthy"] : ["warn", "Serving, with no node to spare"];
}

function announce([level, verdict], ...trouble) {
  byId("verdict").className = level;
  show(byId("verdict"), verdict);
  document.title = `${verdict} · Wavefront`;
  byId("trouble").className = level;
  show(byId("trouble"), ...trouble);
  byId("trouble").hidden = !byId("trouble").hasChildNodes();
}

function otherPages() {
  const others = (last?.nodes ?? []).filter((node) => node.name !== last.name).sort((a, b) => b.up - a.up);
  const links = others.slice(0, OTHER_PAGES_MAX).map((node) => h("a", { href: pageOf(node) }, node.name));
  return links.length > 0 && [" Look from another node:", ...links];
}

function showStatus(status) {
  const { name, leader, nodes, can_lose } = (last = status);
  const stopped = status.quarantined.slice(0, QUARANTINES_MAX).map(({ reactor, from_wave, cause }) =>
    h("span", {}, `${reactor} is quarantined since wave ${number(from_wave)}: ${cause}`));
  if (status.ready) announce(judge(status), stopped);
  else announce(judge(status), `${name} waits for: ${status.waiting_for}.`, otherPages());

  show(byId("vantage"), `Seen from ${name}`, leader !== null && `, led by ${leader}`);
  const figure = (id, text, unit) => show(byId(id), leader === null ? "–" : [text, h("small", {}, unit)]);
  figure("up", number(nodes.filter((node) => node.up).length), `of ${number(nodes.length)}`);
  figure("spare", h(can_lose ? "span" : "span.warn", {}, number(can_lose)), can_lose === 1 ? "node" : "nodes");
  figure("wave", number(status.saved_wave));
  figure("reactors", number(status.reactors), `in ${count(status.cells, "cell")}`);
  showNodes(status);
}

poll({
  panel: "#figures, #nodes",
  everyMs: 500,
  load: () => get("status"),
  show: showStatus,
  fail: () => announce(["bad", "No answer"], `${last?.name ?? "This node"} does not answer.`, otherPages()),
});
watchPulse();
watchAlarms();
watchGraph(markCell);
offerSearch();
