// The alarms that are active now.

import { LONG_TIMEOUT_MS, causeOf, get, getAnew, poll } from "./api.js";
import { byId, count, h, linkTo, number, on, show, value } from "./dom.js";
import { explain } from "./explain.js";

/** A row outlasts its alarm by this long, since a finger or a pointer may be on its way there. */
const LINGER_MS = 5000;
/** A count of keys that was asked for longer ago tells nothing of the present. */
const COUNT_LASTS_MS = 10_000;
const ROWS_MAX = 600;

/** By name, in the order in which they came, each with the last wave that showed it. */
const rows = new Map();

/** The names of the alarms with `per`, and the last counts of their keys. Those come less often. */
let [keyed, keyedCount] = [[], 0];
const counts = new Map();
const isCounted = (name) => performance.now() - counts.get(name)?.askedMs < COUNT_LASTS_MS;
const areAllCounted = () => keyed.length === keyedCount && keyed.every(isCounted);

/** No row moves while the pointer or the keyboard is in the list. */
function update({ wave, graph, alarms }) {
  const now = performance.now();
  if (!byId("alarm-list").matches(":hover, :has(:focus-visible)")) {
    const listed = new Set(alarms.map(({ name }) => name));
    const isOver = (row) => now - row.seenMs > LINGER_MS || rows.size > ROWS_MAX / 2 || row.graph !== graph;
    for (const [name, row] of rows) if (!listed.has(name) && isOver(row)) rows.delete(name);
  }
  for (const row of rows.values()) row.absence = row.graph === graph ? "cleared" : "graph changed";
  for (const { name, number: id, value: json } of alarms) {
    if (rows.has(name) || rows.size < ROWS_MAX) rows.set(name, { json, id, wave, graph, seenMs: now });
  }
}

function showAlarms(answer) {
  [keyed, keyedCount] = [answer.keyed, answer.keyed_count];
  const sum = (field) => keyed.reduce((all, name) => all + (counts.get(name)?.[field] ?? 0), 0);
  const [total, active, failed] = [answer.total + sum("keys"), answer.active + sum("active"), answer.failed + sum("failed")];
  const unknown = failed > 0 && h("small.warn", {}, `${number(failed)} failed`);
  const whole = areAllCounted() ? `of ${number(total)}` : "so far";
  show(byId("active"), h(active ? "span.bad" : "span", {}, number(active)), h("small", {}, whole), unknown);
  update(answer);
  show(byId("alarm-list"), answer.keyed_matching.map(keyedRow), [...rows].map(([name, { json, absence }]) =>
    h(`a.alarm.${absence ? "over" : json === true ? "" : "failed"}`, { href: linkTo(name, null), "data-alarm": name, title: name },
      h("b", {}, name), json !== true && value(json), h("span.quiet", {}, absence ?? "why?"))));
  show(byId("alarm-note"), note(total, active + failed, answer.matching, [...rows.values()].filter((row) => !row.absence).length));
}

function keyedRow(name) {
  const { active, failed } = counts.get(name) ?? {};
  const counted = active !== undefined && count(active, "key") + (failed ? `, ${number(failed)} failed` : "");
  const text = !counted ? "not counted yet" : isCounted(name) ? counted : `${counted} at the last count`;
  return h(`a.alarm.keyed.${active ? "" : failed ? "failed" : "over"}.${isCounted(name) ? "" : "stale"}`, { href: linkTo(name, null), title: name },
    h("b", {}, name), h("span.quiet", {}, text));
}

async function countKeys() {
  const countOne = async (name) => {
    const askedMs = performance.now();
    counts.set(name, { ...(await getAnew("top", { name, limit: 1 }, LONG_TIMEOUT_MS, "counts")), askedMs });
  };
  for (const name of keyed) await countOne(name);
}

function note(total, raised, matching, listed) {
  if (!areAllCounted()) return "Some keys are not counted up to now, so more alarms may be active.";
  if (keyed.length > 0 && raised > 0 && matching === 0) return false;
  if (total === 0 && keyed.length === 0) return "The graph has no alarms. Any reactor whose value is a bool counts as one.";
  if (raised === 0) return `All clear: none of ${count(total, "alarm")} is active.`;
  if (matching === 0) return "No active alarm matches.";
  return listed < matching && `The first ${listed} of ${number(matching)}; filter for others.`;
}

export function watchAlarms() {
  const refresh = poll({
    panel: "#alarms, #active",
    everyMs: 1000,
    // It asks after every row, so one that the answer lacks has cleared, however many are on.
    load: () => getAnew("alarms", { search: byId("sift").value, also: [...rows.values()].map(({ id }) => id) }),
    show: showAlarms,
    fail: (error) => show(byId("alarm-note"), `Out of date: ${causeOf(error)}`),
  });
  poll({ panel: ".keyed", everyMs: 1000, restRatio: 10, lateMs: LONG_TIMEOUT_MS, load: countKeys, show() {}, fail: () => counts.clear() });
  byId("sift").addEventListener("input", () => {
    rows.clear();
    refresh();
  });
  // It may have cleared since, but the question is why it was on.
  on(byId("alarm-list"), "click", "alarm", (name) => explain(name, rows.has(name) ? { through: rows.get(name).wave } : {}));
}
