// The nodes by zone: a card for each while they are few, and else a tile.

import { byId, count, h, on, show, when } from "./dom.js";

const CARDS_MAX = 18;
const NAMED_TILES_MAX = 300;
const ZONES_MAX = 6;
const CHIPS_MAX = 15;

let [status, markedCell, pointedAt] = [null, null, null];

export const pageOf = (node) => `${location.protocol}//${node.http}/${location.hash}`;

export function showNodes(latest) {
  status = latest;
  draw();
}

/** Marks the nodes that run the signal in the middle of the graph. */
export function markCell(cell) {
  markedCell = cell;
  if (status) draw();
}

function stateOf(node) {
  if (node.isEvicted) return "evicted";
  if (status.leader === null && node.id !== status.id) return "unknown";
  if (!node.up) return "down";
  if (node.disk_failing) return "disk failing";
  if (node.draining) return "draining";
  if (node.name === status.leader) return "leader";
  return node.replica || status.leader === null ? "up" : "catching up";
}

/** Only a leader knows what runs where. */
const loadOf = (node) => (status.leader === null ? "–" : count(node.reactors, "reactor"));

function draw() {
  const evicted = status.evicted.map((node) => ({ ...node, isEvicted: true, cells: [], reactors: 0 }));
  const nodes = [...status.nodes, ...evicted];
  const zones = Map.groupBy(nodes, (node) => node.zone);
  const groups = zones.size > ZONES_MAX ? [[null, nodes]] : [...zones].sort(([a], [b]) => a.localeCompare(b));
  const pointed = nodes.find((node) => node.name === pointedAt);
  const size = nodes.length <= CARDS_MAX ? "cards" : nodes.length <= NAMED_TILES_MAX ? "tiles" : "dots";
  byId("zones").className = size;
  byId("zones").style.setProperty("--letters", Math.max(0, ...nodes.map((node) => node.name.length)));
  show(byId("zones"), groups.map(([zone, members]) =>
    h("div.zone", {}, zone !== null && h("h3", { title: zone }, zone), h("div", {}, members.map((node) => tile(node, pointed))))));
  show(byId("node-detail"), pointed ? detail(pointed) : markedCell !== null && ["Cell ", h("span.chip.marked", {}, markedCell), " holds the signal below"]);
}

function tile(node, pointed) {
  const state = stateOf(node);
  const isTwin = pointed && node.cells.some((cell) => pointed.cells.includes(cell));
  const isMarked = node.cells.includes(markedCell);
  const chips = node.cells.slice(0, CHIPS_MAX).map((cell) => h(cell === markedCell ? "span.chip.marked" : "span.chip", {}, cell));
  const more = node.cells.length > CHIPS_MAX && h("span.quiet", {}, `+${node.cells.length - CHIPS_MAX}`);
  return h(
    `a.node.${isTwin ? "twin" : ""}.${isMarked ? "marked" : ""}`,
    { href: !node.isEvicted && pageOf(node), "data-node": node.name, "data-state": state, "aria-label": detail(node) },
    h("b", {}, node.name),
    h("span.state", {}, state),
    h("span.load.quiet", {}, loadOf(node)),
    h("span.chips", {}, chips, more),
  );
}

function detail(node) {
  if (node.isEvicted) return `${node.name}: evicted${node.time_ms ? ` at ${when(node.time_ms)}` : ""}`;
  const cells = node.cells.length ? ` in cell${node.cells.length > 1 ? "s" : ""} ${node.cells.join(", ")}` : "";
  return `${node.name} (${node.http}, ${node.zone}): ${stateOf(node)}, ${loadOf(node)}${cells}`;
}

for (const [enter, leave] of [["pointerover", "pointerout"], ["focusin", "focusout"]]) {
  on(byId("zones"), enter, "node", point);
  on(byId("zones"), leave, "node", () => point(null));
}

function point(name) {
  pointedAt = name;
  draw();
}
