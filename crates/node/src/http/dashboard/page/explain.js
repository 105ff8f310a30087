// Why a signal last changed: a tree from the signal down to the writes of that wave.

import { causeOf, getAnew } from "./api.js";
import { byId, h, linkTo, linkedKey, number, on, show, value, when } from "./dom.js";

/** The node gives up sooner. */
const TIMEOUT_MS = 35_000;
/** Branches open by themselves while the tree is this small. */
const OPEN_ROWS_MAX = 14;
const OPEN_DEPTH_MAX = 10;
/** Of one signal's causes or updates. An answer may hold 100,000. */
const LISTED_MAX = 500;

let [latest, subject] = [0, {}];

/** Its last change. `query` may name a `key`, and the wave `through` which to look. */
export async function explain(signal, query) {
  const [round, panel] = [++latest, byId("explanation")];
  const say = (...parts) => round === latest && byId("causes").replaceChildren(...parts);
  panel.hidden = false;
  subject = { signal, key: query.key };
  show(byId("explained"), signal, query.key !== undefined && ` of key ${query.key}`);
  say(h("p.quiet", {}, "Replaying the log…"));
  // Not once the answer is here, when the pointer may be aiming at another alarm.
  panel.scrollIntoView({ block: "nearest" });
  try {
    say(...story(await getAnew("explain", { signal, ...query }, TIMEOUT_MS)).filter(Boolean));
  } catch (error) {
    say(h("p.warn", {}, causeOf(error)));
  }
}

byId("dismiss").addEventListener("click", () => (byId("explanation").hidden = true));
on(byId("causes"), "click", "through", (through) => explain(subject.signal, { key: subject.key, through }));
addEventListener("hashchange", () => {
  const isOwnLink = [...byId("causes").querySelectorAll("a")].some(({ hash }) => hash === location.hash);
  if (subject.key !== undefined && !isOwnLink && ![null, subject.key].includes(linkedKey())) byId("explanation").hidden = true;
});

const moment = ({ wave, time_ms }) => `in wave ${number(wave)}, at ${when(time_ms)}`;

function limits(title, params) {
  const parts = Object.entries(params).flatMap(([name, json], place) => [place ? ", " : title, `${name} `, value(json)]);
  return parts.length > 0 && h("p", {}, parts);
}

function story(explanation) {
  const { signal, key, wave, changed, last_change, unsearched, alarm } = explanation;
  const { params, params_wave, present_params, rose, crossed } = alarm ?? {};
  const further = unsearched && [`It has not changed since wave ${number(unsearched)}. `, h("button", { "data-through": unsearched }, "Look further back")];
  const unchanged = last_change === null
    ? (further ?? "It has no change on record.")
    : `It last changed in wave ${number(last_change)}. The writes of that wave cannot be had.`;
  return [
    h("p.quiet", {}, changed ? `It changed ${moment(explanation)}.` : unchanged),
    params && limits(`Its limits in wave ${number(params_wave)}: `, params),
    present_params && limits("Its limits now: ", present_params),
    rose && rose.wave !== wave && h("p", {}, `It rose ${moment(rose)}.`),
    crossed && h("p", {}, link({ name: crossed.input, key }), " crossed the limit with ", value(crossed.value), ` ${moment(crossed)}.`),
    tree(explanation, signal),
    crossed?.why && h("p.quiet", {}, `In wave ${number(crossed.wave)}:`),
    crossed?.why && tree(crossed.why, crossed.input),
  ];
}

function tree({ signals }, root) {
  const steps = new Map(signals.map((step) => [step.name, shorten(step)]));
  let rows = 1;

  /** Many paths may lead to one signal, so a branch is built only when it is opened. */
  function branch(step, depth) {
    const [before, after] = [step.before, step.value].map((json) => (json === null ? h("span.quiet", {}, "no value") : value(json)));
    const change = h("span.change", {}, before.isEqualNode(after) ? "stays " : [before, " → "], after);
    const details = h("details", {}, h("summary", {}, link(step), h("span.quiet", {}, step.kind, step.key !== undefined && `, key ${step.key}`), change));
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

  return branch(steps.get(root) ?? steps.get(signals[0].name), 0);
}

function shorten(step) {
  const [causes, updates] = [step.causes.slice(0, LISTED_MAX), step.updates.slice(0, LISTED_MAX)];
  const dropped = step.causes.length - causes.length + step.updates.length - updates.length;
  return { ...step, causes, updates, left_out: step.left_out + dropped };
}

const link = ({ name, key }) => h("a", { href: linkTo(name, key === undefined ? null : `${key}`) }, name);

function remarks({ kind, before, value: after, causes, steady, updates, left_out }) {
  const written = updates.map(({ writer, seq, key, value: json }) =>
    h("p.written", {}, "Writer ", h("b", {}, writer), " wrote ", value(json), ` to key ${key}, in its batch ${number(seq)}`));
  const others = steady.flatMap((input, place) => [place ? ", " : "Unchanged: ", link(input), " = ", value(input.value)]);
  const isWoken = kind !== "source" && causes.length === 0 && left_out === 0 && !value(before).isEqualNode(value(after));
  return [
    ...written,
    isWoken && h("p.quiet", {}, "No input changed: time passed, or the graph changed."),
    others.length > 0 && h("p.quiet", {}, others),
    left_out > 0 && h("p.quiet", {}, `${number(left_out)} more are left out.`),
  ];
}
