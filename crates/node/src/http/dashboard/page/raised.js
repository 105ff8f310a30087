// The panel with all keys of one alarm that are on or in error, page by page.

import { byId, count, h, linkTo, linkedKey, number, on, show } from "./dom.js";
import { explain } from "./explain.js";
import { isGraphCurrent } from "./graph.js";
import { LINGER_MS, areKeysLive, raisedKeys } from "./keyed_alarms.js";

const PAGE = 48;

/** Numbers by their size, and names by their letters. */
const isNumber = (key) => /^\d+$/.test(key);
const byKey = (one, other) => other.isNumber - one.isNumber || (one.isNumber && one.key.length - other.key.length) || (one.key < other.key ? -1 : 1);

/** A key that has cleared lingers, also from when the list was opened. Each has the last `wave` that showed it. */
function load({ name, search }, openedMs) {
  const { wave, active = [], failed = [], cleared = [] } = raisedKeys(name) ?? {};
  const lingers = ({ atMs }) => openedMs - atMs < LINGER_MS && performance.now() - Math.max(atMs, openedMs) < LINGER_MS;
  const listed = (keys, state) =>
    keys.filter(({ key }) => key.toLowerCase().includes(search)).map((it) => ({ ...it, state, isNumber: isNumber(it.key) })).sort(byKey);
  const present = (keys) => [...keys].map(([number, key]) => ({ number, key, wave }));
  const past = [...cleared].map(([number, it]) => ({ number, ...it })).filter(lingers);
  return [...listed(present(active), "why?"), ...listed(present(failed), "failed"), ...listed(past, "cleared")];
}

/** No row moves: each tells what has become of its key, and new keys come last. */
function inPlace(shown, page, keys) {
  const [now, known] = [new Map(keys.map((it) => [it.number, it])), new Set(shown.map(({ number }) => number))];
  const kept = shown.map((it) => now.get(it.number) ?? { ...it, state: "cleared" });
  return [...kept, ...page.filter(({ number }) => !known.has(number))].slice(0, 2 * PAGE);
}

/** Returns a function that takes the name of the signal in the middle of the graph. */
export function watchRaised(follow) {
  const panel = byId("raised");
  let [name, from, openedMs, shown] = [null, 0, 0, []];

  function draw(keys, subject, rows) {
    from = Math.max(0, Math.min(subject.from, Math.ceil(keys.length / PAGE - 1) * PAGE));
    const page = keys.slice(from, from + PAGE);
    shown = rows.hasChildNodes() && rows.matches(":hover, :has(:focus-visible)") ? inPlace(shown, page, keys) : page;
    show(rows, shown.map(({ key, state }) =>
      h(`a.row.${{ failed: "warn", cleared: "over" }[state] ?? ""}`, { href: linkTo(name, key), title: key, "data-key": key, "aria-current": key === linkedKey() },
        h("b", {}, key), h("span.quiet", {}, state))));
    const raised = keys.filter(({ state }) => state !== "cleared").length;
    const [earlier, later] = panel.querySelectorAll("button");
    [earlier.disabled, later.disabled] = [from === 0, from + PAGE >= keys.length];
    const range = keys.length > PAGE && `${number(from + 1)}–${number(from + page.length)} of `;
    const total = keys.length === 0 && !subject.search ? "No key is on or in error" : `${count(keys.length, "key")}${subject.search ? " matching" : ""}`;
    return [range, total, raised < keys.length && `, ${number(keys.length - raised)} of them cleared`, areKeysLive() ? "." : " at the last count."];
  }

  const showSubject = follow("raised", { everyMs: 400, isCurrent: () => areKeysLive() && isGraphCurrent(), load: (subject) => load(subject, openedMs), draw });
  const update = () => showSubject(raisedKeys(name) && { name, from, search: byId("sift-keys").value.trim().toLowerCase() });
  function turnTo(place) {
    from = place;
    update();
  }
  on(panel, "click", "turn", (sign) => turnTo(from + sign * PAGE));
  byId("sift-keys").addEventListener("input", () => turnTo(0));
  // It may have cleared since, but the question is why it was on.
  on(panel, "click", "key", (key) => explain(name, { key, through: shown.find((it) => it.key === key)?.wave }));
  return (latest) => {
    if (latest !== name) [name, from, openedMs, byId("sift-keys").value] = [latest, 0, performance.now(), ""];
    update();
  };
}
