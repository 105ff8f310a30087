// One key's readings or a level's values as a line, or a total's growth as bars.

import { LONG_TIMEOUT_MS, getAnew } from "./api.js";
import { byId, count, number, on, show, value, when } from "./dom.js";
import { isGraphCurrent } from "./graph.js";
import { axis, colour } from "./plots.js";

const HOUR_MS = 3_600_000;
/** By the days that are shown. */
const STEPS = { 1: [HOUR_MS / 4, "quarter hour"], 7: [HOUR_MS, "hour"], 31: [24 * HOUR_MS, "24 hours"], 366: [24 * HOUR_MS, "24 hours"] };
/** A level's series costs its node a replay. */
const LEVEL_EVERY_MS = 30_000;

const midnight = (timeMs, laterDays) => new Date(timeMs).setHours(24 * laterDays, 0, 0, 0);
const day = (timeMs) => new Date(timeMs).toLocaleDateString();
const height = (json) => (["number", "bigint", "boolean"].includes(typeof json) ? Number(json) : null);

let last = {};

async function load(subject) {
  const { name, series, key, from_ms, to_ms, days } = subject;
  if (series === "values" && last.subject === subject && performance.now() - last.atMs < LEVEL_EVERY_MS) return last.answer;
  const query = { signal: name, ...(key !== null && { key }), from_ms, to_ms, ...(series !== "readings" && { step_ms: STEPS[days][0] }) };
  const answer = await getAnew("series", query, LONG_TIMEOUT_MS);
  last = { subject, answer, atMs: performance.now() };
  return answer;
}

/** The answer leaves out steps of 0, and a bar is as wide as the gap to the next. A line breaks where a level had no value. */
function allSteps(rows, { series, from_ms, to_ms, days }) {
  const [known, [stepMs]] = [new Map(rows), STEPS[days]];
  const starts = Array.from({ length: Math.ceil((to_ms - from_ms) / stepMs) }, (_, step) => from_ms + step * stepMs);
  return starts.map((startMs) => [startMs, known.get(startMs) ?? (series === "growth" ? 0 : null)]);
}

function summary({ rows, forgotten_until_ms }, { series, from_ms, to_ms }) {
  const unplotted = rows.filter(([, json]) => height(json) === null);
  return [
    `${day(from_ms)} to ${day(to_ms - 1)}: `,
    series === "readings" ? `${count(rows.length, "reading")}.` : `${count(rows.length - unplotted.length, "step")} with ${series === "growth" ? "growth" : "a value"}.`,
    ...(unplotted.length ? [` ${number(unplotted.length)} cannot be plotted, such as `, value(unplotted[0][1]), "."] : []),
    forgotten_until_ms != null && ` Some updates until ${when(forgotten_until_ms)} are not kept.`,
  ];
}

/** Returns a function that takes the signal and key to plot, and the cluster's time. `onTurn` is called when it wants that again. */
export function watchSeries(follow, onTurn) {
  const panel = byId("series");
  const [box, output] = [panel.querySelector(".plot"), panel.querySelector("output")];
  const size = () => ({ width: box.clientWidth, height: box.clientHeight });
  let [chart, points, laterDays] = [null, [], 0];

  function readOut({ cursor }) {
    const point = points[cursor.idx];
    show(output, point?.[1] != null ? [`${when(point[0])}: `, value(point[1])] : []);
  }

  function create({ series, from_ms, to_ms }) {
    const bars = { paths: uPlot.paths.bars({ align: 1, size: [0.85] }), fill: () => colour("first"), width: 0, points: { show: false } };
    // A value between two times without one has no line.
    const isAlone = (at, all) => all[at] !== null && all[at - 1] == null && all[at + 1] == null;
    const dots = { points: { show: false, filter: ({ data: [, all] }) => [...all.keys()].filter((at) => isAlone(at, all)) } };
    const withZero = (_, least, most) => [Math.min(least, 0) * 1.05, Math.max(most, 0) * 1.05 || 1];
    const labelsWidth = (_, labels) => 16 + 7 * Math.max(...(labels ?? []).map((label) => label.length), 2);
    return new uPlot({
      ...size(),
      padding: [8, 20, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false } },
      hooks: { setCursor: [readOut] },
      scales: { x: { range: [from_ms / 1000, to_ms / 1000] }, y: series === "growth" ? { range: withZero } : {} },
      axes: [{ ...axis, size: 34, grid: { show: false } }, { ...axis, size: labelsWidth, grid: { stroke: () => colour("line"), width: 1 } }],
      series: [{}, { stroke: () => colour("first"), width: 1.5, ...(series === "growth" && bars), ...(series === "values" && dots) }],
    }, [[], []], box);
  }

  function draw(answer, subject) {
    points = subject.series === "readings" ? answer.rows : allSteps(answer.rows, subject);
    (chart ??= create(subject)).setData([points.map(([timeMs]) => timeMs / 1000), points.map(([, json]) => height(json))]);
    return summary(answer, subject);
  }

  function clear() {
    chart?.destroy();
    chart = null;
    show(output);
  }

  const showSubject = follow("series", { everyMs: 2000, isCurrent: isGraphCurrent, load, draw, clear });
  new ResizeObserver(() => chart?.setSize(size())).observe(box);
  byId("span").addEventListener("change", onTurn);
  on(panel, "click", "turn", (sign) => {
    laterDays += sign * byId("span").value;
    onTurn();
  });
  return (plotted, timeMs) => {
    if (!plotted) return showSubject(null);
    const days = Number(byId("span").value);
    show(byId("series-title"), plotted.name, plotted.key !== null && ` of key ${plotted.key}`, plotted.series !== "readings" && `, by ${STEPS[days][1]}`);
    showSubject({ ...plotted, days, from_ms: midnight(timeMs, 1 + laterDays - days), to_ms: midnight(timeMs, 1 + laterDays) });
  };
}
