// Why a signal last changed: a tree from the signal down to the writes of that wave.

import { causeOf, get } from "./api.js";
import { byId, h, linkTo, number, show, value } from "./dom.js";

/** The node may have to replay its whole history. */
const TIMEOUT_MS = 120_000;
/** Branches open by themselves while the tree is this small. */
const OPEN_ROWS_MAX = 14;
const OPEN_DEPTH_MAX = 10;
/** Of one signal's causes or updates. An answer may hold 100,000. */
const LISTED_MAX = 500;

let latest = 0;

export async function explain(signal) {
  const [round, panel] = [++latest, byId("explanation")];
  const say = (...parts) => round === latest && byId("causes").replaceChildren(...parts);
  panel.hidden = false;
  show(byId("explained"), signal);
  say(h("p.quiet", {}, "Replaying the log…"));
  try {
    say(...account(await get("explain", { signal }, TIMEOUT_MS)));
  } catch (error) {
    say(h("p.warn", {}, causeOf(error)));
  }
  if (round === latest) panel.scrollIntoView({ block: "nearest", behavior: "smooth" });
}

byId("dismiss").addEventListener("click", () => (byId("explanation").hidden = true));

function account({ wave, time_ms, changed, signals }) {
  if (!changed) return [h("p.quiet", {}, "It has not changed in the history that the cluster keeps.")];
  const steps = new Map(signals.map((step) => [step.name, shorten(step)]));
  let rows = 1;

  /** Many paths may lead to one signal, so a branch is built only when it is opened. */
  function branch(step, depth) {
    const change = h("span.change", {}, value(step.before), " → ", value(step.value));
    const details = h("details", {}, h("summary", {}, link(step.name), h("span.quiet", {}, step.kind), change));
    const build = () => {
      if (details.children.length > 1) return;
      details.append(h("div", {}, step.causes.map((name) => branch(steps.get(name), depth + 1)), remarks(step)));
    };
    details.addEventListener("toggle", build);
    const added = step.causes.length + step.updates.length;
    if (depth === 0 || (depth < OPEN_DEPTH_MAX && rows + added <= OPEN_ROWS_MAX)) {
      [rows, details.open] = [rows + added, true];
      build();
    }
    return details;
  }

  const time = new Date(time_ms).toLocaleString();
  return [h("p.quiet", {}, `It changed in wave ${number(wave)}, at ${time}.`), branch(steps.get(signals[0].name), 0)];
}

function shorten(step) {
  const [causes, updates] = [step.causes.slice(0, LISTED_MAX), step.updates.slice(0, LISTED_MAX)];
  const dropped = step.causes.length - causes.length + step.updates.length - updates.length;
  return { ...step, causes, updates, left_out: step.left_out + dropped };
}

const link = (name) => h("a", { href: linkTo(name) }, name);

function remarks({ kind, before, value: after, causes, steady, updates, left_out }) {
  const written = updates.map(({ writer, seq, key, value: json }) =>
    h("p.written", {}, "Writer ", h("b", {}, writer), " wrote ", value(json), ` to key ${key}, in its batch ${number(seq)}`));
  const others = steady.flatMap(({ name, value: json }, place) => [place ? ", " : "Unchanged: ", link(name), " = ", value(json)]);
  const isWoken = kind !== "source" && causes.length === 0 && !value(before).isEqualNode(value(after));
  return [
    ...written,
    isWoken && h("p.quiet", {}, "No input changed: time passed, or the graph changed."),
    others.length > 0 && h("p.quiet", {}, others),
    left_out > 0 && h("p.quiet", {}, `${number(left_out)} more are left out.`),
  ];
}
