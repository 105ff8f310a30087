// The alarms that are active now.

import { LONG_TIMEOUT_MS, causeOf, get, getAnew, poll } from "./api.js";
import { byId, count, h, linkTo, number, on, show, value } from "./dom.js";
import { explain } from "./explain.js";
import { LINGER_MS, areKeysLive, followKeys, keysOf } from "./keyed_alarms.js";

/** So that an alarm of a second is in some answer. */
const EVERY_MS = 400;
const ROWS_MAX = 600;

/** By name, in the order in which they came, each with the last wave that showed it. */
const rows = new Map();

/** The last answer, unless it is out of date. */
let latest = null;
/** How many keys each alarm with `per` has. Those counts come less often. */
const sizes = new Map();
const areAllKnown = () => latest.keyed.length === latest.keyed_count && areKeysLive();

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

function onAnswer(answer) {
  latest = answer;
  followKeys(answer.keyed, showAlarms);
  update(answer);
  showAlarms();
}

function showAlarms() {
  const answer = latest;
  if (!answer) return;
  const sum = (of) => answer.keyed.reduce((all, name) => all + (of(name) ?? 0), 0);
  const [active, failed] = ["active", "failed"].map((field) => answer[field] + sum((name) => keysOf(name)?.[field]));
  const total = answer.keyed.every((name) => sizes.has(name)) ? answer.total + sum((name) => sizes.get(name)) : null;
  const unknown = failed > 0 && h("small.warn", {}, `${number(failed)} failed`);
  const whole = areAllKnown() && total !== null && total >= active ? `of ${number(total)}` : "so far";
  show(byId("active"), h(active ? "span.bad" : "span", {}, number(active)), h("small", {}, whole), unknown);
  show(byId("alarm-list"), answer.keyed_matching.map(keyedRow), [...rows].map(([name, { json, absence }]) =>
    h(`a.alarm.${absence ? "over" : json === true ? "" : "failed"}`, { href: linkTo(name, null), "data-alarm": name, title: name },
      h("b", {}, name), json !== true && value(json), h("span.quiet", {}, absence ?? "why?"))));
  show(byId("alarm-note"), note(total, active + failed, answer.matching, [...rows.values()].filter((row) => !row.absence).length));
}

function keyedRow(name) {
  const { active, failed, most, endedMs } = keysOf(name) ?? {};
  const hasCleared = active === 0 && performance.now() - endedMs < LINGER_MS;
  const now = hasCleared ? `${count(most, "key")} cleared` : active !== undefined && count(active, "key");
  const counted = now && now + (failed ? `, ${number(failed)} failed` : "");
  const text = !counted ? "not counted yet" : areKeysLive() ? counted : `${counted} at the last count`;
  return h(`a.alarm.keyed.${active ? "" : failed ? "failed" : "over"}.${areKeysLive() ? "" : "stale"}`, { href: linkTo(name, null), title: name },
    h("b", {}, name), h("span.quiet", {}, text));
}

async function countKeys() {
  for (const name of latest?.keyed ?? []) {
    sizes.set(name, (await getAnew("top", { name, limit: 1 }, LONG_TIMEOUT_MS, "counts")).keys);
  }
}

function note(total, raised, matching, listed) {
  if (!areAllKnown()) return "Some keys are not counted up to now, so more alarms may be active.";
  if (latest.keyed.length > 0 && raised > 0 && matching === 0) return false;
  if (total === 0 && latest.keyed.length === 0) return "The graph has no alarms. Any reactor whose value is a bool counts as one.";
  if (raised === 0) return total === null ? "All clear: no alarm is active." : `All clear: none of ${count(total, "alarm")} is active.`;
  if (matching === 0) return "No active alarm matches.";
  return listed < matching && `The first ${listed} of ${number(matching)}; filter for others.`;
}

export function watchAlarms() {
  const refresh = poll({
    panel: "#alarms, #active",
    everyMs: EVERY_MS,
    // It asks after every row, so one that the answer lacks has cleared, however many are on.
    load: () => getAnew("alarms", { search: byId("sift").value, also: [...rows.values()].map(({ id }) => id) }),
    show: onAnswer,
    fail(error) {
      latest = null;
      if (document.hidden) followKeys([]);
      show(byId("alarm-note"), `Out of date: ${causeOf(error)}`);
    },
  });
  poll({ panel: "#active small", everyMs: 1000, restRatio: 10, lateMs: LONG_TIMEOUT_MS, load: countKeys, show() {}, fail: () => sizes.clear() });
  byId("sift").addEventListener("input", () => {
    rows.clear();
    refresh();
  });
  // It may have cleared since, but the question is why it was on.
  on(byId("alarm-list"), "click", "alarm", (name) => explain(name, rows.has(name) ? { through: rows.get(name).wave } : {}));
}
