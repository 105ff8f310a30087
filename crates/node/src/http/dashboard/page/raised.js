// The panel with all keys of one alarm that are on or in error, page by page.

import { byId, count, h, linkTo, linkedKey, number, on, show } from "./dom.js";
import { explain } from "./explain.js";
import { areKeysLive, raisedKeys } from "./keyed_alarms.js";

const PAGE = 48;

/** Numbers by their size, and names by their letters. */
const isNumber = (key) => /^\d+$/.test(key);
const byKey = (one, other) => other.isNumber - one.isNumber || (one.isNumber && one.key.length - other.key.length) || (one.key < other.key ? -1 : 1);

function load({ name, search }) {
  const { wave, active = [], failed = [] } = raisedKeys(name) ?? {};
  const listed = (keys, isFailed) =>
    [...keys].filter((key) => key.toLowerCase().includes(search)).map((key) => ({ key, isFailed, isNumber: isNumber(key) })).sort(byKey);
  return { wave, keys: [...listed(active, false), ...listed(failed, true)] };
}

/** Returns a function that takes the name of the signal in the middle of the graph. */
export function watchRaised(follow) {
  const panel = byId("raised");
  let [name, from, shownWave] = [null, 0, 0];

  function draw({ wave, keys }, subject, rows) {
    from = Math.max(0, Math.min(subject.from, Math.ceil(keys.length / PAGE - 1) * PAGE));
    const page = keys.slice(from, from + PAGE);
    // No row moves while the pointer or the keyboard is in the list.
    if (!rows.hasChildNodes() || !rows.matches(":hover, :has(:focus-visible)")) {
      shownWave = wave;
      show(rows, page.map(({ key, isFailed }) =>
        h(`a.row.${isFailed ? "warn" : ""}`, { href: linkTo(name, key), title: key, "data-key": key, "aria-current": key === linkedKey() },
          h("b", {}, key), h("span.quiet", {}, isFailed ? "failed" : "why?"))));
    }
    const [earlier, later] = panel.querySelectorAll("button");
    [earlier.disabled, later.disabled] = [from === 0, from + PAGE >= keys.length];
    const range = keys.length > PAGE && `${number(from + 1)}–${number(from + page.length)} of `;
    const total = keys.length === 0 && !subject.search ? "No key is on or in error" : `${count(keys.length, "key")}${subject.search ? " matching" : ""}`;
    return [range, total, areKeysLive() ? "." : " at the last count."];
  }

  const showSubject = follow("raised", { everyMs: 400, load, draw });
  const update = () => showSubject(raisedKeys(name) && { name, from, search: byId("sift-keys").value.trim().toLowerCase() });
  function turnTo(place) {
    from = place;
    update();
  }
  on(panel, "click", "turn", (sign) => turnTo(from + sign * PAGE));
  byId("sift-keys").addEventListener("input", () => turnTo(0));
  // It may have cleared since, but the question is why it was on.
  on(panel, "click", "key", (key) => explain(name, { key, through: shownWave }));
  return (latest) => {
    if (latest !== name) [name, from, byId("sift-keys").value] = [latest, 0, ""];
    update();
  };
}
