// Starts the panels, and keeps the headline and the figures.

import { watchAlarms } from "./alarms.js";
import { get, markAllStale, needsToken, poll } from "./api.js";
import { byId, count, h, number, show } from "./dom.js";
import { watchGraph } from "./graph.js";
import { watchKeys } from "./keys.js";
import { markCell, pageOf, showNodes } from "./nodes.js";
import { watchPulse } from "./plots.js";
import { offerSearch } from "./search.js";

const OTHER_PAGES_MAX = 8;
const QUARANTINES_MAX = 5;
const VERDICTS = {
  healthy: ["good", "Healthy"],
  degraded: ["warn", "Degraded"],
  stalled: ["bad", "Outputs stalled"],
  cut_off: ["bad", "Not serving"],
};
let last = null;
/** The names of the nodes that were down when a leader was last heard. A node that is cut off knows of none. */
let down = new Set();

function announce([level, verdict], ...trouble) {
  byId("verdict").className = level;
  show(byId("verdict"), verdict);
  document.title = `${verdict} · Wavefront`;
  byId("trouble").className = level;
  show(byId("trouble"), ...trouble);
  byId("trouble").hidden = !byId("trouble").hasChildNodes();
}

/** A zone tends to fail as one, so those on offer are spread over all. */
function otherPages() {
  const others = (last?.nodes ?? []).filter((node) => node.id !== last.id && !down.has(node.name));
  const step = Math.ceil(others.length / OTHER_PAGES_MAX);
  const offered = others.sort((a, b) => a.zone.localeCompare(b.zone)).filter((_, place) => place % step === 0);
  const links = offered.map((node) => h("a", { href: pageOf(node) }, node.name));
  return links.length > 0 && [" Look from another node:", ...links];
}

function showStatus(status) {
  const { name, leader, nodes, evicted, can_lose, output_age_ms } = (last = status);
  if (status.health !== "cut_off") down = new Set(nodes.filter((node) => !node.up).map((node) => node.name));
  const stopped = status.quarantined.slice(0, QUARANTINES_MAX).map(({ reactor, parts, key, from_wave, cause }) =>
    h("span", {}, `${key !== null ? "a key of " : parts ? "a part of " : ""}${reactor} is quarantined since wave ${number(from_wave)}: ${cause}`));
  const problems = status.problems.map((problem) => h("span", {}, `${problem}.`));
  const remedy = evicted.length > 0 && h("span", {}, "Start an evicted node again, or run ", h("code", {}, "wavefront dismiss NODE"), ".");
  announce(VERDICTS[status.health], problems, stopped, remedy, status.health === "cut_off" && otherPages());

  show(byId("vantage"), `Seen from ${name}`, leader !== null && `, led by ${leader}`);
  const figure = (id, text, unit) => show(byId(id), leader === null ? "–" : [text, h("small", {}, unit)]);
  figure("up", number(nodes.filter((node) => node.up).length), `of ${number(nodes.length + evicted.length)}`);
  figure("spare", h(can_lose ? "span" : "span.warn", {}, number(can_lose)), can_lose === 1 ? "node" : "nodes");
  const age = output_age_ms === null ? "–" : (output_age_ms / 1000).toFixed(1);
  show(byId("age"), h(status.ready ? "span" : "span.bad", {}, age), h("small", {}, "s old"));
  figure("reactors", number(status.reactors), `in ${count(status.cells, "cell")}`);
  showNodes(status);
}

/** A verdict holds only while it is renewed. The tab's title shows it too. */
function showSilence() {
  markAllStale();
  if (document.hidden) announce(["quiet", "Paused"]);
  else if (needsToken()) announce(["bad", "Needs a token"]);
  else announce(["bad", "No answer"], `${last?.name ?? "This node"} does not answer.`, otherPages());
}

poll({
  panel: "#vantage, #figures, #nodes",
  everyMs: 500,
  lateMs: 1000,
  load: () => get("status"),
  show: showStatus,
  fail: showSilence,
});
watchPulse();
watchAlarms();
const showKeysOf = watchKeys();
watchGraph((signal, timeMs) => {
  markCell(signal?.per === null ? signal.cell : null);
  showKeysOf(signal, timeMs);
});
offerSearch();
