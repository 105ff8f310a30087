// One signal between a page of its inputs and a page of its readers.

import { causeOf, get, getAnew, isRefusal, poll } from "./api.js";
import { asKey, byId, count, h, linkTo, linkedKey, linkedSignal, number, on, onlyKey, show, valueOf } from "./dom.js";
import { explain } from "./explain.js";

const PAGE = 8;
const TRAIL_MAX = 60;

/** Whether the node still answers, and still has the signal in the middle. */
export const isGraphCurrent = () => !byId("around").classList.contains("stale");

/** Without a link to one, the graph's last output. */
async function chosenName() {
  return linkedSignal() ?? (await get("signals", { limit: 1 })).signals[0]?.name;
}

/** A key means nothing in another key space. `space` is that of the linked key. */
function neighbour(signal, onward, space) {
  const key = signal.keyed && signal.per === space ? linkedKey() : null;
  const further = signal[onward] > 0 && `, ${count(signal[onward], onward.slice(0, -1))}`;
  return h("a.signal", { href: linkTo(signal.name, key), title: `${signal.name}: ${signal.kind}${further || ""}` },
    h("b", {}, h("bdi", { dir: "ltr" }, signal.name)), valueOf(signal, key), h("span.quiet", {}, signal.kind, further));
}

/** Curves from each row to the middle, in a box whose height is that of a full page. */
function wires(rows, isInputs) {
  const [near, far] = isInputs ? [1, 0] : [0, 1];
  const curve = (row) => {
    const y = (PAGE - rows.length) / 2 + row + 0.5;
    return h("path", { d: `M${far} ${y}C.5 ${y} .5 ${PAGE / 2} ${near} ${PAGE / 2}` });
  };
  return h("svg", { viewBox: `0 0 1 ${PAGE}`, preserveAspectRatio: "none" }, rows.map((_, row) => curve(row)));
}

function heading(side, { matching, from, signals }) {
  const turn = (to, label, text) =>
    h("button", { [`data-${side}`]: to, "aria-label": `${label} ${side}`, disabled: to <= -PAGE || to >= matching }, text);
  const range = `${number(from + 1)}–${number(from + signals.length)} of `;
  const total = count(matching, side.slice(0, -1));
  if (matching <= PAGE) return h(`h3.${side}`, {}, total);
  return h(`h3.${side}`, {}, range + total, turn(from - PAGE, "Previous", "‹"), turn(from + PAGE, "Next", "›"));
}

function sparkline(trail) {
  const [least, most] = [Math.min(...trail), Math.max(...trail)];
  const points = trail.map((value, at) => `${at / (trail.length - 1)} ${most > least ? (most - value) / (most - least) : 0.5}`);
  return h("svg", { viewBox: "0 -.1 1 1.2", preserveAspectRatio: "none" }, trail.length > 1 && h("path", { d: `M${points.join("L")}` }));
}

/** `onSignal` gets the one in the middle, with its only input as `watched` and the edition of its `graph`, and the time of its wave, or nothing if there is none. */
export function watchGraph(onSignal) {
  let [name, key, from, trail] = [null, null, { inputs: 0, readers: 0 }, []];

  async function load() {
    const [search, wanted] = [byId("narrow").value, name ?? (await chosenName())];
    const ask = (own) => getAnew("signal", { name: wanted, key: own, search, limit: PAGE, inputs_from: from.inputs, readers_from: from.readers });
    // Any key keeps the answer small.
    const linked = linkedKey() ?? "0";
    if (asKey(linked) !== null) return ask(linked);
    return ask(linked).catch(async (error) => {
      // A name means nothing to a signal whose keys have none.
      if (isRefusal(error) && !(await ask(0)).signal.named) location.replace(linkTo(wanted, null));
      throw error;
    });
  }

  function draw({ wave, time_ms, graph, signal, inputs, readers }) {
    name = signal.name;
    key = signal.keyed ? linkedKey() : null;
    const [label = key, own] = signal.keyed ? onlyKey(signal.value) : [key, signal.value];
    if (key !== null && label !== key) return location.replace(linkTo(name, label));
    const space = signal.keyed ? signal.per : undefined;
    const place = !signal.keyed ? `, in cell ${signal.cell}` : key !== null && `, key ${key}`;
    trail = [...trail.slice(1 - TRAIL_MAX), Number(signal.keyed && key === null ? NaN : own)].filter(Number.isFinite);
    show(byId("graph-note"), `in wave ${number(wave)}`);
    byId("narrow").hidden = Math.max(signal.inputs, signal.readers) <= PAGE;
    show(byId("around"),
      heading("inputs", inputs),
      heading("readers", readers),
      h("div.column", { id: "inputs" }, inputs.signals.map((input) => neighbour(input, "inputs", space))),
      wires(inputs.signals, true),
      h("div", { id: "focus" },
        h("b", { title: name }, name),
        h("span.quiet", {}, signal.kind, place),
        valueOf(signal),
        sparkline(trail),
        h("button", { "data-explain": name, disabled: signal.per !== null && key === null }, "Why did it change?"),
        !signal.keyed && signal.series === "values" && h("button", { "data-plot": name }, "Plot its past")),
      wires(readers.signals, false),
      h("div.column", { id: "readers" }, readers.signals.map((reader) => neighbour(reader, "readers", space))));
    onSignal({ ...signal, graph, watched: signal.inputs === 1 && inputs.signals.find((input) => input.per === signal.per) }, time_ms);
  }

  function fail(error) {
    if (name === null) {
      show(byId("around"));
      onSignal();
    }
    show(byId("graph-note"), causeOf(error));
  }

  const refresh = poll({ panel: "#around", everyMs: 500, load, show: draw, fail });
  function turnTo(start) {
    from = { ...from, ...start };
    refresh();
  }
  addEventListener("hashchange", () => {
    [name, trail, byId("narrow").value] = [null, [], ""];
    turnTo({ inputs: 0, readers: 0 });
  });
  byId("narrow").addEventListener("input", () => turnTo({ inputs: 0, readers: 0 }));
  for (const side of ["inputs", "readers"]) on(byId("around"), "click", side, (to) => turnTo({ [side]: Math.max(to, 0) }));
  on(byId("around"), "click", "explain", (signal) => explain(signal, key === null ? {} : { key }));
}
