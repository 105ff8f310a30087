// The panels for a signal with keys: its top keys, and one key's values, series and statements.

import { LONG_TIMEOUT_MS, causeOf, getAnew, poll } from "./api.js";
import { asKey, brief, byId, count, h, linkTo, linkedKey, number, on, onlyKey, show, valueOf } from "./dom.js";
import { watchRaised } from "./raised.js";
import { watchSeries } from "./series.js";
import { loadStatements, tables } from "./statements.js";

const TOP = 10;
/** Of the signals whose statements are listed side by side. */
const CLOSES_MAX = 4;

/**
 * Keeps a panel up to date with its subject, and hides it while it has none. Returns a function that takes the subject.
 * Nothing of one subject is ever shown under another.
 */
function follow(id, { everyMs, isCurrent, load, draw, clear }) {
  const panel = byId(id);
  const [rows, note] = [panel.querySelector(".rows"), panel.querySelector(".note")];
  let subject = null;
  const refresh = poll({
    panel: `#${id}`,
    everyMs,
    restRatio: 10,
    lateMs: 10_000,
    isCurrent,
    load: async () => subject && load(subject),
    show: (answer) => subject && show(note, draw(answer, subject, rows)),
    fail: (error) => show(note, causeOf(error)),
  });
  return (next) => {
    if (JSON.stringify(next || null) === JSON.stringify(subject)) return;
    [subject, panel.hidden] = [next || null, !next];
    if (rows) show(rows);
    clear?.();
    show(note, "Loading…");
    refresh();
  };
}

const row = (href, isChosen, name, value) => h("a.row", { href, title: name, "aria-current": isChosen }, h("b", {}, name), value);

function drawTop({ wave, keys, failed, top, error }, { name, series }, rows) {
  show(rows, top.map(([key, json]) => row(linkTo(name, key), `${key}` === linkedKey(), `${key}`, brief(series, json))));
  return error ? `error: ${error}` : `${count(keys, "key")}${failed ? `, ${number(failed)} in error,` : ""} in wave ${number(wave)}`;
}

/** Returns a function that takes the signal in the middle of the graph, and the cluster's time. */
export function watchKeys() {
  let [signal, timeMs, lastKey, ofKey] = [undefined, 0, null, { signals: [] }];
  /** The plain level whose plot was asked for. Its sources may be all the graph's. */
  let chosen = null;
  const showSeries = watchSeries(follow, update);
  const showRaised = watchRaised(follow);
  const showStatements = follow("statements", { everyMs: 2000, load: loadStatements, draw: (answers, _, rows) => show(rows, tables(answers)) });
  const showTop = follow("ranking", {
    everyMs: 2000,
    load: ({ name, order }) => getAnew("top", { name, order, limit: TOP }, LONG_TIMEOUT_MS),
    draw: drawTop,
  });
  const showKey = follow("one-key", {
    everyMs: 1000,
    load: ({ per, key }) => (per !== null && key !== null ? getAnew("key", { per, key }) : { signals: [] }),
    draw({ wave, matching, signals }, { name, per, key }, rows) {
      show(rows, signals.map((other) => row(linkTo(other.name), other.name === name, other.name, valueOf(other))));
      ofKey = { per, signals };
      update();
      if (key === null) return "Type a key, or choose one of the top keys.";
      if (per === null) return false;
      if (signals.every((other) => onlyKey(other.value).length === 0)) return `No signal of ${per} has this key.`;
      return `${matching > signals.length ? `${signals.length} of ${count(matching, "signal")}, ` : ""}${per} ${key} in wave ${number(wave)}`;
    },
  });

  function update() {
    const { name, keyed, named, per, series, watched, graph } = signal ?? {};
    const key = keyed ? linkedKey() : null;
    const others = ofKey.signals.filter((other) => key !== null && ofKey.per === per && other.name !== name);
    const all = signal && (!keyed || key !== null) ? [signal, ...others] : [];
    const having = (sort) => all.filter((other) => other.series === sort);
    const own = [signal, watched].filter((it) => all.length > 0 && ["readings", "growth", "values"].includes(it?.series));
    const [plotted] = [...own, ...having("growth"), ...having("readings")];
    const names = having("statements").slice(0, CLOSES_MAX).map((other) => other.name);
    showRaised(name);
    Object.assign(input, named ? { inputMode: "text", placeholder: "Its name or number" } : { inputMode: "numeric", placeholder: "Its number" });
    showTop(keyed && { name, series, order: byId("order").value });
    showKey(keyed && { name, per, key });
    showSeries((key !== null || name === chosen) && plotted && { name: plotted.name, series: plotted.series, key, graph }, timeMs);
    showStatements(names.length > 0 && { names, key });
    if (key !== null && key !== lastKey && byId("explanation").hidden) byId("one-key").scrollIntoView({ block: "nearest" });
    lastKey = key ?? lastKey;
  }

  on(byId("around"), "click", "plot", (name) => {
    chosen = name;
    update();
    byId("series").scrollIntoView({ block: "nearest" });
  });
  const input = byId("key");
  function showLinkedKey() {
    input.value = linkedKey() ?? "";
    for (const link of byId("ranking").querySelectorAll("a")) link.ariaCurrent = link.title === input.value || null;
  }
  showLinkedKey();
  addEventListener("hashchange", showLinkedKey);
  byId("order").addEventListener("change", update);
  input.addEventListener("input", () => input.setCustomValidity(""));
  input.addEventListener("change", () => {
    const key = asKey(input.value, signal.named);
    input.setCustomValidity(key === null && input.value.trim() ? "A key is a whole number from 0 to 2^64 − 1." : "");
    if (input.reportValidity()) location.hash = linkTo(signal.name, key);
  });
  return (...latest) => {
    [signal, timeMs] = latest;
    update();
  };
}
