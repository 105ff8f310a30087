// Wave rate and latency, since the page was opened.

import { get, poll } from "./api.js";
import { byId, rough, show } from "./dom.js";

const [SPAN_S_MIN, SPAN_S_MAX] = [30, 300];
/** Rates are taken over this many pulses, which evens out an idle cluster's few waves. */
const PULSES = 4;
/** Nothing was measured between two samples this far apart, so no line joins them. */
const GAP_S = 7;

export const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
export const axis = { stroke: () => colour("quiet"), font: "11px system-ui", ticks: { show: false }, gap: 2 };

/** Returns a function that adds a value to each line. */
function plot(panel, lines) {
  const box = panel.querySelector(".plot");
  const data = [[], ...lines.map(() => [])];
  const size = () => ({ width: box.clientWidth, height: box.clientHeight });
  const readOut = ({ cursor }) => {
    const at = cursor.idx ?? data[0].length - 1;
    panel.querySelectorAll("output").forEach((output, line) => {
      const figure = data[line + 1][at];
      show(output, figure == null ? "–" : `${rough(figure)} ${output.dataset.unit ?? ""}`.trim());
    });
  };
  const chart = new uPlot({
    ...size(),
    padding: [8, 8, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false } },
    hooks: { setCursor: [readOut], setData: [readOut] },
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - SPAN_S_MIN), last] },
      y: { range: (_, least, most) => [0, (most || 1) * 1.15] },
    },
    axes: [
      { ...axis, size: 20, space: 90, values: "{HH}:{mm}:{ss}", grid: { show: false } },
      { ...axis, size: 44, space: 24, grid: { stroke: () => colour("line"), width: 1 } },
    ],
    series: [{}, ...lines.map((name, place) => ({
      stroke: () => colour(name),
      fill: place === 0 ? () => `${colour(name)}1f` : undefined,
      width: 1.5,
      points: { show: false },
    }))],
  }, data, box);
  new ResizeObserver(() => chart.setSize(size())).observe(box);

  const push = (time, values) => data.forEach((line, place) => line.push(place ? (values[place - 1] ?? null) : time));
  return (...values) => {
    const now = Date.now() / 1000;
    if (now - data[0].at(-1) > GAP_S) push(now - GAP_S, []);
    push(now, values);
    while (data[0][0] < now - SPAN_S_MAX) data.forEach((line) => line.shift());
    chart.setData(data);
  };
}

/** Of the writes between two pulses. Within its bucket, the value is interpolated. */
function writeP99(first, last) {
  const rank = 0.99 * (last.writes - first.writes);
  let [lowMs, below] = [0, 0];
  for (const [place, [highMs, total]] of last.writes_within_ms.entries()) {
    const within = total - first.writes_within_ms[place][1];
    if (within >= rank && within > 0) return lowMs + ((highMs - lowMs) * (rank - below)) / (within - below);
    [lowMs, below] = [highMs, within];
  }
  return rank > 0 ? lowMs : null;
}

export function watchPulse() {
  const [addRate, addLatency] = [plot(byId("rate"), ["first"]), plot(byId("latency"), ["first", "second"])];
  let pulses = [];
  function showPulse(last) {
    // The counts start again when the node does.
    const isRecent = (pulse) => pulse.writes <= last.writes && last.time_ms - pulse.time_ms < GAP_S * 1000;
    pulses = [...pulses.slice(1 - PULSES).filter(isRecent), last];
    const [first] = pulses;
    const seconds = (last.time_ms - first.time_ms) / 1000;
    const rate = (key) => (seconds > 0 ? (last[key] - first[key]) / seconds : null);
    addRate(rate("wave"));
    addLatency(last.latency_ms, writeP99(first, last));
    show(byId("updates"), seconds > 0 ? rough(rate("updates")) : "–");
  }
  function showGap() {
    pulses = [];
    addRate();
    addLatency();
    show(byId("updates"), "–");
  }
  poll({ panel: "#rate, #latency", everyMs: 500, load: () => get("pulse"), show: showPulse, fail: showGap });
}
